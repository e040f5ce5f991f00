package oracle

import (
	"cmp"
	"fmt"
	"slices"
)

// claim is an answer that the pass must tally.
type claim struct {
	*Answer
	index  int
	prints []uint32
	// By the reference clock, the request was not sent before sent, and was over by done.
	sent, done int64
	// low is the oldest time of a line that bears on a search.
	low int64
	// reach lets a walk over a group's claims stop early. For searches it is the
	// least low from here on; for counts, the greatest To up to here.
	reach int64
}

// group is the answers that share a filter, so that a line is tested once for all.
type group struct {
	index    int
	tests    []test
	by       string
	searches []claim // in order of To
	counts   []claim // in order of sent
	// edges has every time at which a bucket of one of the counts begins or ends.
	// Lines are counted once between neighbouring edges, however many counts ask.
	edges []int64
}

func newGroups(answers []*Answer) ([]*group, *index, error) {
	var groups []*group
	x := &index{anchored: map[anchor][]*group{}}
	byFilter := map[string]*group{}
	for i, a := range answers {
		if !a.judged() {
			continue
		}
		key := fmt.Sprintf("%#v %q", a.Filter, a.By)
		g := byFilter[key]
		if g == nil {
			g = &group{index: len(groups), by: a.By}
			for _, c := range a.Filter {
				t, err := newTest(c)
				if err != nil {
					return nil, nil, err
				}
				g.tests = append(g.tests, t)
			}
			byFilter[key], groups = g, append(groups, g)
			x.add(a.Filter, g)
		}
		c := claim{Answer: a, index: i}
		c.sent, c.done = a.Clock.widen(a.Sent, a.Done)
		g.add(c)
	}
	for _, g := range groups {
		g.sort()
	}
	return groups, x, nil
}

func (g *group) add(c claim) {
	if !c.Count {
		c.prints, c.low = c.Answer.prints(), max(c.From, c.Floor-1)
		g.searches = append(g.searches, c)
		return
	}
	g.counts = append(g.counts, c)
	g.edges = append(g.edges, c.From, c.To)
	if step := int64(c.Step); step > 0 {
		for t := (c.From/step + 1) * step; t < c.To; t += step {
			g.edges = append(g.edges, t)
		}
	}
}

func (g *group) sort() {
	slices.Sort(g.edges)
	g.edges = slices.Compact(g.edges)

	slices.SortFunc(g.searches, func(a, b claim) int { return cmp.Compare(a.To, b.To) })
	reach := int64(Never)
	for i := range slices.Backward(g.searches) {
		reach = min(reach, g.searches[i].low)
		g.searches[i].reach = reach
	}

	slices.SortFunc(g.counts, func(a, b claim) int { return cmp.Compare(a.sent, b.sent) })
	reach = -Never
	for i := range g.counts {
		reach = max(reach, g.counts[i].To)
		g.counts[i].reach = reach
	}
}
