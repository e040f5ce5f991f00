package settings

import (
	"fmt"

	"github.com/shardlight/shardlight/internal/model/rules"
)

const rulesKind = "rules"

var ruleList = register(Kind[[]rules.Rule]{Name: rulesKind, Shape: Whole, Check: checkRules})

func checkRules(all Set, _ string, list []rules.Rule) error {
	for i, rule := range list {
		if _, ok := Datasets.Get(all, rule.Dataset); !ok && rule.Dataset != "" {
			return fmt.Errorf("rule %d names the unknown dataset %q", i+1, rule.Dataset)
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

// RulesRevision rises each time that the rules are stated, and with each change in the RuleHistory.
func (s Set) RulesRevision() Revision { return s.find(rulesKind, rulesKind).Revision }

// Rules returns those that the file states, if it has that section.
func (f *File) Rules() (list []rules.Rule, stated bool) {
	return ruleList.Get(Of(f.entries...), rulesKind)
}
