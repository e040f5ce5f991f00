package segment

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A row's pair is its group and its code in the column that a state reads. Pairs are counted in a grid if that is small.
// Otherwise the codes are sorted by group. Either way a state gets its values together, so its memory is fetched once.

// maxCachedGrid is about the largest grid of groups and codes that stays in a processor's cache.
const maxCachedGrid = 128 << 10

// tallyField fills in a field's cells, or its pairs, for the rows that its states take.
func (n *counter) tallyField(c table.Cursor, sets *rowset.Arena, taken rowset.Set, g *rowGroups, f *codedField) {
	if len(g.groups) <= 1 {
		f.cells = tally(c, sets, taken, taken.Count(), c.Steps(n.span, 0, 0), f.column)
		return
	}
	entries := 0
	if f.column != noColumn {
		entries, taken = c.Columns()[f.column].Entries, mayHaveValue(c, sets, taken, f.column)
	}
	switch width := 1 + entries; {
	case entries > maxKnownValues:
		f.cells = n.cellsByCode(c, taken, g, f.column)
	case f.column != noColumn && len(g.groups)*width > min(2*taken.Count(), maxCachedGrid):
		f.sorted = n.sortByGroup(c, taken, g, f.column)
	default:
		f.cells = n.cellsOfGrid(c, taken, g, f.column, width)
	}
}

// cellsOfGrid counts the pairs of a column whose codes are below width.
func (n *counter) cellsOfGrid(c table.Cursor, rows rowset.Set, g *rowGroups, column, width int) (cells []cell) {
	grid := make([]uint32, len(g.groups)*width)
	n.eachPair(c, rows, g, column, func(groups, codes []uint16) {
		for i, code := range codes[:len(groups)] {
			grid[int(groups[i])*width+int(code)]++
		}
	})
	for group := range g.groups {
		for code, lines := range grid[group*width:][:width] {
			if lines > 0 {
				cells = append(intern.Grow(cells, 1), cell{time: int64(group), code: uint32(code), lines: lines})
			}
		}
	}
	return cells
}

// mayHaveValue returns at least those of the rows that have a value in a column.
func mayHaveValue(c table.Cursor, sets *rowset.Arena, rows rowset.Set, column int) rowset.Set {
	valued := sets.New(64 * len(rows))
	if lister, ok := c.(table.CodeLister); ok {
		lister.WithValue(column, rows, valued)
		return valued
	}
	var codes packed.Values
	for lane, mask := range rows {
		if mask != 0 && (!c.LaneCodes(column, lane, mask, &codes) || codes[0] != 0) {
			valued[lane] = mask // Whole lanes are close enough.
		}
	}
	return valued
}

// eachPair calls visit with the pairs of some of the rows at a time. Unless the column
// is noColumn, it has up to maxKnownValues entries, and the rows come from mayHaveValue.
func (n *counter) eachPair(c table.Cursor, rows rowset.Set, g *rowGroups, column int, visit func(groups, codes []uint16)) {
	if lister, ok := c.(table.CodeLister); ok && g.sections != nil && column != noColumn && lister.ListsCodes(column) {
		for i := range g.sections {
			eachListedPair(lister, c.Meter(), rows, &g.sections[i], column, visit)
		}
		return
	}
	var read packed.Values
	var groups, codes [64]uint16
	n.inTurns(64*len(rows), func(from, to int) {
		for lane := from / 64; lane < to/64; lane++ {
			mask := rows[lane]
			if mask == 0 || column != noColumn && !laneCodes(c, column, lane, mask, &read) {
				continue
			}
			of, count := g.ofLane(c, lane, mask), bits.OnesCount64(mask)
			for k := range count {
				i := bits.TrailingZeros64(mask) & 63
				groups[k&63], codes[k&63] = of[i], uint16(read[i])
				mask &= mask - 1
			}
			visit(groups[:count], codes[:count])
		}
	})
}

// eachListedPair is eachPair for one section, where the table can list many rows' codes and streams at once.
func eachListedPair(lister table.CodeLister, meter *query.Meter, rows rowset.Set, s *streamSection, column int, visit func(groups, codes []uint16)) {
	const rowsAtOnce = 4 << 10
	var groups, codes []uint16
	for from := rows.Next(s.from, s.to); from < s.to; from = rows.Next(min(from+rowsAtOnce, s.to), s.to) {
		to := min(from+rowsAtOnce, s.to)
		codes = lister.ListCodes(codes[:0], column, rows, from, to)
		if ofStream := s.ofStream; ofStream != nil {
			groups = lister.ListStreams(groups[:0], rows, from, to)
			for i, stream := range groups {
				groups[i] = ofStream[stream]
			}
		}
		for len(groups) < len(codes) {
			groups = append(groups, s.first)
		}
		visit(groups[:len(codes)], codes)
		meter.Spend(len(codes))
	}
}

// cellsByCode is for a column with too many values to remember. Its cells come by code, so that each value is spelled once. It may give a cell more than once.
func (n *counter) cellsByCode(c table.Cursor, rows rowset.Set, g *rowGroups, column int) []cell {
	codes, groups := make([]uint32, 0, rows.Count()), make([]uint16, 0, rows.Count())
	var read packed.Values
	for lane, mask := range rows {
		if mask == 0 || !laneCodes(c, column, lane, mask, &read) {
			continue
		}
		for of := g.ofLane(c, lane, mask); mask != 0; mask &= mask - 1 {
			i := bits.TrailingZeros64(mask) & 63
			codes, groups = append(codes, uint32(read[i])), append(groups, of[i])
		}
	}
	order, cells := n.orderOf(codes, c.Columns()[column].Entries), make([]cell, 0, len(codes))
	n.inTurns(len(order), func(from, to int) {
		for _, i := range order[from:to] {
			if last := len(cells) - 1; last >= 0 && cells[last].code == codes[i] && cells[last].time == int64(groups[i]) {
				cells[last].lines++
			} else {
				cells = append(cells, cell{time: int64(groups[i]), code: codes[i], lines: 1})
			}
		}
	})
	return cells
}
