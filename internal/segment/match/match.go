// Package match finds the lines of a block that a query selects, mostly without
// reading them.
//
// Each leaf of the query is put to each pattern once, which gives a verdict:
// no value of this pattern matches, all do, or it depends on certain cells. For
// 88-4123, the pattern "order 0-0 shipped" needs cell 0 to be 88 and cell 1 to
// be 4123, so only those two columns are compared. Whatever cannot be decided
// that way is rendered and given to query.Node.MatchValue, which is the
// definition that every short cut here must agree with.
package match

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// Matcher is a query and what it has learnt about patterns so far. It is for
// one goroutine at a time.
type Matcher struct {
	root *node
	// These count what its leaves have taken, as a query may have a thousand.
	sieves, lasting int
	meter           query.Meter
}

type node struct {
	op       query.Op
	children []*node // cheapest first
	leaf     *leaf
	cost     int
}

// New returns a Matcher for the query.
func New(root *query.Node) *Matcher {
	m := new(Matcher)
	m.root = m.newNode(root)
	return m
}

func (m *Matcher) newNode(n *query.Node) *node {
	out := &node{op: n.Op}
	if n.IsLeaf() {
		out.leaf = newLeaf(n, m)
		out.cost = out.leaf.cost()
	}
	for _, child := range n.Children {
		out.children = append(out.children, m.newNode(child))
		out.cost += out.children[len(out.children)-1].cost
	}
	slices.SortStableFunc(out.children, func(a, b *node) int { return a.cost - b.cost })
	return out
}

// run is the state of one Match, in buffers that all searches share.
type run struct {
	block.View
	spare []rowset.Set
	// verdicts has the current leaf's verdict on each pattern: by its number in
	// sketches, or without those, in the block.
	verdicts []verdict
	sketches *block.Sketches
	scratch  []verdict
	shorts   []uint16
	// choices has its verdict on each choice of the current part.
	choices  []verdict
	distinct []verdict
	// probed has the lines in which a probe of the current leaf found its cell.
	probed rowset.Set
	reader block.Reader
}

var runs = sync.Pool{New: func() any { return new(run) }}

// Match returns the places of the matching lines, in set's memory if it is
// large enough, and whether there are any. A long match calls pause, if that
// is set. After an error the Matcher must not be used again.
func (m *Matcher) Match(v block.View, set rowset.Set, pause query.Pause) (matches rowset.Set, found bool, err error) {
	defer query.Catch(&err)
	m.meter = query.Meter{Pause: pause}
	r := runs.Get().(*run)
	r.View = v
	set = set.Reset(v.Lines)
	set.AddRange(0, v.Lines)
	found, err = r.narrow(m.root, set)
	r.View, r.sketches, r.verdicts, m.meter.Pause = block.View{}, nil, nil, nil
	runs.Put(r)
	return set, found && v.Lines > 0, err
}

func (r *run) borrow() rowset.Set {
	var set rowset.Set
	if n := len(r.spare); n > 0 {
		set, r.spare = r.spare[n-1], r.spare[:n-1]
	}
	return set.Reset(r.Lines)
}

func (r *run) giveBack(set rowset.Set) { r.spare = append(r.spare, set) }

// narrow drops from live the lines that n does not match, and reports whether
// any is left.
func (r *run) narrow(n *node, live rowset.Set) (bool, error) {
	switch n.op {
	case query.All:
		return true, nil
	case query.And:
		for _, child := range n.children {
			if left, err := r.narrow(child, live); !left {
				return false, err
			}
		}
		return true, nil
	}
	other := r.borrow()
	defer r.giveBack(other)
	switch n.op {
	case query.Not:
		copy(other, live)
		_, err := r.narrow(n.children[0], other)
		return live.Drop(other) && err == nil, err
	case query.Or:
		unmatched := r.borrow()
		defer r.giveBack(unmatched)
		copy(unmatched, live)
		for _, child := range n.children {
			copy(other, unmatched)
			if _, err := r.narrow(child, other); err != nil {
				return false, err
			}
			if !unmatched.Drop(other) {
				break
			}
		}
		return live.Drop(unmatched), nil
	}
	err := r.matchLeaf(n.leaf, live, other)
	return live.Keep(other) && err == nil, err
}

