package oracle

import (
	"cmp"
	"errors"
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
	tests []test
	// No answer is about a line outside [from, to).
	from, to int64
	searches []claim // in order of To
	counts   []*countGroup
}

// countGroup is a group's counts by one field.
type countGroup struct {
	index  int
	by     string
	claims []claim // in order of sent
	// edges has every time at which a bucket of one of the counts begins or ends.
	// Lines are counted once between neighbouring edges, however many counts ask.
	edges []int64
}

func newGroups(answers []*Answer) ([]*countGroup, *index, error) {
	var counts []*countGroup
	x := &index{anchored: map[anchor][]*group{}}
	groups := map[string]*group{}
	for i, a := range answers {
		if !a.judged() || a.Names {
			continue
		}
		if len(groups) > 0 && a.Rules != x.rules {
			return nil, nil, errors.New("the answers come from stores that match by different rules")
		}
		x.rules = a.Rules
		key := fmt.Sprintf("%#v", []Clause(a.Filter))
		g := groups[key]
		if g == nil {
			g = &group{from: a.From, to: a.To}
			for _, c := range a.Filter {
				t, err := newTest(c, a.Rules)
				if err != nil {
					return nil, nil, err
				}
				g.tests = append(g.tests, t)
			}
			groups[key] = g
			x.add(a.Filter, g)
		}
		c := claim{Answer: a, index: i}
		c.sent, c.done = a.Clock.widen(a.Sent, a.Done)
		g.add(c)
	}
	for _, g := range groups {
		g.sort()
		for _, by := range g.counts {
			by.sort()
			by.index, counts = len(counts), append(counts, by)
		}
	}
	return counts, x, nil
}

func (g *group) add(c claim) {
	g.from, g.to = min(g.from, c.From), max(g.to, c.To)
	if !c.Count {
		c.prints, c.low = c.Answer.prints(), max(c.From, c.Floor-1)
		g.searches = append(g.searches, c)
		return
	}
	i := slices.IndexFunc(g.counts, func(counts *countGroup) bool { return counts.by == c.By })
	if i < 0 {
		i, g.counts = len(g.counts), append(g.counts, &countGroup{by: c.By})
	}
	g.counts[i].add(c)
}

func (g *countGroup) add(c claim) {
	g.claims = append(g.claims, c)
	g.edges = append(g.edges, c.From, c.To)
	if step := int64(c.Step); step > 0 {
		for t := (c.From/step + 1) * step; t < c.To; t += step {
			g.edges = append(g.edges, t)
		}
	}
}

func (g *group) sort() {
	slices.SortFunc(g.searches, func(a, b claim) int { return cmp.Compare(a.To, b.To) })
	reach := int64(Never)
	for i := range slices.Backward(g.searches) {
		reach = min(reach, g.searches[i].low)
		g.searches[i].reach = reach
	}
}

func (g *countGroup) sort() {
	slices.Sort(g.edges)
	g.edges = slices.Compact(g.edges)

	slices.SortFunc(g.claims, func(a, b claim) int { return cmp.Compare(a.sent, b.sent) })
	reach := int64(-Never)
	for i := range g.claims {
		reach = max(reach, g.claims[i].To)
		g.claims[i].reach = reach
	}
}
