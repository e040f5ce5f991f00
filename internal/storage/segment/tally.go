package segment

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// cell is the lines of one step that have one code.
type cell struct {
	time        int64
	code, lines uint32
}

// tallier counts lines by step and code. Its grid has a counter for every code of
// the first steps. The lines of any other step are listed, and summed by sorting.
type tallier struct {
	codes     int
	gridSteps int
	grid      []uint32
	// keys has a code above a step, and lines has how many lines each stands for.
	keys  []uint64
	lines []uint32
	// The rest is memory for reuse.
	parts  []table.Part
	values packed.Values
}

var talliers = sync.Pool{New: func() any { return new(tallier) }}

// release keeps the memory of a small tally, such as a histogram, for the next.
func (t *tallier) release() {
	const maxKeptCells = 4096
	if cap(t.grid)+cap(t.keys) <= maxKeptCells {
		t.grid, t.keys, t.lines = t.grid[:0], t.keys[:0], t.lines[:0]
		talliers.Put(t)
	}
}

// newTallier returns a tallier for up to so many rows. The caller releases it.
func newTallier(c table.Cursor, rows, column int) *tallier {
	t := talliers.Get().(*tallier)
	t.codes = 1
	if column != noColumn {
		t.codes += c.Columns()[column].Entries
	}
	// The grid may be a few times larger than a list of the lines would be.
	t.gridSteps = (4*rows + 4096) / t.codes
	return t
}

// eachSection calls visit with those of some ascending rows that lie in each section of a column, unless they are none. It reports whether the column has sections.
func eachSection(c table.Cursor, column int, rows []uint32, visit func(rows []uint32, code uint32)) bool {
	return c.Sections(column, func(_, to int, code uint32) {
		if count, _ := slices.BinarySearch(rows, uint32(to)); count > 0 {
			visit(rows[:count], code)
			rows = rows[count:]
		}
	})
}

// tallySections is tally for a list of rows, and a column that has sections.
func tallySections(c table.Cursor, lister table.Lister, rows []uint32, steps table.Steps, column int) []cell {
	t := newTallier(c, len(rows), column)
	defer t.release()
	eachSection(c, column, rows, func(rows []uint32, code uint32) {
		lister.CountListed(steps, rows, func(step int, lines uint32) { t.add(step, uint64(code), lines) })
	})
	return t.cells(steps)
}

// isInSections reports whether a column has sections, and a value for each of the rows.
func isInSections(c table.Cursor, column int, rows []uint32) bool {
	lacking := false
	return eachSection(c, column, rows, func(_ []uint32, code uint32) { lacking = lacking || code == 0 }) && !lacking
}

// tally returns the cells of these rows, of which there are at most count, in order of code.
func tally(c table.Cursor, sets *rowset.Arena, rows rowset.Set, count int, steps table.Steps, column int) []cell {
	t := newTallier(c, count, column)
	defer t.release()
	countAs := func(code uint32, rows rowset.Set) {
		steps.Count(rows, func(step int, lines uint32) { t.add(step, uint64(code), lines) })
	}
	defer sets.Release(sets.Mark())
	var section rowset.Set
	countSection := func(from, to int, code uint32) {
		from = rows.Next(from, to)
		if from == to {
			return
		}
		if section == nil {
			section = sets.New(64 * len(rows))
		}
		section.OrRange(rows, from, to)
		countAs(code, section[:rowset.Words(to)])
		clear(section[from/64 : rowset.Words(to)])
	}
	switch {
	case column == noColumn:
		countAs(0, rows)
	case c.Sections(column, countSection):
	case steps.Single() && column != table.Message && t.gridSteps > 0:
		c.Tally(column, rows, t.gridRow(0))
	default:
		t.addLanes(c, rows, steps, column)
	}
	return t.cells(steps)
}

func (t *tallier) addLanes(c table.Cursor, rows rowset.Set, steps table.Steps, column int) {
	parts, codes := t.parts, &t.values
	direct, _ := c.(table.LaneTallier)
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		parts = steps.Split(parts[:0], lane, mask)
		if direct != nil && len(parts) == 1 && column != table.Message {
			if row := t.gridRow(parts[0].Step); row != nil {
				direct.TallyLane(column, lane, mask, row)
				continue
			}
		}
		same := c.LaneCodes(column, lane, mask, codes)
		for _, p := range parts {
			if same {
				t.add(p.Step, codes[0], uint32(bits.OnesCount64(p.Mask)))
			} else {
				t.addEach(p, codes)
			}
		}
	}
	t.parts = parts
}

// gridRow returns a step's counters, or nil if it is not in the grid.
func (t *tallier) gridRow(step int) []uint32 {
	if step >= t.gridSteps {
		return nil
	}
	end := (step + 1) * t.codes
	if end > len(t.grid) {
		t.grid = append(t.grid, make([]uint32, end-len(t.grid))...)
	}
	return t.grid[end-t.codes : end]
}

func (t *tallier) add(step int, code uint64, lines uint32) {
	if row := t.gridRow(step); row != nil {
		row[code] += lines
		return
	}
	t.list(step, code, lines)
}

func (t *tallier) list(step int, code uint64, lines uint32) {
	t.keys, t.lines = append(t.keys, code<<32|uint64(step)), append(t.lines, lines)
}

func (t *tallier) addEach(p table.Part, codes *packed.Values) {
	row := t.gridRow(p.Step)
	for mask := p.Mask; mask != 0; mask &= mask - 1 {
		code := codes[bits.TrailingZeros64(mask)&63]
		if row != nil {
			row[code]++
		} else {
			t.list(p.Step, code, 1)
		}
	}
}

func (t *tallier) cells(steps table.Steps) []cell {
	if len(t.keys) == 0 {
		return t.gridCells(steps)
	}
	for i, lines := range t.grid {
		if lines > 0 {
			t.list(i/t.codes, uint64(i%t.codes), lines)
		}
	}
	order := packed.Sequence(len(t.keys))
	if !slices.IsSorted(t.keys) {
		packed.SortBy(order, t.keys)
	}
	cells := make([]cell, 0, len(order))
	for k, i := range order {
		key := t.keys[i]
		if k == 0 || key != t.keys[order[k-1]] {
			cells = append(cells, cell{time: steps.Start(int(uint32(key))), code: uint32(key >> 32)})
		}
		cells[len(cells)-1].lines += t.lines[i]
	}
	return cells
}

// gridCells is cells for a tally that lies wholly in the grid, and so needs no sorting.
func (t *tallier) gridCells(steps table.Steps) []cell {
	used := 0
	for _, lines := range t.grid {
		used += int(min(lines, 1))
	}
	cells := make([]cell, 0, used)
	for code := 0; len(cells) < used; code++ {
		for step, at := 0, code; at < len(t.grid); step, at = step+1, at+t.codes {
			if lines := t.grid[at]; lines > 0 {
				cells = append(cells, cell{steps.Start(step), uint32(code), lines})
			}
		}
	}
	return cells
}
