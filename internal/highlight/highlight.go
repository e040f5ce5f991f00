// Package highlight finds the parts of a line that a query asked for, so that
// the terminal and the page can mark them. It never decides what matches.
package highlight

import (
	"regexp"
	"slices"

	"github.com/shardlight/shardlight/internal/query"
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
func Terms(q *query.Query) []Term { return appendTerms([]Term{}, q.Root) }

func appendTerms(terms []Term, n *query.Node) []Term {
	term := Term{Field: n.Field, Pattern: regexp.QuoteMeta(n.Value)}
	switch n.Op {
	case query.And, query.Or:
		for _, child := range n.Children {
			terms = appendTerms(terms, child)
		}
		return terms
	case query.Text, query.Prefix, query.Suffix, query.Substring:
		term.IgnoreCase = true
		term.WordStart = n.Op == query.Text || n.Op == query.Prefix
		term.WordEnd = n.Op == query.Text || n.Op == query.Suffix
	case query.Exact:
		term.Pattern = "^" + term.Pattern + "$"
	case query.Regexp:
		term.Pattern, term.Expression = n.Value, true
	default:
		return terms
	}
	if n.Value == "" {
		return terms
	}
	return append(terms, term)
}

// Span is a range of bytes.
type Span struct{ Start, End int }

// Finder finds a query's terms in text. A nil Finder finds nothing.
type Finder struct {
	terms    []Term
	patterns []*regexp.Regexp
}

// New returns the Finder of a query.
func New(q *query.Query) *Finder {
	f := &Finder{terms: Terms(q)}
	for _, term := range f.terms {
		if term.IgnoreCase {
			term.Pattern = "(?i)" + term.Pattern
		}
		f.patterns = append(f.patterns, regexp.MustCompile(term.Pattern)) // the parser has checked it
	}
	return f
}

// Spans returns the parts of a field's value to mark, in order and apart.
func (f *Finder) Spans(field, value string) []Span {
	if f == nil {
		return nil
	}
	var spans []Span
	var insideWord []bool // by offset, built at the first match
	for i, term := range f.terms {
		if term.Field != "" && term.Field != field {
			continue
		}
		for _, m := range f.patterns[i].FindAllStringIndex(value, -1) {
			if insideWord == nil {
				insideWord = wordInteriors(value)
			}
			cutsWord := term.WordStart && insideWord[m[0]] || term.WordEnd && insideWord[m[1]]
			if m[0] < m[1] && !cutsWord {
				spans = append(spans, Span{m[0], m[1]})
			}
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

func wordInteriors(s string) []bool {
	inside := make([]bool, len(s)+1)
	for start, end := query.NextWord(s, 0); start < end; start, end = query.NextWord(s, end) {
		for i := start + 1; i < end; i++ {
			inside[i] = true
		}
	}
	return inside
}
