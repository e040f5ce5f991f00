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
	meansBoth := func(both *Query) bool { return slices.Equal(conjuncts(both.Root), want) }
	return firstThat(meansBoth, source, term, source+" "+term, "("+source+") "+term, "("+q.Root.String()+") "+term)
}

// Where returns the query with a last where stage for a filter, before any stats. It keeps the user's spelling where it can.
func (q *Query) Where(filter string) (string, error) {
	added, err := Parse(filter)
	if err != nil {
		return "", err
	}
	want, stats := slices.Concat(q.lineSteps(), added.lineSteps()), q.statsText()
	if added.Root.isOfPatterns() { // That becomes a part of Root.
		want = slices.Insert(q.lineSteps(), len(conjuncts(q.Root)), added.lineSteps()...)
	}
	meansBoth := func(both *Query) bool { return slices.Equal(both.lineSteps(), want) && both.statsText() == stats }
	after := func(start string) string {
		return strings.TrimSpace(strings.TrimSpace(start) + " | where " + filter + " " + stats)
	}
	respelled := q.spellSteps(func(n *Node) *Node { return n })
	return firstThat(meansBoth, after(strings.TrimSuffix(strings.TrimSpace(q.Source), stats)), after(respelled))
}

// spellSteps spells the query without its stats stage, and with each condition as change returns it.
func (q *Query) spellSteps(change func(*Node) *Node) string {
	spelled := change(q.Root).String()
	for _, s := range q.Stages {
		if s.Op == Where {
			spelled += " | where " + change(s.Filter).String()
		} else {
			spelled += " " + s.typed
		}
	}
	return spelled
}

// lineSteps spells the conditions and the stages that a line goes through, in order.
func (q *Query) lineSteps() []string {
	steps := conjuncts(q.Root)
	for _, s := range q.Stages {
		if s.Op == Where {
			steps = append(steps, conjuncts(s.Filter)...)
		} else {
			steps = append(steps, s.typed)
		}
	}
	return steps
}

// statsText returns the query from its stats stage on, or "".
func (q *Query) statsText() string {
	if q.Stats == nil {
		return ""
	}
	return strings.TrimSpace(q.Source[q.Stats.Offset:])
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
