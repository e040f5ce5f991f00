package segment

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Masking returns a Plan whose scans and counts skip the mask's batches. It shares p's memory of matches.
func (p *Plan) Masking(m *Mask) *Plan {
	if m == p.mask {
		return p
	}
	own := *p
	own.mask = m
	return &own
}

// maskRows remembers which rows of each table a mask covers. Finding them reads the batch of every row.
type maskRows struct {
	mu     sync.Mutex
	tables map[table.ID]maskedRows
	bytes  int
}

// maxMaskRowsBytes holds at least 128 full segments, each masked all over. Past it the rows are found again.
const maxMaskRowsBytes, maskedRowsBytes = 16 << 20, 192

// maskedRows are those that some blocks cover, among a table's first lines.
type maskedRows struct {
	rowset.Frozen
	blocks []*maskBlock
	lines  int64
}

func (r *maskedRows) bytes() int { return maskedRowsBytes + r.Bytes() + 8*len(r.blocks) }

// touches reports whether the mask has any of a source's batches.
func (m *Mask) touches(info *Info) bool { return m != nil && m.Any(info.First, info.Last) }

// rowsIn returns the masked rows of a table.
func (m *Mask) rowsIn(t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	info := t.Info()
	blocks := m.blocksOf(info.First, info.Last)
	known := m.rows.get(t.ID())
	if known.lines == info.Lines && slices.Equal(known.blocks, blocks) {
		return known.Frozen
	}
	var positions []line.Pos
	for b := range m.Between(info.First, info.Last) {
		positions = append(positions, b.Pos)
	}
	defer sets.Release(sets.Mark())
	found := maskedRows{rowset.Freeze(rowsOf(c, sets, info, positions)), slices.Clone(blocks), info.Lines}
	m.rows.put(t.ID(), found)
	return found.Frozen
}

func (k *maskRows) get(id table.ID) maskedRows {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.tables[id]
}

func (k *maskRows) put(id table.ID, found maskedRows) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.tables == nil || k.bytes > maxMaskRowsBytes {
		k.tables, k.bytes = map[table.ID]maskedRows{}, 0
	}
	if old, known := k.tables[id]; known {
		k.bytes -= old.bytes()
	}
	k.tables[id] = found
	k.bytes += found.bytes()
}

// without returns those of a table's matches that are not masked.
func (m *Mask) without(found rowset.Frozen, t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	if found.Count() == 0 || !m.touches(t.Info()) {
		return found
	}
	defer sets.Release(sets.Mark())
	lines := int(t.Info().Lines)
	live := sets.Clone(found.Thaw(sets, lines))
	live.AndNot(m.rowsIn(t, c, sets).Thaw(sets, lines))
	return rowset.Freeze(live)
}
