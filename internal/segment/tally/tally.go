// Package tally counts a set of a block's lines, by time and by a field's value.
// It counts by pattern and cell, and spells each distinct value only once.
package tally

import (
	"math"
	"sort"
	"strings"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// Bucket names one cell of a count.
type Bucket struct {
	// Time is the start of the step, or 0 if the count has no step.
	Time int64
	// Value is the value of the By field.
	Value string
	// Absent marks the lines that lack the By field.
	Absent bool
}

// Add adds lines to a bucket, and makes the map if it is nil.
func Add(buckets *map[Bucket]uint64, b Bucket, lines int) {
	if *buckets == nil {
		*buckets = map[Bucket]uint64{}
	}
	(*buckets)[b] += uint64(lines)
}

// Spec says what to count: the lines with From <= time < To.
type Spec struct {
	From, To int64
	Step     int64  // nanoseconds, aligned to the Unix epoch; 0 for none
	By       string // a field's name, "message", or empty for none
}

// step is a stretch of time whose lines all count alike.
type step struct {
	first, last int64 // both included
	label       int64 // Bucket.Time
	counted     bool
}

func (s *step) has(t int64) bool { return uint64(t-s.first) <= uint64(s.last-s.first) }

func (s *Spec) stepAt(t int64) step {
	switch {
	case t < s.From:
		return step{first: math.MinInt64, last: s.From - 1}
	case t >= s.To:
		return step{first: s.To, last: math.MaxInt64}
	case s.Step <= 0:
		return step{s.From, s.To - 1, 0, true}
	}
	into := t % s.Step
	if into < 0 {
		into += s.Step
	}
	// Unsigned distances cannot overflow, whatever the times.
	back, ahead := min(uint64(into), uint64(t-s.From)), min(uint64(s.Step-1-into), uint64(s.To-1-t))
	return step{t - int64(back), t + int64(ahead), t - into, true}
}

// OneStep reports whether all of a block's lines count towards one time.
func (s *Spec) OneStep(b *block.Summary) (time int64, ok bool) {
	step := s.stepAt(b.MinTime)
	return step.label, step.counted && step.has(b.MaxTime)
}

// Tally is scratch space for counting. The zero value is ready to use.
type Tally struct {
	block.View
	spec *Spec
	set  rowset.Set
	rows *block.Rows // nil if no line's time matters
	step step        // that of the last line

	table   table
	batches []value // each batch's common value of the field
	spelled []string
	numbers map[string]uint64 // the inverse of spelled
	reader  block.Reader
	text    []byte
}

// Count adds the lines of set to buckets.
func (t *Tally) Count(v block.View, set rowset.Set, spec *Spec, buckets *map[Bucket]uint64) (err error) {
	t.View, t.spec, t.set, t.step = v, spec, set, spec.stepAt(v.MinTime)
	defer func() { t.View, t.spec, t.set, t.rows = block.View{}, nil, nil, nil }()
	if !t.step.has(v.MaxTime) {
		if t.rows, err = v.Rows(); err != nil {
			return err
		}
	}
	t.table.reset()
	clear(t.numbers)
	t.spelled = t.spelled[:0]
	if spec.By == "" {
		t.countAll(value{pattern: noValue})
	} else if name := v.Names.Index(spec.By); name < 0 {
		t.countAll(value{pattern: absent})
	} else if err := t.countBy(uint32(name)); err != nil {
		return err
	}
	for _, at := range t.table.used {
		e := &t.table.entries[at]
		Add(buckets, Bucket{Time: e.time, Value: t.spell(e.value), Absent: e.pattern == absent}, int(e.lines))
	}
	return nil
}

// spell returns a value's text, which does not keep the block in memory.
func (t *Tally) spell(v value) string {
	switch v.pattern {
	case noValue, absent:
		return ""
	case spelled:
		return t.spelled[v.cell]
	}
	if p := t.Pattern(v.pattern); p.Slots() > 0 {
		t.text = p.Render(t.text[:0], []uint64{v.cell})
		return string(t.text)
	}
	return strings.Clone(t.Pattern(v.pattern).Text())
}

// add counts lines of the current step.
func (t *Tally) add(v value, lines int) {
	if lines > 0 && t.step.counted {
		t.table.add(key{v, t.step.label}, uint32(lines))
	}
}

// countAll counts every line of the set under one value.
func (t *Tally) countAll(v value) {
	var sorted []uint16
	if t.rows != nil && t.set.Count() == t.Lines {
		// Looking at each time costs about a sixth of sorting them.
		sorted = t.Sorted(t.rows, t.Lines/6)
	}
	if sorted == nil {
		t.countRange(v, 0, t.Lines)
	}
	for len(sorted) > 0 {
		t.step = t.spec.stepAt(t.rows.Times[sorted[0]])
		n := sort.Search(len(sorted), func(i int) bool { return t.rows.Times[sorted[i]] > t.step.last })
		t.add(v, n)
		sorted = sorted[n:]
	}
}

// countRange counts the set's lines with start <= place < end under one value.
func (t *Tally) countRange(v value, start, end int) {
	if t.rows == nil {
		t.add(v, t.set.CountIn(start, end))
		return
	}
	run, times, step := 0, t.rows.Times, t.step
	for place := range t.set.In(start, end) {
		if !step.has(times[place]) {
			t.add(v, run)
			step, run = t.spec.stepAt(times[place]), 0
			t.step = step
		}
		run++
	}
	t.add(v, run)
}

// countLine counts the line at place.
func (t *Tally) countLine(v value, place int) {
	if t.rows != nil && !t.step.has(t.rows.Times[place]) {
		t.step = t.spec.stepAt(t.rows.Times[place])
	}
	t.add(v, 1)
}
