package deletion

import (
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Filter is a query as a delete reads it. It matches the lines that a search finds, and also
// looks for its terms in the names of fields, since a secret that is logged as a key ends up there.
type Filter struct{ Query *syntax.Query }

// isFreeTerm reports whether a node is a term that names no field.
func isFreeTerm(n *query.Node) bool { return n.IsLeaf() && n.Field == "" }

// readsNames reports whether a node is looked for in names. A plain word is not,
// or a delete of "user" would take every line that has a field user_id.
func readsNames(n *query.Node) bool {
	notLetter := func(r rune) bool { return !unicode.IsLetter(r) }
	return isFreeTerm(n) && (n.Op == query.Substring || n.Op == query.Regexp || strings.ContainsFunc(n.Value, notLetter))
}

// Plan returns the plan that selects the filter's lines.
func (f Filter) Plan() *query.Plan { return f.Query.WithFilter(withNames(f.Query.Filter)) }

func withNames(n *query.Node) *query.Node {
	if readsNames(n) {
		return query.NewOrInName(n)
	}
	if n.Op != query.And && n.Op != query.Or {
		return n
	}
	wider := &query.Node{Op: n.Op}
	for _, child := range n.Children {
		wider.Children = append(wider.Children, withNames(child))
	}
	return wider
}

// anyTerm reports whether one of the terms that are under no NOT passes a test.
func anyTerm(n *query.Node, test func(*query.Node) bool) bool {
	if n.Op == query.And || n.Op == query.Or {
		return slices.ContainsFunc(n.Children, func(child *query.Node) bool { return anyTerm(child, test) })
	}
	return test(n)
}

// HasFreeTerm reports whether the names of fields can matter to the filter, or to the person who typed it.
func (f Filter) HasFreeTerm() bool { return anyTerm(f.Query.Filter, isFreeTerm) }

// MatchesName reports whether one of the filter's terms matches a field's name.
func (f Filter) MatchesName(name string) bool {
	return anyTerm(f.Query.Filter, func(n *query.Node) bool { return readsNames(n) && n.MatchValue(name) })
}

// PassesOverName reports whether a name has one of the filter's plain words, which are not looked for there.
func (f Filter) PassesOverName(name string) bool {
	return anyTerm(f.Query.Filter, func(n *query.Node) bool { return isFreeTerm(n) && !readsNames(n) && n.MatchValue(name) })
}
