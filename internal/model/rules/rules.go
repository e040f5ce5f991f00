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
	// named are the fields that the steps' matches name.
	named query.Fields
}

type step struct {
	Rule
	match *query.Plan // nil for every line
	// searchMatch is nil unless the step drops, and a search reads match otherwise. A line is dropped only if it meets both.
	searchMatch *query.Plan
	mask        *mask
	// named are the fields that match names, and narrow says that it reads no others.
	named  query.Fields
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
		p.named.Names = append(p.named.Names, s.named.Names...)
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
		widest := cmp.Or(s.searchMatch, s.match)
		read := widest.Needs(widest.Filter.Fields())
		s.named.Names, s.narrow = read.Names, len(s.match.Stages) == 0 && !read.All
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
	return q.RefuseForRule()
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
