package rules

import (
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

	program               *Program
	masked, paired, named memo
	// narrowed is the present line with only the named fields, so that twenty rules do not each pass over all the others.
	narrowed line.Record
	// long is the last long line.
	long *longLine
}

// NewRun returns a run with no hits.
func (p *Program) NewRun() *Run { return &Run{program: p, Hits: make([]int, len(p.steps))} }

// Apply runs the rules on r, in order. A mask gives r new fields, and leaves its old ones as they are.
func (run *Run) Apply(r *line.Record) Fate { return run.apply(r, nil) }

// apply keeps the cuts of a long line up to date with the masks.
func (run *Run) apply(r *line.Record, cuts cuts) (fate Fate) {
	masking := masking{run: run, cuts: cuts}
	run.narrow(r)
	for i := range run.program.steps {
		s := &run.program.steps[i]
		if !run.matches(s, r) || s.mask != nil && !masking.apply(s.mask, r) {
			continue
		}
		run.Hits[i]++
		if s.Drop {
			return Fate{Dropped: true}
		}
		if s.Dataset != "" {
			fate.Dataset = s.Dataset
		} else {
			run.narrow(r)
		}
	}
	return fate
}

func (run *Run) matches(s *step, r *line.Record) bool {
	if s.narrow {
		r = &run.narrowed
	}
	if run.program.former && s.match != nil {
		return s.match.MatchWithoutElements(r)
	}
	return s.match == nil || s.match.Match(r) && (s.searchMatch == nil || s.searchMatch.Match(r))
}

func (run *Run) narrow(r *line.Record) {
	run.narrowed = line.Record{Time: r.Time, Message: r.Message, Fields: run.narrowed.Fields[:0]}
	for _, f := range r.Fields {
		if run.named.answer(f.Name, run.program.named.DependOn) {
			run.narrowed.Fields = append(run.narrowed.Fields, f)
		}
	}
}
