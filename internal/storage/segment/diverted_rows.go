package segment

import (
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// dividedRows is one copy of a table's matches, divided by the rows of the diverted batches that are not folded. It is immutable.
type dividedRows struct {
	found, diverted rowset.Frozen
	own, apart      rowset.Frozen
}

func (d *dividedRows) size() int {
	if d == nil {
		return 0
	}
	bytes := 2*maskedRowsBytes + d.diverted.Bytes() + d.apart.Bytes()
	if !d.own.SameCopy(d.found) {
		bytes += d.own.Bytes()
	}
	return bytes
}

// ownRows divides a table's matches into those that count as the shard's own, and those that are counted apart.
// As with masks, the parts of a search and its repeats all get one copy, so that what is remembered of that holds.
func (p *Plan) ownRows(t table.Table, c table.Cursor, sets *rowset.Arena, found rowset.Frozen, folded, omitted *Folded) (own, apart rowset.Frozen) {
	if found.Count() == 0 || !p.mayDivert(t, c) {
		return found, apart
	}
	defer sets.Release(sets.Mark())
	lines := int(t.Info().Lines)
	if !omitted.isEmpty() || p.hasStrays(t, c) {
		kept, findApart := p.divide(t, c, sets, found.Thaw(sets, lines), folded, omitted)
		aside := sets.New(lines)
		findApart(kept, aside)
		kept = sets.Clone(kept)
		kept.AndNot(aside)
		return rowset.Freeze(kept), rowset.Freeze(aside)
	}
	diverted := folded.otherRows(t, c, sets)
	if diverted.Count() == 0 {
		return found, apart
	}
	d := p.memo.dividedOf(t.ID())
	if d == nil || !d.found.SameCopy(found) || !d.diverted.Same(diverted) {
		d = &dividedRows{found: found, diverted: diverted, own: found.Without(diverted, sets, lines)}
		if d.own.Count() < found.Count() {
			d.apart = found.Without(d.own, sets, lines)
		}
		p.memo.putDivided(t.ID(), d)
	}
	return d.own, d.apart
}

func (m *memo) dividedOf(id table.ID) *dividedRows {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tables[id].entry; e != nil {
		return e.divided
	}
	return nil
}

func (m *memo) putDivided(id table.ID, d *dividedRows) {
	m.change(id, func(e *memoEntry) {
		if e.holds(d.found) {
			e.divided = d
		}
	})
}
