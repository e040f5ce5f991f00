// Package tally counts a set of a block's lines, by time and by a field's value.
// It counts by pattern and cell, and spells each distinct value only once.
package tally

import (
	"errors"
	"math"
	"math/bits"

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

// Cell is the number of a block's lines in one bucket.
type Cell struct {
	Bucket
	Lines int
}

// Cells is the count of one block.
type Cells []Cell

// AddTo adds the cells to buckets, and makes the map if it is nil.
func (c Cells) AddTo(buckets *map[Bucket]uint64) {
	for i := range c {
		Add(buckets, c[i].Bucket, c[i].Lines)
	}
}

// Bytes is the memory that the cells take.
func (c Cells) Bytes() (n int) {
	for i := range c {
		n += 40 + len(c[i].Value)
	}
	return n
}

// Spec says what to count: the lines with From <= time < To.
type Spec struct {
	From, To int64
	Step     int64  // nanoseconds, aligned to the Unix epoch; 0 for none
	By       string // a field's name, "message", or empty for none
	// MaxBytes, if set, bounds the values' text. A block keeps once what long lines share, and a count does not.
	MaxBytes int
}

// ErrTooLong means that the values would pass Spec.MaxBytes.
var ErrTooLong = errors.New("the values are too long to count at once")

func (t *Tally) tooLong() bool { return t.spec.MaxBytes > 0 && t.bytes > t.spec.MaxBytes }

// step is a stretch of time whose lines all count alike.
type step struct {
	first, last int64 // both included
	label       int64 // Bucket.Time
	counted     bool
}

func (s *step) has(t int64) bool { return uint64(t-s.first) <= uint64(s.last-s.first) }

// outside keeps the bits of window whose times are not in the step.
func (s *step) outside(times []int64, window uint64) (left uint64) {
	first, span := s.first, uint64(s.last-s.first)
	if window == math.MaxUint64 {
		for _, t := range times[:64] {
			_, beyond := bits.Sub64(span, uint64(t-first), 0)
			left = 2*left + beyond
		}
		return bits.Reverse64(left)
	}
	for i := range rowset.Bits(window, 0) {
		_, beyond := bits.Sub64(span, uint64(times[i]-first), 0)
		left |= beyond << (i & 63)
	}
	return left
}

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

	table          table
	cells          Cells
	inStep         rowset.Set
	shorts, chosen []uint16
	byShort        *[1 << 16]uint32 // all zero between calls
	batches        []value          // each batch's common value of the field
	spelled        []string
	numbers        map[string]uint64 // the inverse of spelled
	reader         block.Reader
	text           []byte
	bytes          int // of the values that have been spelled
}

// Count counts the lines of set. The list is valid until the next call.
func (t *Tally) Count(v block.View, set rowset.Set, spec *Spec) (_ Cells, err error) {
	t.View, t.spec, t.set, t.step = v, spec, set, spec.stepAt(v.MinTime)
	defer func() { t.View, t.spec, t.set, t.rows = block.View{}, nil, nil, nil }()
	t.table.reset()
	clear(t.numbers)
	t.cells, t.spelled, t.bytes = t.cells[:0], t.spelled[:0], 0
	if t.step.has(v.MaxTime) {
		err = t.countSet()
	} else {
		err = t.countSteps()
	}
	if err != nil {
		return nil, err
	}
	for _, at := range t.table.used {
		e := &t.table.entries[at]
		t.cells = append(t.cells, Cell{Bucket{Time: e.time, Value: t.spell(e.value), Absent: e.pattern == absent}, int(e.lines)})
		if t.tooLong() {
			return nil, ErrTooLong
		}
	}
	return t.cells, nil
}

// countSet counts t.set: all in t.step, or if t.rows is set, each line in its own.
func (t *Tally) countSet() error {
	if t.spec.By == "" {
		t.countRange(value{pattern: noValue}, 0, t.Lines)
	} else if name := t.Names.Index(t.spec.By); name < 0 {
		t.countRange(value{pattern: absent}, 0, t.Lines)
	} else {
		return t.countBy(uint32(name))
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
	p := t.Pattern(v.pattern)
	t.text = p.Render(t.text[:0], []uint64{v.cell}[:p.Slots()])
	t.bytes += len(t.text)
	return string(t.text)
}

// add counts lines of the current step.
func (t *Tally) add(v value, lines int) {
	if lines > 0 && t.step.counted {
		t.table.add(key{v, t.step.label}, uint32(lines))
	}
}

// countRange counts the set's lines with start <= place < end under one value.
func (t *Tally) countRange(v value, start, end int) {
	if t.rows == nil {
		t.add(v, t.set.CountIn(start, end))
		return
	}
	run := 0
	for at := start; at < end; at += 64 {
		window := t.set.Window(at, end)
		// Most lines are in the same step as the line before them.
		for window != 0 {
			outside := t.step.outside(t.rows.Times[at:], window)
			run += bits.OnesCount64(window &^ outside)
			if window = outside; window != 0 {
				t.add(v, run)
				t.step, run = t.spec.stepAt(t.rows.Times[at+63-bits.LeadingZeros64(window)]), 0
			}
		}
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
