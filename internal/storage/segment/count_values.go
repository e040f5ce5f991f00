package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// ValueCount is a count by each of several fields, with no steps. The fields that vary together share one pass over the matches.
type ValueCount struct {
	Tallies []*ValueTally
	// Folded and Omitted are as in Counts.
	Folded, Omitted *Folded
}

func (v *ValueCount) failed() bool {
	return !slices.ContainsFunc(v.Tallies, func(t *ValueTally) bool { return !t.Failed })
}

// CountValues adds to v's tallies the matches with from <= time < to. It ends early if they have all failed.
func (u Union) CountValues(p *Plan, from, to int64, v *ValueCount) Counter {
	span := table.Span{First: from, Last: to - 1}
	if from >= to {
		u.Sources = nil
	}
	// A helper may outlast the count, and so must not look at its tallies.
	fields := make([]*ValueTally, len(v.Tallies))
	for i, t := range v.Tallies {
		fields[i] = &ValueTally{Field: t.Field, Numbering: t.Numbering}
	}
	begin := func(s Source) Counter { return &valueCounter{source: s, plan: p, span: span, count: v} }
	return untilFailed{u.each(p, begin, func(s Source, w Worker) (func(), bool) {
		own := &ValueCount{Tallies: blankTallies(fields), Folded: v.Folded, Omitted: v.Omitted}
		merge := func() { absorb(v.Tallies, own.Tallies) }
		return merge, runToEnd(&valueCounter{source: s, plan: p.Pausing(w.Pause), span: span, count: own}, func() bool { return true })
	}), v}
}

type untilFailed struct {
	Counter
	count *ValueCount
}

func (u untilFailed) Next() (done bool, err error) {
	done, err = u.Counter.Next()
	return err == nil && (done || u.count.failed()), err
}

// valueCounter counts one source, in one step.
type valueCounter struct {
	source Source
	plan   *Plan
	span   table.Span
	count  *ValueCount
}

func (n *valueCounter) Close() {}

func (n *valueCounter) Next() (done bool, err error) {
	if info := n.source.Info(); info.Lines == 0 || !info.Spans.Overlaps(n.span.First, n.span.Last) {
		return true, nil
	}
	var t table.Table
	switch s := n.source.(type) {
	case source:
		t = s.table
	case *source:
		t = s.table
	case segment:
		t = s.table
	case foreign:
		n.source, n.plan = s.Source, s.adapt(n.plan)
		return n.Next()
	case unopened:
		return false, s.err
	default: // A file of an earlier format is many tables, which take long to read.
		n.count.fail()
		return true, nil
	}
	return true, table.Use(t, n.plan.pause, func(c table.Cursor, sets *rowset.Arena) { n.countTable(t, c, sets) })
}

func (v *ValueCount) fail() {
	for _, t := range v.Tallies {
		t.Failed = true
	}
}

func (n *valueCounter) countTable(t table.Table, c table.Cursor, sets *rowset.Arena) {
	found, lines := n.plan.match(t, c, sets, n.span, true), int(t.Info().Lines)
	found, apart := n.plan.ownRows(t, c, sets, found, n.count.Folded, n.count.Omitted)
	for _, tally := range n.count.Tallies {
		tally.LeftOut = tally.LeftOut || apart.Count() > 0
	}
	if found.Count() == 0 {
		return
	}
	m := tableValuesPool.Get().(*tableValues)
	m.cursor, m.sets, m.lines = c, sets, lines
	var earlier valueMemories
	repeated := false
	if found.Count() > min(fewRemembered, lines/rememberOneIn) {
		earlier, repeated = n.plan.memo.takeUpValues(t.ID())
	}
	if !repeated {
		m.add(n.count.Tallies, found)
	} else if next := m.addRepeated(n.count.Tallies, found, earlier.nearest(n.count.Tallies, found, lines)); next != nil {
		n.plan.memo.putValues(t.ID(), next)
	}
	m.cursor, m.sets = nil, nil
	tableValuesPool.Put(m) // It is not deferred, since a pass that was cut short leaves byCode in use.
}
