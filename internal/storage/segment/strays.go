package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Rehoming returns a Plan whose counts let rehome correct each batch's Home and Diverted. It shares p's memory of matches.
func (p *Plan) Rehoming(rehome func(*line.Batch)) *Plan {
	own := *p
	own.rehome = rehome
	return &own
}

// mayDivert reports whether a count may find diverted batches in a table.
func (p *Plan) mayDivert(t table.Table) bool { return t.Info().Diverted > 0 || p.rehome != nil }

// batch returns a batch as a count sees it.
func (p *Plan) batch(c table.Cursor, number uint32) line.Batch {
	if p.rehome == nil {
		return c.Batch(number)
	}
	b := c.Batch(number)
	p.rehome(&b)
	return b
}

// divide returns rows less those that are omitted, and a function that adds to out the rows of live that are to be counted apart.
func (p *Plan) divide(t table.Table, c table.Cursor, sets *rowset.Arena, rows rowset.Set, folded, omitted *Folded) (rowset.Set, func(live, out rowset.Set)) {
	if p.rehome == nil {
		return omitted.without(rows, t, c, sets), folded.apart(t, c, sets)
	}
	info := t.Info()
	omit, apart := sets.New(info.Batches()), sets.New(info.Batches())
	for number := range info.Batches() {
		switch b := p.batch(c, uint32(number)); {
		case b.Diverted && omitted.has(b.ID):
			omit.Add(number)
		case b.Diverted && !folded.has(b.ID):
			apart.Add(number)
		}
	}
	omitRows, apartRows := sets.New(int(info.Lines)), sets.New(int(info.Lines))
	if !omit.Empty() {
		c.InBatches(omit, omitRows)
	}
	if !apart.Empty() {
		c.InBatches(apart, apartRows)
	}
	rows = sets.Clone(rows)
	rows.AndNot(omitRows)
	return rows, func(live, out rowset.Set) {
		for lane, mask := range apartRows {
			out[lane] |= mask & live[lane]
		}
	}
}

func (f *Folded) has(id line.BatchID) bool { return f != nil && f.ids[id] }
