package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// version:2.10 compares numbers, and so finds 2.1. version:"2.10" finds only that spelling.

// amount is a filter's leaf whose operand is an unquoted number, duration or address, and where the query has that.
type amount struct {
	leaf *query.Node
	query.Span
}

// noteSpelling settles what a leaf means, whose operand was just read from an offset.
func (p *parser) noteSpelling(n *query.Node, start int) *query.Node {
	if p.src[start:p.at] != n.Value {
		return n.Spelled()
	}
	if n.MatchesAnySpelling() {
		p.amounts = append(p.amounts, amount{n, query.Span{Start: start, End: p.at}})
	}
	return n
}

// Amount is an unquoted number, duration or address in a filter, which also matches other spellings of itself.
type Amount struct {
	Leaf *query.Node
	// Negated says that it leaves lines out.
	Negated bool
	// Unusual, unless it is empty, is a query that does not depend on the amount, and matches each line with another spelling of it.
	Unusual string

	in   *Query
	span query.Span
}

// Amounts lists the first few of the query's amounts.
func (q *Query) Amounts(limit int) []Amount {
	var amounts []Amount
	for _, a := range q.amounts[:min(len(q.amounts), limit)] {
		amount := Amount{Leaf: a.leaf, in: q, span: a.Span}
		amount.Negated = slices.ContainsFunc(q.Conditions(), func(n *query.Node) bool { return negates(n, a.leaf, false) })
		if unusual := unusualSpellings(a.leaf); unusual != "" && !q.MayMake(a.leaf.Field) {
			amount.Unusual = query.Quote(a.leaf.Field) + ":/" + unusual + "/ " + Readable(a.leaf)
		}
		amounts = append(amounts, amount)
	}
	return amounts
}

// Others returns the plan for the lines on which another spelling had an effect.
func (a Amount) Others() *query.Plan {
	lines := a.in.Unfiltered()
	if !a.Negated {
		widened, _ := a.in.WithStoredLevels()
		lines = widened.Lines()
	}
	lines.AddFilter(query.AllOf(a.Leaf, query.Negate(a.Leaf.Spelled())))
	return lines
}

// Quoted returns the query as it was typed, with the amount in quotes.
func (a Amount) Quoted() string {
	return applyEdits(a.in.Source, []edit{{a.span, query.Quote(a.Leaf.Value)}})
}

// unusualSpellings returns an expression for all the other spellings of all plain integers, or of all IPv4 addresses, if the leaf has one.
func unusualSpellings(n *query.Node) string {
	switch {
	case n.Value == "0" || allIn(n.Value, "0123456789") && n.Value[0] != '0':
		return `^\+|^-0|^0.|[.eE]`
	case n.Kind == query.Address && !strings.Contains(n.Value, ":"):
		return ":"
	}
	return ""
}

// negates reports whether a leaf is under a NOT in n, which is itself under one if negated is set.
func negates(n, leaf *query.Node, negated bool) bool {
	return n == leaf && negated || slices.ContainsFunc(n.Children, func(child *query.Node) bool { return negates(child, leaf, negated != (n.Op == query.Not)) })
}
