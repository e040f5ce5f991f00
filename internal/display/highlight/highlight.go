// Package highlight finds the parts of a line that a query asked for, so that
// the terminal and the page can mark them. It never decides what matches.
package highlight

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Term is one thing that a query looks for.
type Term struct {
	// Field is where to look; empty is the message and every field.
	Field string `json:"field,omitempty"`
	// Pattern is an RE2 expression. Unless Expression is set it is only quoted
	// text, and means the same in JavaScript.
	Pattern    string `json:"pattern"`
	Expression bool   `json:"expression,omitempty"`
	IgnoreCase bool   `json:"ignore_case,omitempty"`
	// WordStart and WordEnd say that the match must not begin, or end, inside a word.
	WordStart bool `json:"word_start,omitempty"`
	WordEnd   bool `json:"word_end,omitempty"`
}

// Terms lists the query's terms that are not negated.
func Terms(q *query.Plan) []Term {
	terms := []Term{}
	for _, n := range appendWanted(nil, q.Filter) {
		term := Term{Field: n.Field, Pattern: regexp.QuoteMeta(n.Value), IgnoreCase: true, WordStart: n.Starts, WordEnd: n.Ends}
		switch n.Op {
		case query.Exact:
			term.Pattern, term.IgnoreCase = "^"+term.Pattern+"$", false
		case query.Regexp:
			term.Pattern, term.Expression, term.IgnoreCase = n.Value, true, false
		case query.Pattern:
			term.Pattern = wildcards.Replace(term.Pattern)
			term.Expression = term.Pattern != regexp.QuoteMeta(n.Value)
		}
		terms = append(terms, term)
	}
	return terms
}

var wildcards = strings.NewReplacer(`\\`, `\\`, `\*`, `.*`, `\?`, `.`)

// appendWanted appends the leaves that look for some text, and are not negated.
func appendWanted(leaves []*query.Node, n *query.Node) []*query.Node {
	if n.Op == query.Not || n.Op == query.Compare || n.Op == query.OfPattern {
		return leaves
	}
	for _, child := range n.Children {
		leaves = appendWanted(leaves, child)
	}
	if n.Value == "" {
		return leaves
	}
	return append(leaves, n)
}

// Span is a range of bytes.
type Span = query.Span

// Finder finds a query's terms in text. A nil Finder finds nothing.
type Finder struct{ leaves []*query.Node }

// New returns the Finder of a query.
func New(q *query.Plan) *Finder { return &Finder{appendWanted(nil, q.Filter)} }

// Spans returns the parts of a field's value to mark, in order and apart.
func (f *Finder) Spans(field, value string) []Span {
	if f == nil {
		return nil
	}
	var spans []Span
	for _, leaf := range f.leaves {
		if leaf.Field == "" || leaf.Field == field {
			spans = append(spans, leaf.Spans(value)...)
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return a.Start - b.Start })
	merged := spans[:0]
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, s.End)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}
