package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Narrow returns a query for the lines that match both q and a term. It keeps
// the user's spelling where it can. Pasted text may hold lone quotes and
// parentheses, so only the parser can say whether a spelling means both.
func (q *Query) Narrow(term string) (string, error) {
	added, err := Parse(term)
	if err != nil {
		return "", err
	}
	if q.HasStages() {
		return q.Where(term)
	}
	want := conjuncts(q.Root)
	for _, conjunct := range conjuncts(added.Root) {
		if !slices.Contains(want, conjunct) {
			want = append(want, conjunct)
		}
	}
	source := strings.TrimSpace(q.Source)
	for _, spelling := range []string{source, term, source + " " + term, "(" + source + ") " + term, "(" + q.Root.String() + ") " + term} {
		var both *Query
		both, err = Parse(spelling)
		if err == nil && slices.Equal(conjuncts(both.Root), want) {
			return spelling, nil
		}
	}
	if err != nil {
		return "", fmt.Errorf("the filter cannot be added: %s", err.Error()) // a position would be in no text that the caller has
	}
	return "", errors.New("the filter cannot be added to this query: put its text in quotes")
}

// conjuncts spells the parts of a query that must all match.
func conjuncts(n *Node) (parts []string) {
	switch n.Op {
	case All:
	case And:
		for _, child := range n.Children {
			parts = append(parts, conjuncts(child)...)
		}
	default:
		parts = append(parts, n.String())
	}
	return parts
}
