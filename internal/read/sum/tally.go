package sum

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// tally is the sum of some shards' counts.
type tally struct {
	// total counts all lines, and absent those with no value.
	total, absent uint64
	// values has a cell for each value, whose number is that of the value's series.
	values *agg.Table
	closed bool // no value can be added
	// steps is nil for a count with none. Its keys are the numbers of series, and widths has how many steps each has, from absentSeries on.
	steps  *agg.Table
	widths []int
	// grow is called once, when the values and steps reach largeTally. It may wait, or fail.
	grow func() error
	// overdue is the call's.
	overdue func(work int) bool
	// pending has what the first series have yet to add to steps: their lines in the stepCount steps from firstStep on.
	pending   [maxPendingSeries][]uint64
	firstStep int64
	stepCount int
	// These two are memory to use again.
	scratch []msg.Cell
	key     [4]byte
}

// absentSeries is the number of the series of the lines with no value.
const absentSeries = -1

// A histogram has few values and steps, and every shard gives most of them. Gathering those in arrays
// saves looking each up for every shard: see journal/queries/statistics-one-table.md.
const maxPendingSeries, maxPendingSteps = 64, 1024

// series is one value's counts. The value lies in its tally's memory.
type series struct {
	number int
	value  string
	total  uint64
}

// newTally returns a tally of all values, or only of those given.
func newTally(only []string, grow func() error, overdue func(work int) bool) *tally {
	t := &tally{values: agg.NewCounts(), closed: only != nil, grow: grow, overdue: overdue}
	for _, value := range only {
		t.values.AddLines(value, 0, 0)
	}
	return t
}

// expectSteps says which times the tables cover, before the first add. A step of 0 stands for none.
func (t *tally) expectSteps(from, to, step int64) {
	if step == 0 {
		return
	}
	t.steps = agg.NewCounts()
	if steps := uint64(to-from) / uint64(step); steps < maxPendingSteps {
		t.firstStep, t.stepCount = from/step-1, int(steps)+3
	}
}

// finish follows the last add.
func (t *tally) finish() {
	for i, counts := range t.pending {
		for step, count := range counts {
			if count > 0 {
				t.addStep(absentSeries+i, msg.Cell{Step: t.firstStep + int64(step), Count: count})
			}
		}
	}
	clear(t.pending[:])
}

func (t *tally) size() int {
	if t.steps == nil {
		return t.values.Len()
	}
	return t.values.Len() + t.steps.Len()
}

// add adds a table's rows, and returns their sum. It leaves total alone.
func (t *tally) add(table msg.Table) (sum uint64, err error) {
	var halt error
	err = table.Rows(&t.scratch, func(value []byte, present bool, cells []msg.Cell) {
		if t.grow != nil && t.size() >= largeTally {
			halt, t.grow = t.grow(), nil
		}
		if halt == nil && t.overdue(ValueWork+len(value)/BytesPerWork+len(cells)) {
			halt = ErrOverdue
		}
		if halt != nil {
			return
		}
		lines := linesOf(cells)
		sum += lines
		switch {
		case !present:
			t.absent += lines
			t.addCells(absentSeries, cells)
		case !t.closed || t.has(scan.String(value)):
			t.addCells(t.values.AddLines(scan.String(value), 0, lines), cells)
		}
	})
	return sum, cmp.Or(halt, err)
}

func linesOf(cells []msg.Cell) (lines uint64) {
	for _, c := range cells {
		lines += c.Count
	}
	return lines
}

func (t *tally) has(value string) bool { return t.values.Find(value, 0) != agg.None }

func (t *tally) addCells(number int, cells []msg.Cell) {
	if t.steps == nil {
		return
	}
	var pending []uint64
	if i := number - absentSeries; i < maxPendingSeries {
		if t.pending[i] == nil {
			t.pending[i] = make([]uint64, t.stepCount)
		}
		pending = t.pending[i]
	}
	for _, c := range cells {
		if i := uint64(c.Step - t.firstStep); i < uint64(len(pending)) {
			pending[i] += c.Count
		} else {
			t.addStep(number, c)
		}
	}
}

func (t *tally) addStep(number int, c msg.Cell) {
	binary.LittleEndian.PutUint32(t.key[:], uint32(number-absentSeries))
	before := t.steps.Len()
	t.steps.AddLines(scan.String(t.key[:]), c.Step, c.Count)
	for len(t.widths) <= number-absentSeries {
		t.widths = append(t.widths, 0)
	}
	t.widths[number-absentSeries] += t.steps.Len() - before
}

// width returns how many steps a series has, which is 0 in a count with none.
func (t *tally) width(number int) int {
	if i := number - absentSeries; i < len(t.widths) {
		return t.widths[i]
	}
	return 0
}

// allSteps yields each series' number with each of its steps, in no order.
func (t *tally) allSteps(yield func(number int, c msg.Cell) bool) {
	for cell := 0; t.steps != nil && cell < t.steps.Len(); cell++ {
		number := absentSeries + int(binary.LittleEndian.Uint32([]byte(t.steps.Key(cell))))
		if !yield(number, msg.Cell{Step: t.steps.Step(cell), Count: t.steps.Lines(cell)}) {
			return
		}
	}
}

func compareSeries(a, b series) int { return compareTotals(a.total, b.total, &a.value, &b.value) }

// compareTotals puts the larger total first, and equal ones in the order of their values.
func compareTotals(a, b uint64, aValue, bValue *string) int {
	if a != b {
		return cmp.Compare(b, a)
	}
	return strings.Compare(*aValue, *bValue)
}

// largest returns up to n values, the largest first.
func (t *tally) largest(n int) (best []series, err error) {
	full := false // The first n are then in order.
	keep := func() {
		slices.SortFunc(best, compareSeries)
		best, full = best[:min(len(best), n)], len(best) >= n
	}
	for number := range t.values.Len() {
		if t.overdue(ValueWork) {
			return nil, ErrOverdue
		}
		if s := (series{number, t.values.Key(number), t.values.Lines(number)}); !full || compareSeries(s, best[n-1]) < 0 {
			best = append(best, s)
			if len(best) == 2*n {
				keep()
			}
		}
	}
	keep()
	return best, nil
}

// leaders returns the largest values, at least one, whose rows would take
// about so many bytes, and the count of the next.
func (t *tally) leaders(maxValues, bytes int) (values []string, next uint64, err error) {
	const cellBytes = 4
	largest, err := t.largest(maxValues + 1)
	for _, s := range largest {
		bytes -= len(s.value) + cellBytes*(1+t.width(s.number))
		if len(values) == maxValues || bytes < 0 && len(values) > 0 {
			return values, s.total, nil
		}
		values = append(values, strings.Clone(s.value))
	}
	return values, 0, err
}
