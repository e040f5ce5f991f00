package search

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var errOverdue = errors.New(reasonOverdue)

// tally is the sum of some shards' tables.
type tally struct {
	total   uint64
	absent  series // the lines with no value
	values  map[string]*series
	closed  bool // no value can be added
	scratch []msg.Cell
	// grow is called once, when the values and steps reach largeTally. It may wait, or fail.
	grow func() error
	size int
	// overdue is the call's.
	overdue func(work int) bool
	// The series in dense count the width steps from firstStep on in arrays, until finish.
	firstStep int64
	width     int
	dense     []*series
}

// A histogram has few values and steps, and every shard gives most of them. Arrays sum those several times faster than maps.
const maxDenseSeries, maxDenseSteps = 16, 1024

// expectSteps says which times the tables cover.
func (t *tally) expectSteps(from, to, step int64) {
	if step > 0 && uint64(to-from)/uint64(step) < maxDenseSteps {
		t.firstStep, t.width = from/step-1, int(uint64(to-from)/uint64(step))+3
	}
}

// finish follows the last add.
func (t *tally) finish() {
	for _, s := range t.dense {
		for i, count := range s.dense {
			if count > 0 {
				s.addStep(msg.Cell{Step: t.firstStep + int64(i), Count: count})
			}
		}
		s.dense = nil
	}
}

// series is one value's counts.
type series struct {
	value string
	total uint64
	// Step 0 stands apart, so that a count with no step needs no map.
	zero  uint64
	steps map[int64]uint64
	dense []uint64
}

// newTally returns a tally of all values, or only of those given.
func newTally(only []string, grow func() error, overdue func(work int) bool) *tally {
	t := &tally{values: make(map[string]*series, len(only)), closed: only != nil, grow: grow, overdue: overdue}
	for _, value := range only {
		t.values[value] = &series{value: value}
	}
	return t
}

// add adds a table's rows, and returns their sum. It leaves total alone.
func (t *tally) add(table msg.Table) (sum uint64, err error) {
	var halt error
	err = table.Rows(&t.scratch, func(value []byte, present bool, cells []msg.Cell) {
		if t.size >= largeTally && t.grow != nil {
			halt, t.grow = t.grow(), nil
		}
		if halt == nil && t.overdue(valueWork+len(value)/bytesPerWork+len(cells)) {
			halt = errOverdue
		}
		if halt != nil {
			return
		}
		s := &t.absent
		if present {
			s = t.values[string(value)]
			if s == nil && !t.closed {
				s = &series{value: string(value)}
				t.values[s.value] = s
				t.size++
			}
		}
		for _, c := range cells {
			sum += c.Count
		}
		if s != nil {
			t.addCells(s, cells)
		}
	})
	return sum, cmp.Or(halt, err)
}

func (t *tally) addCells(s *series, cells []msg.Cell) {
	if s.dense == nil && t.width > 0 && len(t.dense) < maxDenseSeries {
		s.dense = make([]uint64, t.width)
		t.dense = append(t.dense, s)
	}
	t.size -= len(s.steps)
	for _, c := range cells {
		s.total += c.Count
		if i := uint64(c.Step - t.firstStep); i < uint64(len(s.dense)) {
			s.dense[i] += c.Count
		} else {
			s.addStep(c)
		}
	}
	t.size += len(s.steps)
}

func (s *series) addStep(c msg.Cell) {
	if c.Step == 0 {
		s.zero += c.Count
		return
	}
	if s.steps == nil {
		s.steps = map[int64]uint64{}
	}
	s.steps[c.Step] += c.Count
}

func (s *series) buckets() int { return len(s.steps) + int(min(s.zero, 1)) }

func compareSeries(a, b *series) int { return compareTotals(a.total, b.total, &a.value, &b.value) }

// compareTotals puts the larger total first, and equal ones in the order of their values.
func compareTotals(a, b uint64, aValue, bValue *string) int {
	if a != b {
		return cmp.Compare(b, a)
	}
	return strings.Compare(*aValue, *bValue)
}

// largest returns up to n values, the largest first.
func (t *tally) largest(n int) (best []*series, err error) {
	var least *series // of n that have been seen
	keep := func() {
		slices.SortFunc(best, compareSeries)
		if len(best) >= n {
			best, least = best[:n], best[n-1]
		}
	}
	for _, s := range t.values {
		if t.overdue(valueWork) {
			return nil, errOverdue
		}
		if least == nil || compareSeries(s, least) < 0 {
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
		bytes -= len(s.value) + cellBytes*(1+len(s.steps))
		if len(values) == maxValues || bytes < 0 && len(values) > 0 {
			return values, s.total, nil
		}
		values = append(values, s.value)
	}
	return values, 0, err
}
