// Package rules routes, masks, samples and drops lines, and removes fields, before they are saved. docs/rules.md is its manual.
package rules

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Every line meets every rule, and the settings keep several versions of the list.
const maxRules, maxTextBytes = 256, 16 << 10

// Rule is one step, as an operator writes it. It has one of Drop, Sample, Mask, Remove and Dataset.
type Rule struct {
	// Match is a query. A mask or a removal with none takes every line.
	Match string `json:"match,omitempty" yaml:"match,omitempty"`
	Drop  bool   `json:"drop,omitempty" yaml:"drop,omitempty"`
	// Mask is an expression, each of whose matches is replaced by With.
	Mask    string  `json:"mask,omitempty" yaml:"mask,omitempty"`
	With    *string `json:"with,omitempty" yaml:"with,omitempty"`
	Dataset string  `json:"dataset,omitempty" yaml:"dataset,omitempty"`
	// Sample is the share of lines to keep. Those with one value of the field By are kept or dropped together.
	Sample *float64 `json:"sample,omitempty" yaml:"sample,omitempty"`
	By     *string  `json:"by,omitempty" yaml:"by,omitempty"`
	// Remove names fields.
	Remove []string `json:"remove,omitzero" yaml:"remove,omitempty,flow"`
}

// Equal reports whether two rules say the same.
func (rule Rule) Equal(other Rule) bool { return reflect.DeepEqual(rule, other) }

// Drops reports whether the rule drops any lines.
func (rule Rule) Drops() bool { return rule.Drop || rule.Sample != nil }

// hides reports whether the rule keeps some of a line's text from being saved.
func (rule Rule) hides() bool { return rule.Mask != "" || rule.Remove != nil }

// Error is a fault of one rule.
type Error struct {
	Index int
	Err   error
}

func (e *Error) Error() string { return fmt.Sprintf("rule %d: %v", e.Index+1, e.Err) }
func (e *Error) Unwrap() error { return e.Err }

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
		textBytes += len(rule.Match) + len(rule.Mask) + len(strings.Join(rule.Remove, ","))
		if textBytes > maxTextBytes {
			return nil, &Error{i, fmt.Errorf("the rules' queries, expressions and names can have %d KiB in all", maxTextBytes>>10)}
		}
		s, err := compile(rule, &budget)
		if err != nil {
			return nil, &Error{i, err}
		}
		p.named.Names = append(p.named.Names, s.named.Names...)
		if rule.By != nil {
			p.named.Names = append(p.named.Names, *rule.By)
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
	for _, has := range []bool{rule.Drop, rule.Sample != nil, rule.Mask != "", rule.Remove != nil, rule.Dataset != ""} {
		if has {
			actions++
		}
	}
	switch {
	case actions != 1:
		return s, errors.New("it needs exactly one of drop: true, sample, mask, remove and dataset")
	case rule.With != nil && rule.Mask == "":
		return s, errors.New("only a mask takes with")
	case rule.By != nil && rule.Sample == nil:
		return s, errors.New("only a sample takes by")
	case strings.TrimSpace(rule.Match) == "" && !rule.hides():
		return s, errors.New(`it needs a match; for every line, write match: "*"`)
	case rule.Sample != nil:
		err = rule.checkSample()
	case rule.Remove != nil:
		err = removal(rule.Remove).check()
	}
	if err != nil {
		return s, err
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
	if searched := q.ToRun(); s.Drops() && searched.String() != s.match.String() {
		s.searchMatch = searched
	}
	return q.RefuseForRule()
}

// Masks returns a program of the masks and removals of some others, in order, less those that an earlier one has. Any may be nil.
func Masks(programs ...*Program) *Program {
	all := new(Program)
	for _, p := range programs {
		if p == nil {
			continue
		}
		earlier := all.steps
		for _, s := range p.steps {
			isSame := func(e step) bool { return e.Match == s.Match && e.Mask == s.Mask && slices.Equal(e.Remove, s.Remove) }
			if s.hides() && !slices.ContainsFunc(earlier, isSame) {
				all.steps = append(all.steps, s)
			}
		}
		all.anyMask, all.named.Names = append(all.anyMask, p.anyMask...), append(all.named.Names, p.named.Names...)
	}
	return all
}
