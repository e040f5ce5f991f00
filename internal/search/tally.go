package search

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/rank"
)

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
}

// series is one value's counts.
type series struct {
	value string
	total uint64
	// Step 0 stands apart, so that a count with no step needs no map.
	zero  uint64
	steps map[int64]uint64
}

// newTally returns a tally of all values, or only of those given.
func newTally(only []string, grow func() error) *tally {
	t := &tally{values: make(map[string]*series, len(only)), closed: only != nil, grow: grow}
	for _, value := range only {
		t.values[value] = &series{value: value}
	}
	return t
}

// add adds a table's rows, and returns their sum. It leaves total alone.
func (t *tally) add(table msg.Table) (sum uint64, err error) {
	var noRoom error
	err = table.Rows(&t.scratch, func(value []byte, present bool, cells []msg.Cell) {
		if t.size >= largeTally && t.grow != nil {
			noRoom, t.grow = t.grow(), nil
		}
		if noRoom != nil {
			return
		}
		s := &t.absent
		if present {
			if s = t.values[string(value)]; s == nil && !t.closed {
				s = &series{value: string(value)}
				t.values[s.value] = s
				t.size++
			}
		}
		for _, c := range cells {
			if sum += c.Count; s != nil {
				t.size -= len(s.steps)
				s.add(c)
				t.size += len(s.steps)
			}
		}
	})
	return sum, cmp.Or(noRoom, err)
}

func (s *series) add(c msg.Cell) {
	s.total += c.Count
	if c.Step == 0 {
		s.zero += c.Count
		return
	}
	if s.steps == nil {
		s.steps = map[int64]uint64{}
	}
	s.steps[c.Step] += c.Count
}

// ranked yields the values, the largest first.
func (t *tally) ranked() iter.Seq2[int, *series] {
	all := make([]series, 0, len(t.values))
	for _, s := range t.values {
		all = append(all, *s)
	}
	return rank.Sorted(all, func(a, b *series) int {
		if a.total != b.total {
			return cmp.Compare(b.total, a.total)
		}
		return strings.Compare(a.value, b.value)
	})
}

// leaders returns the largest values, at least one, whose rows would take
// about so many bytes, and the count of the next.
func (t *tally) leaders(maxValues, bytes int) (values []string, next uint64) {
	const cellBytes = 4
	for _, s := range t.ranked() {
		bytes -= len(s.value) + cellBytes*(1+len(s.steps))
		if len(values) == maxValues || bytes < 0 && len(values) > 0 {
			return values, s.total
		}
		values = append(values, s.value)
	}
	return values, 0
}

// result lists the buckets of the largest values. unlisted bounds the values
// that the tally lacks.
func (t *tally) result(request *msg.Count, maxValues int, unlisted uint64) *api.Count {
	buckets := []api.Bucket{}
	list := func(s *series, value *string) {
		add := func(step int64, count uint64) {
			b := api.Bucket{Value: value, Count: int64(count)}
			if request.Step > 0 {
				b.Time = time.Unix(0, step*request.Step).UTC()
			}
			buckets = append(buckets, b)
		}
		if s.zero > 0 {
			add(0, s.zero)
		}
		for step, count := range s.steps {
			add(step, count)
		}
	}
	list(&t.absent, nil)
	for i, s := range t.ranked() {
		if i == maxValues || i > 0 && len(buckets)+len(s.steps) > msg.MaxCountSteps {
			unlisted = max(unlisted, s.total)
			break
		}
		list(s, &s.value)
	}
	slices.SortFunc(buckets, func(a, b api.Bucket) int {
		if c := cmp.Or(a.Time.Compare(b.Time), cmp.Compare(b.Count, a.Count)); c != 0 {
			return c
		}
		switch {
		case a.Value == nil:
			return 1
		case b.Value == nil:
			return -1
		}
		return strings.Compare(*a.Value, *b.Value)
	})
	return &api.Count{Total: int64(t.total), Buckets: buckets, Truncated: unlisted > 0, UnlistedAtMost: int64(unlisted)}
}
