package segment

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Folded is a set of diverted batches that a count treats as ordinary ones, which spares
// it reading their rows one by one. It is safe for concurrent use. A nil Folded is empty.
type Folded struct {
	ids map[line.BatchID]bool

	mu sync.Mutex
	// others has, for each table that was counted, the rows of its other diverted batches.
	others map[table.ID]otherRows
	bytes  int
}

// otherRows is true of a table that has so many lines.
type otherRows struct {
	rowset.Frozen
	lines int
}

const maxFoldedBytes, foldedEntryBytes = 1 << 20, 128

// NewFolded returns the set of the given batches.
func NewFolded(refs []line.BatchRef) *Folded {
	f := &Folded{ids: make(map[line.BatchID]bool, len(refs)), others: map[table.ID]otherRows{}}
	for _, ref := range refs {
		f.ids[ref.ID] = true
	}
	return f
}

// apart returns a function that adds to out the rows of live that are in diverted batches outside the set.
func (f *Folded) apart(t table.Table, c table.Cursor, sets *rowset.Arena) func(live, out rowset.Set) {
	if f.isEmpty() {
		return c.Diverted
	}
	return func(live, out rowset.Set) {
		others := f.otherRows(t, c, sets)
		if others.Count() == 0 {
			return
		}
		for lane, mask := range others.Thaw(sets, int(t.Info().Lines)) {
			out[lane] |= mask & live[lane]
		}
	}
}

// without returns those of a table's rows that are in no diverted batch of the set. It leaves rows as it is.
func (f *Folded) without(rows rowset.Set, t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Set {
	if f.isEmpty() {
		return rows
	}
	left, diverted := sets.Clone(rows), sets.New(int(t.Info().Lines))
	c.Diverted(rows, diverted)
	left.AndNot(diverted)
	f.apart(t, c, sets)(rows, left)
	return left
}

func (f *Folded) isEmpty() bool { return f == nil || len(f.ids) == 0 }

// otherRows returns the rows of a table's diverted batches that are outside the set.
func (f *Folded) otherRows(t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	if f == nil {
		return f.findOtherRows(t, c, sets)
	}
	lines := int(t.Info().Lines)
	f.mu.Lock()
	others, known := f.others[t.ID()]
	f.mu.Unlock()
	if !known || others.lines != lines {
		others = otherRows{f.findOtherRows(t, c, sets), lines}
		f.remember(t.ID(), others)
	}
	return others.Frozen
}

func (f *Folded) findOtherRows(t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	if diverter, ok := c.(table.Diverter); ok {
		var numbers []uint32
		for _, b := range diverter.DivertedBatches() {
			if !f.has(b.ID) {
				numbers = append(numbers, b.Number)
			}
		}
		return diverter.RowsOfDiverted(numbers)
	}
	defer sets.Release(sets.Mark())
	info := t.Info()
	batches, rows := sets.New(info.Batches()), sets.New(int(info.Lines))
	for number := range info.Batches() {
		if b := c.Batch(uint32(number)); b.Diverted && !f.has(b.ID) {
			batches.Add(number)
		}
	}
	if !batches.Empty() {
		c.InBatches(batches, rows)
	}
	return rowset.Freeze(rows)
}

func (f *Folded) remember(id table.ID, others otherRows) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bytes > maxFoldedBytes {
		clear(f.others)
		f.bytes = 0
	}
	f.others[id] = others
	f.bytes += others.Bytes() + foldedEntryBytes
}
