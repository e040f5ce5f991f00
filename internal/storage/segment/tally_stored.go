package segment

import (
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

// storedTally is the cells of one way to count one copy of a table's matches. It is immutable.
// Each way has its own rows, since a page and a chart of one query are asked at different moments, and over different ranges.
type storedTally struct {
	tallyKey
	// The rows are among the table's first lines, and lie in the span.
	rows  rowset.Frozen
	lines int
	span  table.Span
	// column is the one that the cells' codes are of.
	column int
	cells  []cell
	// streams is nil unless this count had to tally the rows' streams.
	streams []table.StreamCount
}

// A Plan remembers the last maxStoredTallies ways to count a table, unless one has over maxStoredCells.
const maxStoredTallies, maxStoredCells, cellBytes = 12, 16 << 10, 16

// bytes leaves out the rows.
func (s *storedTally) bytes() int { return cellBytes*(12+len(s.cells)) + 8*len(s.streams) }

// storedTallies has the latest last. The list is replaced, and never changed.
type storedTallies []*storedTally

// find returns nil if there is no such tally.
func (s storedTallies) find(key tallyKey) *storedTally {
	for _, stored := range s {
		if stored.tallyKey == key {
			return stored
		}
	}
	return nil
}

// streamsOf returns nil unless the streams of that very copy have been tallied.
func (s storedTallies) streamsOf(rows rowset.Frozen) []table.StreamCount {
	for _, stored := range s {
		if stored.streams != nil && stored.rows.SameCopy(rows) {
			return stored.streams
		}
	}
	return nil
}

func (m *memo) talliesOf(id table.ID) storedTallies {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tables[id].entry; e != nil {
		return e.tallies
	}
	return nil
}

// putTally remembers a tally of all the counter's matches, in place of the earlier one of that way.
func (n *counter) putTally(key tallyKey, column int, cells []cell, streams []table.StreamCount) {
	if len(cells) > maxStoredCells {
		return
	}
	key.by = strings.Clone(key.by)
	stored := &storedTally{key, n.found, int(n.table.Info().Lines), n.span, column, cells, streams}
	m := n.plan.memo
	m.change(n.table.ID(), func(e *memoEntry) {
		kept := make(storedTallies, 0, len(e.tallies)+1)
		for _, other := range e.tallies {
			if other.tallyKey != key && m.mayKeep(other.rows, n.found) {
				kept = append(kept, other)
			}
		}
		e.tallies = append(kept[max(0, len(kept)+1-maxStoredTallies):], stored)
	})
}

// cellsOf returns the cells of some of the counter's matches. The caller must not change them.
func (n *counter) cellsOf(c table.Cursor, sets *rowset.Arena, rows rowset.Set, key tallyKey, column int) []cell {
	count := rows.Count()
	if count == 0 {
		return nil
	}
	var known storedTallies
	whole := count == n.found.Count()
	if whole {
		known = n.plan.memo.talliesOf(n.table.ID())
	}
	stored := known.find(key)
	if stored != nil && stored.column == column && stored.rows.SameCopy(n.found) {
		return stored.cells
	}
	var newStreams []table.StreamCount
	cells, moved := n.cellsByDifference(c, sets, stored, column)
	switch streams, ok := c.(table.Streams); {
	case moved:
	case ok && key.step == 0 && column != noColumn && streams.ByStream(column):
		counts := known.streamsOf(n.found)
		if counts == nil {
			counts = streams.TallyStreams(rows)
			newStreams = counts
		}
		cells = cellsOfStreams(streams, column, c.Columns()[column].Entries, counts)
	default:
		cells = tally(c, sets, rows, count, c.Steps(n.span, key.step, key.phase), column)
	}
	if whole {
		n.putTally(key, column, cells, newStreams)
	}
	return cells
}

// tallyFrozen tallies all the counter's matches, if those need not be thawed for it. It reports whether that is so.
// It is if only their number is wanted, or the tally is remembered, or they are a short list, and all have a value in the key's column.
func (n *counter) tallyFrozen(c table.Cursor, key tallyKey) bool {
	if key == (tallyKey{}) {
		n.column, n.cells = noColumn, []cell{{lines: uint32(n.found.Count())}}
		return true
	}
	stored := n.plan.memo.talliesOf(n.table.ID()).find(key)
	if stored != nil && stored.rows.SameCopy(n.found) {
		n.column, n.cells = stored.column, stored.cells
		return true
	}
	if stored != nil && n.found.Count() >= fewForDifference {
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
	n.putTally(key, column, n.cells, nil)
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
