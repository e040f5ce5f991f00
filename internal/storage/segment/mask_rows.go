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

// unmaskedRows is a table's exact matches without some masked rows. It is immutable.
type unmaskedRows struct {
	masked, rows rowset.Frozen
	// bytes is 0 if rows is the very copy that has the matches.
	bytes int
}

func (u *unmaskedRows) size() int {
	if u == nil {
		return 0
	}
	return maskedRowsBytes + u.bytes
}

// unmasked returns those of a table's matches that are not masked. In a fleet, retries leave masked batches in many
// tables. So the parts of a search, and its repeats, all get one copy, and what is remembered of that copy holds.
func (p *Plan) unmasked(found rowset.Frozen, t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	if found.Count() == 0 || !p.mask.touches(t.Info()) {
		return found
	}
	masked := p.mask.rowsIn(t, c, sets)
	if known := p.memo.unmaskedOf(t.ID(), found); known != nil && known.masked.SameCopy(masked) {
		return known.rows
	}
	left := &unmaskedRows{masked: masked, rows: found.Without(masked, sets, int(t.Info().Lines))}
	if !left.rows.SameCopy(found) {
		left.bytes = left.rows.Bytes()
	}
	p.memo.putUnmasked(t.ID(), found, left)
	return left.rows
}

// unmaskedOf returns nil unless the rows are a table's exact matches, and some have been taken from those.
func (m *memo) unmaskedOf(id table.ID, rows rowset.Frozen) *unmaskedRows {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tables[id].entry; e != nil && e.exact.SameCopy(rows) {
		return e.unmasked
	}
	return nil
}

func (m *memo) putUnmasked(id table.ID, rows rowset.Frozen, left *unmaskedRows) {
	m.change(id, func(e *memoEntry) {
		if e.exact.SameCopy(rows) {
			e.unmasked, e.divided = left, nil
		}
	})
}
