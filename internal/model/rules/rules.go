// Package rules routes, masks and drops lines before they are saved. docs/rules.md is its manual.
package rules

import (
	"errors"
	"fmt"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Every line meets every rule, and the settings keep several versions of the list.
const maxRules, maxTextBytes = 256, 16 << 10

// Rule is one step, as an operator writes it. It has one of Drop, Mask and Dataset.
type Rule struct {
	// Match is a query. A mask with none takes every line.
	Match string `json:"match,omitempty" yaml:"match,omitempty"`
	Drop  bool   `json:"drop,omitempty" yaml:"drop,omitempty"`
	// Mask is an expression, each of whose matches is replaced by With.
	Mask    string  `json:"mask,omitempty" yaml:"mask,omitempty"`
	With    *string `json:"with,omitempty" yaml:"with,omitempty"`
	Dataset string  `json:"dataset,omitempty" yaml:"dataset,omitempty"`
}

// Program is a list of rules that is ready to run. It is safe for concurrent use.
type Program struct {
	steps []step
	// anyMask finds the texts that some mask would change. It is nil if there is none.
	anyMask *query.Node
	// named are the fields that the narrow steps read.
	named query.Fields
}

type step struct {
	Rule
	match *query.Plan // nil for every line
	mask  *mask
	// narrow says that match reads only fields that it names.
	narrow bool
}

// Compile checks a list of rules. An error names the rule, from 1.
func Compile(list []Rule) (*Program, error) {
	if len(list) > maxRules {
		return nil, fmt.Errorf("there can be at most %d rules", maxRules)
	}
	p, textBytes := new(Program), 0
	var budget query.Budget
	var masks []string
	for i, rule := range list {
		textBytes += len(rule.Match) + len(rule.Mask)
		if textBytes > maxTextBytes {
			return nil, fmt.Errorf("the rules' queries and expressions can have %d KiB in all", maxTextBytes>>10)
		}
		s, err := compile(rule, &budget)
		if err != nil {
			return nil, fmt.Errorf("rule %d: %w", i+1, err)
		}
		if s.narrow {
			p.named.Names = append(p.named.Names, s.match.Filter.Fields().Names...)
		}
		p.steps = append(p.steps, s)
		if s.mask != nil {
			masks = append(masks, rule.Mask)
		}
	}
	var err error
	p.anyMask, err = anyOf(masks)
	return p, err
}

func compile(rule Rule, budget *query.Budget) (s step, err error) {
	actions := 0
	for _, has := range []bool{rule.Drop, rule.Mask != "", rule.Dataset != ""} {
		if has {
			actions++
		}
	}
	switch {
	case actions != 1:
		return s, errors.New("it needs exactly one of drop: true, mask and dataset")
	case rule.With != nil && rule.Mask == "":
		return s, errors.New("only a mask takes with")
	case strings.TrimSpace(rule.Match) == "" && rule.Mask == "":
		return s, errors.New(`it needs a match; for every line, write match: "*"`)
	}
	s.Rule = rule
	if rule.Match != "" {
		s.match, err = parseMatch(rule.Match)
		if err != nil {
			return s, fmt.Errorf("match: %w", err)
		}
		s.narrow = len(s.match.Stages) == 0 && !s.match.Filter.Fields().All
	}
	if rule.Mask != "" {
		s.mask, err = newMask(rule, budget)
	}
	return s, err
}

func parseMatch(text string) (*query.Plan, error) {
	q, err := syntax.Parse(text)
	if err != nil {
		return nil, err
	}
	return q.Plan, q.RefuseForRule()
}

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

	program       *Program
	masked, named memo
	// narrowed is the present line with only the named fields, so that twenty rules do not each pass over all the others.
	narrowed line.Record
}

// NewRun returns a run with no hits.
func (p *Program) NewRun() *Run { return &Run{program: p, Hits: make([]int, len(p.steps))} }

// Apply runs the rules on r, in order. A mask gives r new fields, and leaves its old ones as they are.
func (run *Run) Apply(r *line.Record) Fate { return run.apply(r, false) }

// Mask is Apply with the masks alone.
func (run *Run) Mask(r *line.Record) { run.apply(r, true) }

func (run *Run) apply(r *line.Record, onlyMasks bool) (fate Fate) {
	masking := masking{run: run}
	run.narrow(r)
	for i := range run.program.steps {
		s := &run.program.steps[i]
		if onlyMasks && s.mask == nil || !run.matches(s, r) || s.mask != nil && !masking.apply(s.mask, r) {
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
	return s.match == nil || s.match.Match(r)
}

func (run *Run) narrow(r *line.Record) {
	run.narrowed = line.Record{Time: r.Time, Message: r.Message, Fields: run.narrowed.Fields[:0]}
	for _, f := range r.Fields {
		if run.named.answer(f.Name, run.program.named.DependOn) {
			run.narrowed.Fields = append(run.narrowed.Fields, f)
		}
	}
}
