package segment

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A query that is asked again has nearly the same matches in each table: its range has moved on
// a little, or the memory table has grown. So a Plan remembers the tally of some earlier matches,
// and counts only the rows that have come or gone. A row's values never change, so that is
// exact whatever made the difference: time, a delete, a mask or a diverted batch.
const (
	// Finding the difference takes about as long as counting one row in rememberOneIn of the table.
	rememberOneIn = 2048
	// Rows that have not changed need no difference, so any more than fewRemembered are remembered.
	fewRemembered = 32
	// In a table that grows, only a difference of more rows than this is worth a new memory. Any other's rows will probably come again.
	maxDifference = 512
)

// rememberedValues is the tallies of some of a table's first lines. It is immutable.
type rememberedValues struct {
	lines  int
	rows   rowset.Frozen
	fields []rememberedField
}

type rememberedField struct {
	// numbering is an ID, so that the memory keeps no numbering alive.
	numbering int
	cells     []numberCell
}

type numberCell struct {
	number table.Number
	lines  uint32
}

// valueMemories has the latest last. A page and an alert rule of one query ask for different
// fields, or over ranges that begin far apart, so each has its own. The list is replaced, and never changed.
type valueMemories []*rememberedValues

const maxValueMemories = 6

// nearest returns the memory that serves the tallies, and probably differs least from some rows. It may be nil.
func (v valueMemories) nearest(tallies []*ValueTally, rows rowset.Frozen, lines int) (nearest *rememberedValues) {
	least := math.MaxInt
	for _, r := range v {
		if !r.serves(tallies, lines) {
			continue
		}
		if r.rows.SameCopy(rows) {
			return r
		}
		if apart := r.distance(rows); apart <= least {
			nearest, least = r, apart
		}
	}
	return nearest
}

// distance is the least number of rows that have come or gone.
func (r *rememberedValues) distance(rows rowset.Frozen) int {
	return max(r.rows.Count()-rows.Count(), rows.Count()-r.rows.Count())
}

// putValues remembers some tallies, in place of those that have no other field and about the same rows.
func (m *memo) putValues(id table.ID, values *rememberedValues) {
	m.change(id, func(e *memoEntry) {
		kept := make(valueMemories, 0, len(e.values)+1)
		for _, other := range e.values {
			near := other.lines < values.lines || other.distance(values.rows) <= values.rows.Count()/4
			replaced := near && values.hasFieldsOf(other)
			if !replaced && m.mayKeep(other.rows, values.rows) {
				kept = append(kept, other)
			}
		}
		e.values = append(kept[max(0, len(kept)+1-maxValueMemories):], values)
	})
}

func (r *rememberedValues) hasFieldsOf(other *rememberedValues) bool {
	return !slices.ContainsFunc(other.fields, func(f rememberedField) bool { return r.cellsOf(f.numbering) == nil })
}

// bytes leaves out the rows.
func (r *rememberedValues) bytes() (bytes int) {
	for _, f := range r.fields {
		bytes += 8 * (4 + len(f.cells))
	}
	return bytes
}

// cellsOf returns nil unless the field is remembered, with that numbering.
func (r *rememberedValues) cellsOf(numbering int) []numberCell {
	for _, f := range r.fields {
		if f.numbering == numbering {
			return f.cells
		}
	}
	return nil
}

// serves reports whether r has all the fields, for at most so many of the table's lines.
func (r *rememberedValues) serves(tallies []*ValueTally, lines int) bool {
	lacks := func(t *ValueTally) bool { return !t.Failed && r.cellsOf(t.Numbering.ID()) == nil }
	return r.lines <= lines && !slices.ContainsFunc(tallies, lacks)
}

func (r *rememberedValues) addTo(tallies []*ValueTally) {
	for _, t := range tallies {
		t.reachAll()
		for _, cell := range r.cellsOf(t.Numbering.ID()) {
			t.Lines[cell.number] += uint64(cell.lines)
		}
	}
}

// rememberValues copies the tallies of some rows. It leaves out those that have failed.
func rememberValues(lines int, rows rowset.Frozen, tallies []*ValueTally) *rememberedValues {
	r := &rememberedValues{lines: lines, rows: rows}
	for _, t := range tallies {
		if t.Failed {
			continue
		}
		used := 0
		for _, lines := range t.Lines {
			used += int(min(lines, 1))
		}
		cells := make([]numberCell, 0, used)
		for number, lines := range t.Lines {
			if lines > 0 {
				cells = append(cells, numberCell{table.Number(number), uint32(lines)})
			}
		}
		r.fields = append(r.fields, rememberedField{t.Numbering.ID(), cells})
	}
	return r
}

// addRepeated is add for a table whose values the Plan has counted before. earlier is nil, or serves the tallies.
// It returns what to remember, or nil.
func (m *tableValues) addRepeated(tallies []*ValueTally, rows rowset.Frozen, earlier *rememberedValues) (next *rememberedValues) {
	if earlier != nil && rows.SameCopy(earlier.rows) {
		earlier.addTo(tallies)
		return nil
	}
	came, gone, ok := m.difference(tallies, rows, earlier)
	if ok && earlier.lines < m.lines && came.Count()+gone.Count() <= maxDifference {
		m.addDifference(tallies, earlier, came, gone)
		return nil
	}
	own := blankTallies(tallies)
	if ok {
		m.addDifference(own, earlier, came, gone)
	} else {
		m.add(own, rows)
	}
	next = rememberValues(m.lines, rows, own)
	absorb(tallies, own)
	return next
}

// difference returns the rows that have come and gone, unless it is better to count all the rows.
func (m *tableValues) difference(tallies []*ValueTally, rows rowset.Frozen, earlier *rememberedValues) (came, gone rowset.Frozen, ok bool) {
	if earlier == nil || rows.Count() <= m.lines/rememberOneIn {
		return came, gone, false
	}
	return rows.Since(earlier.rows, rows.Count()/2, m.sets, m.lines)
}

// addDifference adds the earlier tallies, plus the rows that have come, less those that have gone.
func (m *tableValues) addDifference(tallies []*ValueTally, earlier *rememberedValues, came, gone rowset.Frozen) {
	earlier.addTo(tallies)
	m.add(tallies, came)
	if gone.Count() == 0 {
		return
	}
	lost := blankTallies(tallies)
	m.add(lost, gone)
	for _, t := range lost {
		for number, lines := range t.Lines {
			t.Lines[number] = -lines // The earlier tally has them all, so the sum is not negative.
		}
	}
	absorb(tallies, lost)
}
