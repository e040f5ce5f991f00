package settings

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/rules"
)

const rulesKind = "rules"

var ruleList = register(Kind[[]rules.Rule]{Name: rulesKind, Shape: Whole, Check: checkRules})

func checkRules(all Set, _ string, list []rules.Rule) error {
	for i, rule := range list {
		if _, ok := Datasets.Get(all, rule.Dataset); !ok && rule.Dataset != "" {
			return &rules.Error{Index: i, Err: fmt.Errorf("it names the unknown dataset %q", rule.Dataset)}
		}
	}
	_, err := rules.Compile(list)
	return err
}

// Rules returns those that apply to lines as they are taken in.
func (s Set) Rules() []rules.Rule {
	list, _ := ruleList.Get(s, rulesKind)
	return list
}

// SamplesOrRemoves reports whether any rule does.
func (s Set) SamplesOrRemoves() bool {
	return slices.ContainsFunc(s.Rules(), func(r rules.Rule) bool { return r.Sample != nil || r.Remove != nil })
}

// RulesRevision rises each time that the rules are stated, and with each change in the RuleHistory.
func (s Set) RulesRevision() Revision { return s.find(rulesKind, rulesKind).Revision }

// Rules returns those that the file states, if it has that section.
func (f *File) Rules() (list []rules.Rule, stated bool) {
	return ruleList.Get(Of(f.entries...), rulesKind)
}

// CheckNewRules is rules.CheckNew for the file's, with an error that names its line.
func (f *File) CheckNewRules(stored Set) error {
	list, _ := f.Rules()
	if err := rules.CheckNew(stored.Rules(), list); err != nil {
		return errorAt(f.lineOfRule(err, 1), "%v", err)
	}
	return nil
}

// lineOfRule returns the line of the rule that an error is about, if it is about one.
func (f *File) lineOfRule(err error, otherwise int) int {
	if bad, ok := errors.AsType[*rules.Error](err); ok && bad.Index < len(f.ruleLines) {
		return cmp.Or(f.ruleLines[bad.Index], otherwise)
	}
	return otherwise
}
