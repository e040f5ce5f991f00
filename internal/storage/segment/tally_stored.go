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

// findingsOf returns the findings in a table, if their exact matches are these: so many of the rows that match has
// returned for the span. Those rows are among the exact matches. So if they are as many, none has been hidden or set aside.
func (p *Plan) findingsOf(t table.Table, span table.Span, count int) (findings, bool) {
	found, _ := p.memo.get(t.ID())
	if found.hasExact && found.lines == int(t.Info().Lines) && found.exact.span == t.Info().Spans.Tighten(span) && found.exact.Count() == count {
		return found, true
	}
	return findings{}, false
}

// storedTally returns the tally of so many of the rows that match has returned for the span, if it is remembered.
func (p *Plan) storedTally(t table.Table, span table.Span, count int, key tallyKey) (storedTally, bool) {
	found, _ := p.findingsOf(t, span, count)
	return found.tally(key)
}

func (f *findings) tally(key tallyKey) (storedTally, bool) {
	for _, stored := range f.tallies {
		if stored.tallyKey == key {
			return stored, true
		}
	}
	return storedTally{}, false
}

// tally returns the cells of some of the rows that match has returned for the span. The caller must not change them.
func (p *Plan) tally(t table.Table, c table.Cursor, sets *rowset.Arena, rows rowset.Set, span table.Span, key tallyKey, column int) []cell {
	count := rows.Count()
	if count == 0 {
		return nil
	}
	found, whole := p.findingsOf(t, span, count)
	if stored, ok := found.tally(key); ok && stored.column == column {
		return stored.cells
	}
	var cells []cell
	if streams, ok := c.(table.Streams); ok && key.step == 0 && column != noColumn && streams.ByStream(column) {
		if found.streams == nil {
			found.streams = streams.TallyStreams(rows)
		}
		cells = cellsOfStreams(streams, column, c.Columns()[column].Entries, found.streams)
	} else {
		cells = tally(c, sets, rows, count, c.Steps(span, key.step, key.phase), column)
	}
	if whole {
		p.storeTally(t, found, key, column, cells)
	}
	return cells
}

// tallyListed is tally for the rows that match has returned, if those are a short list, and all have a value in the key's column. Otherwise cells is nil.
func (p *Plan) tallyListed(t table.Table, c table.Cursor, rows []uint32, span table.Span, key tallyKey) (column int, cells []cell) {
	lister := listerOf(c, len(rows), int(t.Info().Lines))
	if lister == nil || key.step == 0 {
		return noColumn, nil
	}
	column, ok := table.ColumnOf(c, key.by)
	if !ok || !isInSections(c, column, rows) {
		return noColumn, nil
	}
	cells = tallySections(c, lister, rows, c.Steps(span, key.step, key.phase), column)
	if found, whole := p.findingsOf(t, span, len(rows)); whole {
		p.storeTally(t, found, key, column, cells)
	}
	return column, cells
}

func (p *Plan) storeTally(t table.Table, found findings, key tallyKey, column int, cells []cell) {
	if len(cells) <= maxStoredCells {
		kept := found.tallies[max(0, len(found.tallies)+1-maxStoredTallies):]
		found.tallies = append(slices.Clip(kept), storedTally{tallyKey{key.step, strings.Clone(key.by), key.phase}, column, cells})
		p.memo.put(t.ID(), found)
	}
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
