package segment

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// tallyKey is a way to count.
type tallyKey struct {
	step  int64
	by    string
	phase int64
}

// storedTally is the cells of one way to count, and the column that their codes are of.
type storedTally struct {
	tallyKey
	column int
	cells  []cell
}

// A Plan remembers the last maxStoredTallies ways to count a table, unless one has over maxStoredCells.
const maxStoredTallies, maxStoredCells, cellBytes = 8, 16 << 10, 16

// storedTallies are of all the rows in one copy of a table's matches. A copy of them may be changed, but not what it points to.
type storedTallies struct {
	// The rows are among the table's first lines, and lie in the span.
	rows    rowset.Frozen
	lines   int
	span    table.Span
	tallies []storedTally
	streams []table.StreamCount
}

func (s *storedTallies) bytes() int {
	bytes := 8 * len(s.streams)
	for _, t := range s.tallies {
		bytes += cellBytes * (4 + len(t.cells))
	}
	return bytes
}

func (s *storedTallies) find(key tallyKey) (storedTally, bool) {
	for _, stored := range s.tallies {
		if stored.tallyKey == key {
			return stored, true
		}
	}
	return storedTally{}, false
}

// storedTallies returns what is remembered of the very copy that the counter has of its matches, and what of an earlier copy.
func (n *counter) storedTallies() (known, earlier storedTallies) {
	m := n.plan.memo
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tables[n.table.ID()].entry; e != nil {
		earlier = e.tallied
	}
	if earlier.rows.SameCopy(n.found) {
		return earlier, storedTallies{}
	}
	return storedTallies{rows: n.found, lines: int(n.table.Info().Lines), span: n.span}, earlier
}

// putTally adds a tally to others, and remembers them.
func (m *memo) putTally(id table.ID, known storedTallies, key tallyKey, column int, cells []cell) {
	if len(cells) > maxStoredCells {
		return
	}
	key.by = strings.Clone(key.by)
	kept := known.tallies[max(0, len(known.tallies)+1-maxStoredTallies):]
	known.tallies = append(slices.Clip(kept), storedTally{key, column, cells})
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tables[id].entry; e != nil {
		before := e.bytes()
		e.tallied = known
		m.growWithinBound(e.bytes() - before)
	}
}

// cellsOf returns the cells of some of the counter's matches. The caller must not change them.
func (n *counter) cellsOf(c table.Cursor, sets *rowset.Arena, rows rowset.Set, key tallyKey, column int) []cell {
	count := rows.Count()
	if count == 0 {
		return nil
	}
	var known, earlier storedTallies
	whole := count == n.found.Count()
	if whole {
		known, earlier = n.storedTallies()
	}
	if stored, ok := known.find(key); ok && stored.column == column {
		return stored.cells
	}
	cells, moved := n.cellsByDifference(c, sets, &earlier, key, column)
	switch streams, ok := c.(table.Streams); {
	case moved:
	case ok && key.step == 0 && column != noColumn && streams.ByStream(column):
		if known.streams == nil {
			known.streams = streams.TallyStreams(rows)
		}
		cells = cellsOfStreams(streams, column, c.Columns()[column].Entries, known.streams)
	default:
		cells = tally(c, sets, rows, count, c.Steps(n.span, key.step, key.phase), column)
	}
	if whole {
		n.plan.memo.putTally(n.table.ID(), known, key, column, cells)
	}
	return cells
}

// tallyFrozen tallies all the counter's matches, if those need not be thawed for it. It reports whether that is so.
// It is if the tally is remembered, or if they are a short list, and all have a value in the key's column.
func (n *counter) tallyFrozen(c table.Cursor, key tallyKey) bool {
	known, earlier := n.storedTallies()
	if stored, ok := known.find(key); ok {
		n.column, n.cells = stored.column, stored.cells
		return true
	}
	if _, ok := earlier.find(key); ok && n.found.Count() >= fewForDifference {
		return false
	}
	rows := n.found.Listed()
	lister := listerOf(c, len(rows), int(n.table.Info().Lines))
	if lister == nil || key.step == 0 || key.by == "" || n.plan.query.MayMake(key.by) {
		return false
	}
	column, ok := table.ColumnOf(c, key.by)
	if !ok || !isInSections(c, column, rows) {
		return false
	}
	n.column, n.cells = column, tallySections(c, lister, rows, c.Steps(n.span, key.step, key.phase), column)
	n.plan.memo.putTally(n.table.ID(), known, key, column, n.cells)
	return true
}

// cellsOfStreams sums the streams' rows by their codes in a column.
func cellsOfStreams(c table.Streams, column, entries int, streams []table.StreamCount) []cell {
	lines, distinct := make([]uint32, entries+1), 0
	for i, code := range c.StreamCodes(column, streams) {
		if lines[code] == 0 {
			distinct++
		}
		lines[code] += streams[i].Rows
	}
	cells := make([]cell, 0, distinct)
	for code, n := range lines {
		if n > 0 {
			cells = append(cells, cell{code: uint32(code), lines: n})
		}
	}
	return cells
}
