// Package rules routes, masks and drops lines before they are saved. docs/rules.md is its manual.
package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// anyMask are expressions that between them find every match of a mask.
	anyMask []*query.Node
	// named are the fields that the narrow steps read.
	named query.Fields
	// former says that the program is as Former gives it.
	former bool
}

type step struct {
	Rule
	match *query.Plan // nil for every line
	// formerMatch is nil unless the former reading of match is another.
	formerMatch *query.Plan
	// searchMatch is nil unless the step drops, and a search reads match otherwise. A line is dropped only if it meets both.
	searchMatch *query.Plan
	mask        *mask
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
			p.named.Names = append(p.named.Names, cmp.Or(s.searchMatch, s.match).Filter.Fields().Names...)
		}
		p.steps = append(p.steps, s)
		if s.mask != nil {
			masks = append(masks, rule.Mask)
		}
	}
	anyMask, err := anyOf(masks)
	if anyMask != nil {
		p.anyMask = []*query.Node{anyMask}
	}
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
		if err := s.parseMatch(); err != nil {
			return s, fmt.Errorf("match: %w", err)
		}
		s.narrow = len(s.match.Stages) == 0 && !s.match.Filter.Fields().All
	}
	if rule.Mask != "" {
		s.mask, err = newMask(rule, budget)
	}
	return s, err
}

func (s *step) parseMatch() error {
	q, err := syntax.Parse(s.Match)
	if err != nil {
		return err
	}
	s.match = q.ToRunAsRule()
	if searched := q.ToRun(); s.Drop && searched.String() != s.match.String() {
		s.searchMatch = searched
	}
	if s.match.String() != q.String() {
		s.formerMatch = q.Plan
	}
	return q.RefuseForRule()
}

// Former returns the program as members before cluster version 4 run it, which decides the IDs of what they store.
// They take a level only as it is typed, and judge each part of a long line alone.
func (p *Program) Former() *Program {
	former := p.Unsparing()
	former.former = true
	for i, s := range p.steps {
		former.steps[i].match = cmp.Or(s.formerMatch, s.match)
	}
	return former
}

// Unsparing returns the program as members of cluster version 4 run it. They may drop a line that a search for the rule's match does not find.
func (p *Program) Unsparing() *Program {
	unsparing := *p
	unsparing.steps = slices.Clone(p.steps)
	for i := range unsparing.steps {
		unsparing.steps[i].searchMatch = nil
	}
	return &unsparing
}

// Spares reports whether Unsparing may judge a line otherwise.
func (p *Program) Spares() bool {
	return slices.ContainsFunc(p.steps, func(s step) bool { return s.searchMatch != nil })
}

// WasReadOtherwise reports whether Former may judge a line otherwise, though that is not long.
func (p *Program) WasReadOtherwise() bool {
	return slices.ContainsFunc(p.steps, func(s step) bool { return s.formerMatch != nil || s.match != nil && len(s.match.Stages) > 0 })
}

// Masks returns a program of the masks of some others, in order, less those that an earlier one has. Any may be nil.
func Masks(programs ...*Program) *Program {
	all := new(Program)
	for _, p := range programs {
		if p == nil {
			continue
		}
		earlier := all.steps
		for _, s := range p.steps {
			if s.mask != nil && !slices.ContainsFunc(earlier, func(e step) bool { return e.Match == s.Match && e.Mask == s.Mask }) {
				all.steps = append(all.steps, s)
			}
		}
		all.anyMask, all.named.Names = append(all.anyMask, p.anyMask...), append(all.named.Names, p.named.Names...)
	}
	return all
}
