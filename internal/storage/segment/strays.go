package segment

import (
	"github.com/shardlight/shardlight/internal/base/bounded"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Strayless remembers the tables in which a rule for strays changes no batch, so that they are counted as if there were no rule.
// It is safe for concurrent use, and its zero value is empty.
type Strayless struct {
	// first is how many of a table's first batches are known to be unchanged. A memory table gains more.
	first bounded.Map[ruledTable, int]
}

type ruledTable struct {
	rule  uint64
	table table.ID
}

// maxStrayless is a number of tables, at about 50 bytes each.
const maxStrayless = 1 << 17

type rehoming struct {
	rehome    func(*line.Batch)
	rule      uint64
	strayless *Strayless
}

// Rehoming returns a Plan whose counts let rehome correct each batch's Home and Diverted. It shares p's memory of matches.
// rule tells rehome from any other function that is used with strayless.
func (p *Plan) Rehoming(rehome func(*line.Batch), rule uint64, strayless *Strayless) *Plan {
	own := *p
	own.rehoming = &rehoming{rehome, rule, strayless}
	return &own
}

// hasStrays reports whether a count sees any of a table's batches otherwise than it is stored.
func (p *Plan) hasStrays(t table.Table, c table.Cursor) bool {
	if p.rehoming == nil {
		return false
	}
	key, batches := ruledTable{p.rehoming.rule, t.ID()}, t.Info().Batches()
	known := p.rehoming.strayless.first.Get(key)
	first := known
	for ; first < batches; first++ {
		b := c.Batch(uint32(first))
		home, diverted := b.Home, b.Diverted
		p.rehoming.rehome(&b)
		if b.Home != home || b.Diverted != diverted {
			break
		}
	}
	if first > known {
		p.rehoming.strayless.first.Update(key, maxStrayless, func(old int) int { return max(old, first) })
	}
	return first < batches
}

// mayDivert reports whether a count may find diverted batches in a table.
func (p *Plan) mayDivert(t table.Table, c table.Cursor) bool {
	return t.Info().Diverted > 0 || p.hasStrays(t, c)
}

// batch returns a batch as a count sees it.
func (p *Plan) batch(c table.Cursor, number uint32) line.Batch {
	if p.rehoming == nil {
		return c.Batch(number)
	}
	b := c.Batch(number)
	p.rehoming.rehome(&b)
	return b
}

// divide returns rows less those that are omitted, and a function that adds to out the rows of live that are to be counted apart.
func (p *Plan) divide(t table.Table, c table.Cursor, sets *rowset.Arena, rows rowset.Set, folded, omitted *Folded) (rowset.Set, func(live, out rowset.Set)) {
	if !p.hasStrays(t, c) {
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
