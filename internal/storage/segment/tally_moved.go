package segment

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A range that slides takes a few rows out of its first segment, and wrong clocks bring a few into any other.
// A row's time and codes never change. So, as for values, a repeated tally counts only the rows that have come or gone.

// Fewer matches than fewForDifference are quicker to count again. So are any of which more than one in mostChangedOneIn has changed.
const fewForDifference, mostChangedOneIn = 1024, 4

// cellsByDifference returns the cells of all the counter's matches, if those of nearly the same rows are known. It reports whether they are.
// earlier may be nil.
func (n *counter) cellsByDifference(c table.Cursor, sets *rowset.Arena, earlier *storedTally, column int) (_ []cell, ok bool) {
	lines, count := int(n.table.Info().Lines), n.found.Count()
	if earlier == nil || earlier.column != column || earlier.lines > lines || count < fewForDifference || len(earlier.cells) > count/mostChangedOneIn {
		return nil, false
	}
	came, gone, ok := n.found.Since(earlier.rows, count/mostChangedOneIn, sets, lines)
	if !ok {
		return nil, false
	}
	cellsOf := func(rows rowset.Frozen, span table.Span) []cell {
		if rows.Count() == 0 {
			return nil
		}
		steps, listed := c.Steps(span, earlier.step, earlier.phase), rows.Listed()
		if lister := listerOf(c, len(listed), lines); lister != nil && column != noColumn && isInSections(c, column, listed) {
			return tallySections(c, lister, listed, steps, column)
		}
		defer sets.Release(sets.Mark())
		return tally(c, sets, rows.Thaw(sets, lines), rows.Count(), steps, column)
	}
	return changedCells(earlier.cells, cellsOf(came, n.span), cellsOf(gone, earlier.span)), true
}

// changedCells returns some cells with the lines of others added and taken away, in order of code.
func changedCells(cells, came, gone []cell) []cell {
	if len(came)+len(gone) == 0 {
		return cells
	}
	for i := range gone {
		gone[i].lines = -gone[i].lines
	}
	all := slices.Concat(cells, came, gone)
	slices.SortFunc(all, func(a, b cell) int { return cmp.Or(cmp.Compare(a.code, b.code), cmp.Compare(a.time, b.time)) })
	sums := all[:0]
	for _, c := range all {
		if last := len(sums) - 1; last >= 0 && sums[last].code == c.code && sums[last].time == c.time {
			sums[last].lines += c.lines
		} else {
			sums = append(sums, c)
		}
	}
	return slices.DeleteFunc(sums, func(c cell) bool { return c.lines == 0 })
}
