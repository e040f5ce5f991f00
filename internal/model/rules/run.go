package rules

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Fate is where the rules send a line.
type Fate struct {
	Dropped bool
	// Dataset is empty if the line stays in its sender's.
	Dataset string
}

// Run applies a program to one line after another. It is for one goroutine.
type Run struct {
	// Hits counts the lines that each rule has dropped, routed or changed.
	Hits []int
	// Lot returns the present line's, as Lots gives it. It must be set if a rule samples.
	Lot func() uint64

	program              *Program
	read                 Reader
	masked, suspectNames memo[bool]
	named                memo[uint8]
	seen
	scratch []*line.Record
	// long is the last long line.
	long *longLine
}

// NewRun returns a run with no hits.
func (p *Program) NewRun(read Reader) *Run {
	return &Run{program: p, read: read, Hits: make([]int, len(p.steps))}
}

// Apply runs the rules on r, in order. A mask gives r new fields, and leaves its old ones as they are.
func (run *Run) Apply(r *line.Record) Fate { return run.apply(r, line.Part{}, nil) }

// apply keeps the cuts of a long line up to date with the masks.
func (run *Run) apply(r *line.Record, part line.Part, cuts cuts) (fate Fate) {
	masking := masking{run: run, cuts: cuts}
	run.look(r, part)
	for i := range run.program.steps {
		s := &run.program.steps[i]
		if !run.takes(s, r) || s.Sample != nil && run.keeps(s) ||
			s.mask != nil && !masking.apply(s.mask, r) || s.Remove != nil && !masking.remove(s.Remove, r) {
			continue
		}
		run.Hits[i]++
		if s.Drops() {
			return Fate{Dropped: true}
		}
		if s.Dataset != "" {
			fate.Dataset = s.Dataset
		} else {
			run.narrow(r, nil)
		}
	}
	if masking.removed && cuts == nil { // A long line's parts lose theirs one by one.
		r.Fields = slices.DeleteFunc(r.Fields, isRemoved)
	}
	return fate
}