// matchLeaf adds to out every line of live that l matches, and perhaps other
// lines that it matches.
func (r *run) matchLeaf(l *leaf, live, out rowset.Set) error {
	name := -1
	if l.Field != "" {
		if name = r.Names.Index(l.Field); name < 0 {
			return nil
		}
	}
	if len(l.probes) > 0 {
		r.probed = r.probed.Reset(r.Lines)
	}
	r.prepareVerdicts(l, name)
	l.spend(r.Lines/64 + len(r.Commons) + len(r.Parts))
	sketches := r.sketches
	if err := r.matchCommons(l, name, out); err != nil {
		return err
	}
	for i := range r.Parts {
		p := &r.Parts[i]
		if name >= 0 && int(p.Name) != name || sketches != nil && !l.need.Met(&sketches.Parts[i]) {
			continue
		}
		g := &r.Groups[p.Group]
		if !live.AnyIn(int(g.Start), int(g.End)) {
			continue
		}
		l.spend(int(g.End - g.Start))
		err := r.LoadChoices(p)
		if err != nil {
			return err
		}
		if sketches != nil && len(l.probes) > 0 && len(r.Choices(p)) >= minProbedChoices {
			err = r.probePart(l, i, live, out)
		} else {
			err = r.matchPart(l, p, live, out)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// maxLasting leaves of a Matcher keep their verdicts from block to block.
const maxLasting = 32

func (r *run) prepareVerdicts(l *leaf, name int) {
	n := r.Patterns.Len()
	// A field other than the message has few patterns, and they are short.
	if r.sketches = nil; name <= block.Message {
		r.sketches = r.Sketches()
		n = len(r.sketches.Sketches)
		if l.edition == 0 && l.matcher.lasting < maxLasting {
			l.edition, l.matcher.lasting = r.sketches.Edition, l.matcher.lasting+1
		}
	}
	if r.sketches == nil || l.edition == 0 {
		r.scratch = append(r.scratch[:0], make([]verdict, n)...)
		r.verdicts = r.scratch
		return
	}
	if l.edition != r.sketches.Edition {
		l.edition, l.verdicts = r.sketches.Edition, l.verdicts[:0]
	}
	l.verdicts = append(l.verdicts, make([]verdict, max(0, n-len(l.verdicts)))...)
	r.verdicts = l.verdicts
}

// noted returns where the current leaf's verdict on a pattern is kept.
func (r *run) noted(number uint32) *verdict {
	if r.sketches != nil {
		if number = r.sketches.Numbers[number]; number == pattern.Unnumbered {
			r.verdicts[number] = unknown
		}
	}
	return &r.verdicts[number]
}

func (r *run) verdictOn(l *leaf, number uint32) verdict {
	v := r.noted(number)
	if *v < never {
		r.judge(l, number, v)
	}
	return *v
}

func (r *run) judge(l *leaf, number uint32, v *verdict) {
	if *v = never; r.sketches == nil || l.need.Met(r.sketches.Of(number)) {
		*v = l.judge(r.Pattern(number))
	}
}

func (r *run) matchCommons(l *leaf, name int, out rowset.Set) error {
	batch := 0
	for i, c := range r.Commons {
		if name >= 0 && int(c.Name) != name || r.verdictOn(l, c.Pattern) == never {
			continue
		}
		for int(r.Spans[batch+1].Common) <= i {
			batch++
		}
		rows, err := r.Rows()
		if err != nil {
			return err
		}
		for _, place := range rows.Place[r.Spans[batch].Row:r.Spans[batch+1].Row] {
			out.Add(int(place))
		}
	}
	return nil
}
