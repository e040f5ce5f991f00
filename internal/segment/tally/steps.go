package tally

import (
	"math"

	"github.com/shardlight/shardlight/internal/segment/memo"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// Late lines make most blocks span several steps of a histogram. Nearly all
// histograms use one of a few lengths of step, so a block remembers which lines
// are in each. That is a thirtieth of the bytes of their times.
const maxSteps = 8

type stepLines struct {
	label int64
	lines rowset.Packed
}

// countSteps counts a block that spans several steps.
func (t *Tally) countSteps() (err error) {
	steps, err := t.steps()
	if steps == nil {
		if err == nil {
			t.rows, err = t.Rows()
		}
		if err != nil {
			return err
		}
		return t.countSet()
	}
	set := t.set
	for _, s := range steps {
		t.step = step{label: s.label, counted: true, first: math.MinInt64, last: math.MaxInt64}
		if t.spec.By == "" {
			t.add(value{pattern: noValue}, s.lines.CountShared(set))
			continue
		}
		t.inStep = s.lines.Unpack(t.inStep, t.Lines)
		if t.set = t.inStep; t.set.Keep(set) {
			if err := t.countSet(); err != nil {
				return err
			}
		}
	}
	return nil
}

// steps returns the lines in each step, or nil if it is better to read times.
func (t *Tally) steps() ([]stepLines, error) {
	spec := t.spec
	if spec.Step <= 0 || t.MinTime < spec.From || t.MaxTime >= spec.To || uint64(t.MaxTime-t.MinTime)/uint64(spec.Step) > maxSteps-2 {
		return nil, nil
	}
	key := memo.Key{Lo: uint64(spec.Step)}
	if steps, ok := t.Memo.Get(key).([]stepLines); ok {
		return steps, nil
	}
	// A few lines are quicker looked up, and a small block soon merges.
	const minLines = 1024
	if t.Lines < minLines || t.set.Count() < t.Lines/64 {
		return nil, nil
	}
	return t.divide(key)
}

// divide deals all the block's lines into their steps, and has it remember that.
func (t *Tally) divide(key memo.Key) (steps []stepLines, err error) {
	rows, err := t.Rows()
	if err != nil {
		return nil, err
	}
	left, bytes := rowset.Set(nil).Reset(t.Lines), 0
	left.AddRange(0, t.Lines)
	// The newest step comes first, as the oldest ones have only the late lines.
	for s := t.spec.stepAt(t.MaxTime); ; s = t.spec.stepAt(s.first - 1) {
		t.inStep = t.inStep.Reset(t.Lines)
		for i, window := range left {
			if window != 0 {
				left[i] = s.outside(rows.Times[64*i:], window)
				t.inStep[i] = window &^ left[i]
			}
		}
		lines := t.inStep.Pack()
		if steps, bytes = append(steps, stepLines{s.label, lines}), bytes+lines.Bytes(); s.first <= t.MinTime {
			t.Memo.Put(key, steps, bytes)
			return steps, nil
		}
	}
}
