package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// This file serves the hints that depend on stored lines: it says how a query
// uses a field, and respells the terms that name it.

// Use is how a query tests one field.
type Use struct {
	// Required says that every matching line has the field, or says name:value in its place.
	// Negated says that a term with the field is under a NOT.
	Required, Negated bool
	// Comparison is one of the Compare leaves on the stored field, in any filter on lines, or nil.
	// A filter that compares the field with several kinds of value allows for them, and is passed over.
	Comparison *query.Node

	comparisons []*query.Node
}

// Use returns how the query tests the named field.
func (q *Query) Use(name string) Use {
	var use Use
	use.Required = use.gather(q, q.Filter, name, false)
	use.chooseComparison(use.comparisons)
	for _, filter := range q.laterFilters(name) {
		var later Use
		later.gather(q, filter, name, false)
		use.chooseComparison(later.comparisons)
	}
	return use
}

// chooseComparison takes those of one filter. It prefers a bare number, which may lack its unit.
func (u *Use) chooseComparison(leaves []*query.Node) {
	isMixed := slices.ContainsFunc(leaves, func(n *query.Node) bool { return n.Kind != leaves[0].Kind })
	if len(leaves) > 0 && !isMixed && (u.Comparison == nil || u.Comparison.Kind != query.Number) {
		u.Comparison = leaves[len(leaves)-1]
	}
}

// laterFilters returns those of where stages on lines, and of the first stats' functions, unless a stage may change the named field.
func (q *Query) laterFilters(name string) []*query.Node {
	if q.MayMake(name) {
		return nil
	}
	filters := q.Conditions()[1:]
	if q.Aggregate != nil {
		for _, f := range q.Aggregate.Functions {
			if f.If != nil {
				filters = append(filters, f.If)
			}
		}
	}
	return filters
}

// gather notes the field's leaves under n, and reports whether n requires the field.
func (u *Use) gather(q *Query, n *query.Node, name string, negated bool) bool {
	if n.IsLeaf() && n.Field == name {
		u.Negated = u.Negated || negated
		if n.Op == query.Compare {
			u.comparisons = append(u.comparisons, n)
		}
		return true
	}
	requiring, children := 0, 0
	for _, child := range n.Children {
		if slices.Contains(q.asTyped, child) {
			continue
		}
		children++
		if u.gather(q, child, name, negated != (n.Op == query.Not)) {
			requiring++
		}
	}
	return n.Op == query.And && requiring > 0 || n.Op == query.Or && requiring == children
}

// AnyAmount, after a field's name and a colon, matches every number and duration.
const AnyAmount = "(>=0 OR <0 OR >=0s OR <0s)"

// Readable returns the query for the lines with a value that a Compare leaf can read.
// An address of the other family counts as one that it cannot.
func Readable(n *query.Node) string {
	return query.Quote(n.Field) + ":(>=" + n.Value + " OR <" + n.Value + ")"
}

// AsText returns the query as it was typed, with the filters on a field in quotes.
func (q *Query) AsText(name string) string {
	var edits []edit
	for _, m := range q.mentions {
		if m.Name == name {
			edits = append(edits, edit{query.Span{Start: m.Start, End: m.termEnd}, query.Quote(q.Source[m.Start:m.termEnd])})
		}
	}
	return applyEdits(q.Source, edits)
}

// WithUnit returns the query as it was typed, with a unit after each number that a
// field is compared with. It returns "" if no filter is a comparison with one number.
func (q *Query) WithUnit(name, unit string) string {
	var edits []edit
	for _, m := range q.mentions {
		if m.Name != name {
			continue
		}
		tail := strings.TrimLeft(q.Source[m.End:m.termEnd], ": ")
		if startsComparison(tail) && query.KindOf(strings.TrimLeft(tail, "<>= ")) == query.Number {
			edits = append(edits, edit{query.Span{Start: m.termEnd, End: m.termEnd}, unit})
		}
	}
	if edits == nil {
		return ""
	}
	return applyEdits(q.Source, edits)
}

// QuoteName mends a stored name that was typed without the quotes that it needs, so
// that only a part of it was read as a name, as in user name:sam. It returns the
// mended query, or "" if that is not what was typed.
func (q *Query) QuoteName(part, stored string) string {
	offset := strings.LastIndex(stored, part)
	if offset < 0 || isUsualName(stored) {
		return ""
	}
	var edits []edit
	for _, m := range q.mentions {
		start := m.Start - offset
		if m.Name != part || start < 0 {
			continue
		}
		rest, ok := strings.CutPrefix(q.Source[start:], stored)
		if ok && strings.IndexAny(rest, ":=!<>") == 0 {
			edits = append(edits, edit{query.Span{Start: start, End: start + len(stored)}, query.Quote(stored)})
		}
	}
	if edits == nil {
		return ""
	}
	return applyEdits(q.Source, edits)
}
