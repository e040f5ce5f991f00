package syntax

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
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
	want := conjuncts(q.Filter)
	for _, conjunct := range conjuncts(added.Filter) {
		if !slices.Contains(want, conjunct) {
			want = append(want, conjunct)
		}
	}
	source := strings.TrimSpace(q.Source)
	meansBoth := func(both *Query) bool { return slices.Equal(conjuncts(both.Filter), want) && isAsClear(both, q, added) }
	return firstThat(meansBoth, source, term, source+" "+term, "("+source+") "+term, "("+q.Filter.String()+") "+term)
}

// Where returns the query with a last where stage for a filter, before any stats. It keeps the user's spelling where it can.
func (q *Query) Where(filter string) (string, error) {
	added, err := Parse(filter)
	if err != nil {
		return "", err
	}
	if len(added.Stages) > 0 || added.Aggregate != nil || added.Limit > 0 {
		return "", errors.New("a filter cannot have stages")
	}
	if first, ok := q.firstOnLines("limit"); ok { // No filter can follow that.
		before, err := Parse(q.Source[:first.at])
		if err != nil {
			return "", err
		}
		narrowed, err := before.Where(filter)
		return narrowed + " " + q.Source[first.at:], err
	}
	narrowed := q.Lines()
	respelled, _ := new(parser).respellAmounts(&Query{Plan: narrowed}, added.Filter, 0) // Only a count is refused, and lines have none.
	narrowed.AddFilter(respelled)
	want, stats := lineSteps(narrowed), q.statsText()
	meansBoth := func(both *Query) bool {
		return slices.Equal(lineSteps(both.Plan), want) && both.statsText() == stats && isAsClear(both, q, added)
	}
	after := func(start string) string {
		return strings.TrimSpace(strings.TrimSpace(start) + " | where " + filter + " " + stats)
	}
	return firstThat(meansBoth, after(strings.TrimSuffix(strings.TrimSpace(q.Source), stats)), after(q.Lines().String()))
}

// isAsClear reports whether joining two queries has made no ambiguous form, as a space after a last backslash would.
func isAsClear(both, a, b *Query) bool {
	return len(both.ambiguities) <= len(a.ambiguities)+len(b.ambiguities)
}

// lineSteps spells the conditions and the stages that a line goes through, in order.
func lineSteps(plan *query.Plan) []string {
	steps := conjuncts(plan.Filter)
	for _, s := range plan.Stages {
		if condition := s.Condition(); condition != nil {
			steps = append(steps, conjuncts(condition)...)
		} else {
			steps = append(steps, s.String())
		}
	}
	return steps
}

// statsText returns the query from its stats stage on, or "".
func (q *Query) statsText() string {
	if q.Aggregate == nil {
		return ""
	}
	return strings.TrimSpace(q.Source[q.statsAt:])
}

// firstThat returns the first of the spellings that has the wanted meaning.
func firstThat(means func(*Query) bool, spellings ...string) (_ string, err error) {
	for _, spelling := range spellings {
		var q *Query
		q, err = Parse(spelling)
		if err == nil && means(q) {
			return spelling, nil
		}
	}
	if err != nil {
		return "", fmt.Errorf("the filter cannot be added: %s", err.Error()) // a position would be in no text that the caller has
	}
	return "", errors.New("the filter cannot be added to this query: put its text in quotes")
}

// conjuncts spells the parts of a query that must all match.
func conjuncts(n *query.Node) (parts []string) {
	switch n.Op {
	case query.All:
	case query.And:
		for _, child := range n.Children {
			parts = append(parts, conjuncts(child)...)
		}
	default:
		parts = append(parts, n.String())
	}
	return parts
}
