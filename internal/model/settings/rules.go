package settings

import (
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"

	"github.com/shardlight/shardlight/internal/model/rules"
)

const rulesKind, ruleHistoryKind = "rules", "rule-history"

// maxEarlierRules is how many changes of the rules a retry can cross.
const maxEarlierRules = 8

var (
	ruleList    = register(Kind[[]rules.Rule]{Name: rulesKind, Shape: Whole, Check: checkRules})
	ruleHistory = register(Kind[RuleHistory]{Name: ruleHistoryKind, Shape: Unlisted})
)

// RuleHistory lets a gateway tell what an earlier try of a request may have stored. It is written with the rules.
type RuleHistory struct {
	// Secret goes into the IDs of lines, which would otherwise let a reader test guesses at masked text. It never changes.
	Secret string `json:"secret"`
	// Earlier is newest first.
	Earlier []EarlierRules `json:"earlier"`
}

// EarlierRules were in force until a time, in Unix nanoseconds. The first list of a cluster is empty.
type EarlierRules struct {
	Rules []rules.Rule `json:"rules"`
	Until int64        `json:"until"`
}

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

// RuleHistory returns the zero value if the cluster has never had rules.
func (s Set) RuleHistory() RuleHistory {
	history, _ := ruleHistory.Get(s, ruleHistoryKind)
	return history
}

// RulesRevision rises each time that the rules are stated.
func (s Set) RulesRevision() Revision { return s.find(rulesKind, rulesKind).Revision }

// Rules returns those that the file states, if it has that section.
func (f *File) Rules() (list []rules.Rule, stated bool) {
	return ruleList.Get(Of(f.entries...), rulesKind)
}

// historyBefore returns the history that goes with a new list of rules.
func (s Set) historyBefore(next []rules.Rule, now int64) Entry {
	history := s.RuleHistory()
	if history.Secret == "" {
		history.Secret = rand.Text()
	}
	if !slices.EqualFunc(s.Rules(), next, func(a, b rules.Rule) bool { return reflect.DeepEqual(a, b) }) {
		kept := history.Earlier[:min(len(history.Earlier), maxEarlierRules-1)]
		history.Earlier = append([]EarlierRules{{s.Rules(), now}}, kept...)
	}
	return ruleHistory.Put(ruleHistoryKind, history)
}
