package query

import (
	"slices"
	"strings"
)

// version:2.10 compares numbers, and so finds 2.1. version:"2.10" finds only that spelling.

// amount is a filter's leaf whose operand is an unquoted number, duration or address, and where the query has that.
type amount struct {
	leaf *Node
	Span
}

// noteSpelling settles what a leaf means, whose operand was just read from an offset. A network is no spelling of its addresses.
func (p *parser) noteSpelling(n *Node, start int) *Node {
	switch {
	case n.Kind == Untyped || KindOf(n.wholeWord()) != n.Kind:
	case p.src[start:p.at] == n.Value:
		p.amounts = append(p.amounts, amount{n, Span{start, p.at}})
	default:
		n.spelled = true
	}
	return n
}

// Amount is an unquoted number, duration or address in a filter, which also matches other spellings of itself.
type Amount struct {
	Field, Value string
	Kind         Kind
	// Negated says that it leaves lines out.
	Negated bool
	// Others is the query for the lines on which another spelling had an effect.
	Others string
	// Unusual, unless it is empty, is a query that does not depend on Value, and matches each of those lines.
	Unusual string
	// Quoted is the query as it was typed, with the amount in quotes.
	Quoted string
}

// Amounts lists the first few of the query's amounts.
func (q *Query) Amounts(limit int) []Amount {
	var amounts []Amount
	for _, a := range q.amounts[:min(len(q.amounts), limit)] {
		field, value := a.leaf.Field, a.leaf.Value
		lines := q.spellSteps(func(n *Node) *Node { return n })
		negated := q.negates(a.leaf)
		if negated {
			lines = strings.TrimSpace("* " + strings.TrimPrefix(q.Making(field), "*"))
		}
		amount := Amount{
			Field: field, Value: value, Kind: a.leaf.Kind, Negated: negated,
			Others: lines + " | where " + Quote(field) + ":" + value + " NOT " + Quote(field) + ":" + Quote(value),
			Quoted: applyEdits(q.Source, []edit{{a.Span, Quote(value)}}),
		}
		if unusual := unusualSpellings(a.leaf); unusual != "" && !q.MayMake(field) {
			amount.Unusual = Quote(field) + ":/" + unusual + "/ " + a.leaf.Readable()
		}
		amounts = append(amounts, amount)
	}
	return amounts
}

// unusualSpellings returns an expression for all the other spellings of all plain integers, or of all IPv4 addresses, if the leaf has one.
func unusualSpellings(n *Node) string {
	switch digits, rest := cutDigits(n.Value); {
	case rest == "" && (digits == "0" || digits[0] != '0'):
		return `^\+|^-0|^0.|[.eE]`
	case n.Kind == Address && !strings.Contains(n.Value, ":"):
		return ":"
	}
	return ""
}

// negates reports whether one of the query's leaves is under a NOT.
func (q *Query) negates(leaf *Node) bool {
	var under func(n *Node, negated bool) bool
	under = func(n *Node, negated bool) bool {
		return n == leaf && negated || slices.ContainsFunc(n.Children, func(child *Node) bool { return under(child, negated != (n.Op == Not)) })
	}
	return under(q.Root, false) || slices.ContainsFunc(q.Stages, func(s Stage) bool { return s.Op == Where && under(s.Filter, false) })
}
