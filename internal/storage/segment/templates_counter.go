package segment

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// One step of a count by template ends once it has gone through so many stretches, or read so many messages.
const maxStepStretches = 4096

// templateCounter counts one table by template, a few pieces at a time.
type templateCounter struct {
	table  table.Table
	plan   *Plan
	span   table.Span
	step   int64
	counts *TemplateCounts
	// folded and omitted are as in Counts.
	folded, omitted *Folded

	matched bool
	pieces  []piece
	// rows are the matches. Those in diverted batches are in diverted too, unless that is nil, and the others in own.
	rows, own, diverted rowset.Set
}

func (s source) countTemplates(p *Plan, from, to int64, c *Counts) Counter {
	n := &templateCounter{table: s.table, plan: p, span: table.Span{First: from, Last: to - 1}, step: c.Step, folded: c.Folded, omitted: c.Omitted, counts: c.Templates}
	n.matched = from >= to || s.Info().Lines == 0 || !s.Info().Spans.Overlaps(from, to-1)
	return n
}

func (n *templateCounter) Close() {}

func (n *templateCounter) finished() bool { return n.matched && len(n.pieces) == 0 }

func (n *templateCounter) Next() (done bool, err error) {
	if n.finished() {
		return true, nil
	}
	err = table.Use(n.table, n.plan.pause, func(c table.Cursor, sets *rowset.Arena) {
		if !n.matched {
			n.match(c, sets)
			n.matched = true
		}
		var cells *cellFinder
		for work := 0; len(n.pieces) > 0 && work < maxStepStretches; {
			p := n.pieces[len(n.pieces)-1]
			n.pieces = n.pieces[:len(n.pieces)-1]
			stretches, read := recentTemplates.stretchesOf(n.table.ID(), c, sets, p, n.rows)
			n.counts.Read += read
			work += len(stretches)/4 + read + pieceRows/64
			if n.counts.Sampler != nil {
				n.sample(c, stretches)
				continue
			}
			if cells == nil {
				cells = &cellFinder{counter: n, steps: c.Steps(n.span, n.step, 0), lane: -1}
			}
			n.count(stretches, cells)
			n.countDiverted(c, stretches)
		}
	})
	return err == nil && n.finished(), err
}

func (n *templateCounter) match(c table.Cursor, sets *rowset.Arena) {
	found := n.plan.match(n.table, c, sets, n.span, true)
	if found.Count() == 0 {
		return
	}
	lines := int(n.table.Info().Lines)
	n.rows = slices.Clone(found.Thaw(sets, lines))
	n.own = n.rows
	if n.plan.mayDivert(n.table, c) {
		kept, apart := n.plan.divide(n.table, c, sets, n.rows, n.folded, n.omitted)
		n.rows = slices.Clone(kept)
		n.diverted, n.own = rowset.New(lines), slices.Clone(n.rows)
		apart(n.rows, n.diverted)
		n.own.AndNot(n.diverted)
	}
	n.pieces = slices.DeleteFunc(piecesOf(c, lines), func(p piece) bool { return !n.rows.AnyIn(p.from, p.to) })
}

// cellAt returns the cell of the step that starts at a time.
func (n *templateCounter) cellAt(start int64) int {
	first := table.StepStart(n.span.First, n.step)
	if start == first {
		return n.counts.FirstCell
	}
	// The first step that an int64 can express is cut short.
	return n.counts.FirstCell + 1 + int((uint64(start-first)-1)/uint64(n.step))
}

func (n *templateCounter) count(stretches []stretch, finder *cellFinder) {
	for _, s := range stretches {
		if from := n.own.Next(int(s.from), int(s.to)); from < int(s.to) {
			finder.add(n.counts.rowOf(s.templateEntry), from, int(s.to))
		}
	}
}

// cellFinder divides a counter's own rows among the cells.
type cellFinder struct {
	counter *templateCounter
	steps   table.Steps
	// cells has the cell of each step that has been met.
	cells []int
	// parts are those of one lane, which the next stretch may share.
	lane  int
	parts []table.Part
}

// add counts the rows with from <= row < to.
func (f *cellFinder) add(cells []uint64, from, to int) {
	rows, first, last := f.counter.own, from/64, (to-1)/64
	head, tail := ^rowset.Below(from%64), rowset.Below((to-1)%64+1)
	if f.steps.Single() {
		outside := bits.OnesCount64(rows[first]&^head) + bits.OnesCount64(rows[last]&^tail)
		cells[f.cellOf(0)] += uint64(rows[first:last+1].Count() - outside)
		return
	}
	for lane := first; lane <= last; lane, head = lane+1, ^uint64(0) {
		mask := rows[lane] & head
		if lane == last {
			mask &= tail
		}
		if mask == 0 {
			continue
		}
		if lane != f.lane {
			f.lane, f.parts = lane, f.steps.Split(f.parts[:0], lane, rows[lane])
		}
		for _, p := range f.parts {
			cells[f.cellOf(p.Step)] += uint64(bits.OnesCount64(p.Mask & mask))
		}
	}
}

func (f *cellFinder) cellOf(step int) int {
	for len(f.cells) <= step {
		f.cells = append(f.cells, -1)
	}
	if f.cells[step] < 0 {
		f.cells[step] = f.counter.cellAt(f.steps.Start(step))
	}
	return f.cells[step]
}

func (n *templateCounter) countDiverted(c table.Cursor, stretches []stretch) {
	if n.diverted == nil {
		return
	}
	var rows []uint32
	batches := map[uint32]line.Batch{}
	for _, s := range stretches {
		rows = rows[:0]
		for row := n.diverted.Next(int(s.from), int(s.to)); row < int(s.to); row = n.diverted.Next(row+1, int(s.to)) {
			rows = append(rows, uint32(row))
		}
		if len(rows) == 0 {
			continue
		}
		origins := make([]table.Origin, len(rows))
		c.Origins(rows, origins)
		for _, o := range origins {
			b, known := batches[o.Batch]
			if !known {
				b = n.plan.batch(c, o.Batch)
				batches[o.Batch] = b
			}
			n.counts.divertedRow(b.BatchRef, b.Home, s.text)[n.cellAt(table.StepStart(o.Time, n.step))]++
		}
	}
}

// sample gives the Sampler a line of each pattern that it wants and these rows have.
func (n *templateCounter) sample(c table.Cursor, stretches []stretch) {
	sampler := n.counts.Sampler
	var records table.Records
	var origin [1]table.Origin
	for _, s := range slices.Backward(stretches) {
		row := n.rows.Next(int(s.from), int(s.to))
		if row == int(s.to) || n.counts.meet(s.templateEntry) {
			continue
		}
		key := n.counts.keyOf(s.text)
		if !sampler.Wanted[key] {
			continue
		}
		delete(sampler.Wanted, key)
		rows := []uint32{uint32(row)}
		c.Origins(rows, origin[:])
		records.Read(c, rows)
		record := line.Record{Time: origin[0].Time}
		records.Get(0, &record)
		var dataset [1]line.Dataset
		c.DatasetsOf(rows, dataset[:])
		pipeline := n.plan.query.NewPipeline(n.plan.pause)
		pipeline.Dataset = n.plan.datasets.Name(dataset[0])
		pipeline.Run(&record)
		sampler.Take(key, dataset[0], line.ID{Batch: c.BatchID(origin[0].Batch), Index: origin[0].Index}, &record)
	}
}
