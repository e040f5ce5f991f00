package tally

import (
	"math"

	"github.com/shardlight/shardlight/internal/segment/block"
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
	if !t.hasFewSteps() {
		return nil, nil
	}
	if steps, ok := t.Memo.Get(t.stepsKey()).([]stepLines); ok {
		return steps, nil
	}
	// A few lines are quicker looked up, and a small block soon merges.
	const minLines = 1024
	if t.Lines < minLines || t.set.Count() < t.Lines/64 {
		return nil, nil
	}
	return t.divide()
}

func (t *Tally) hasFewSteps() bool {
	s := t.spec
	return s.Step > 0 && s.From <= t.MinTime && t.MaxTime < s.To && uint64(t.MaxTime-t.MinTime)/uint64(s.Step) <= maxSteps-2
}

func (t *Tally) stepsKey() memo.Key { return memo.Key{Lo: uint64(t.spec.Step)} }

// Prepare has a block remember its lines by that step, if its rows are loaded.
func Prepare(b *block.Block, step int64) {
	t := Tally{View: block.View{Block: b}, spec: &Spec{From: math.MinInt64, To: math.MaxInt64, Step: step}}
	if t.hasFewSteps() && b.HasRows() && b.Memo.Get(t.stepsKey()) == nil {
		_, _ = t.divide() // only loading rows can fail
	}
}

// divide deals all the block's lines into their steps, and has it remember that.
func (t *Tally) divide() (steps []stepLines, err error) {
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
			t.Memo.Put(t.stepsKey(), steps, bytes)
			return steps, nil
		}
	}
}
