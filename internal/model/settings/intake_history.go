package settings

import (
	"crypto/rand"
	"slices"

	"github.com/shardlight/shardlight/internal/model/rules"
)

const ruleHistoryKind = "rule-history"

var ruleHistory = register(Kind[RuleHistory]{Name: ruleHistoryKind, Shape: Unlisted})

// RuleHistory dates the last change of what decides a request's batches: the rules, and the dataset that its
// sender's words lead to. A request whose first try may have come before that change must look for its receipt.
type RuleHistory struct {
	// Secret goes into the IDs of lines, which would otherwise let a reader test guesses at masked text. Only a restore changes it.
	Secret string `json:"secret"`
	// Changes has the last one. Releases before 0.4.0 listed the earlier ones too.
	Changes []IntakeChange `json:"earlier"`
	// Follows is the change before the last, or zero if there was none. It is nil if the settings do not show all that the last one
	// altered, as after an upgrade or a restore.
	Follows *IntakeChange `json:"follows,omitempty"`
}

// IntakeChange is the revision of a change.
type IntakeChange struct {
	Until int64  `json:"until"`
	Era   uint64 `json:"era,omitempty"`
}

// RuleHistory returns the zero value if the cluster has had no such change.
func (s Set) RuleHistory() RuleHistory {
	history, _ := ruleHistory.Get(s, ruleHistoryKind)
	return history
}

// LastIntakeChange returns the least RulesRevision at which nodes refuse what was made before the last change, or zero if there was none.
func (s Set) LastIntakeChange() (last Revision) {
	for _, c := range s.RuleHistory().Changes {
		end := slices.MinFunc([]Revision{{c.Era, c.Until}, s.RulesRevision()}, Revision.Compare) // The change may be another cluster's.
		if end.Compare(last) > 0 {
			last = end
		}
	}
	return last
}

// IsNextIntakeChangeAfter reports whether only one change lies between an earlier set and s, and it altered nothing but settings.
func (s Set) IsNextIntakeChangeAfter(earlier Set) bool {
	follows := s.RuleHistory().Follows
	return follows != nil && Revision{follows.Era, follows.Until} == earlier.LastIntakeChange()
}

// WithIntakeChange records that requests may make other batches from now on.
func (s Set) WithIntakeChange(now int64) Set {
	return s.With(now, s.recordingOfChange(s, RuleHistory{Secret: s.RuleHistory().Secret}, now)...)
}

// historyBefore returns what must be changed along with the settings, for them to become next.
func (s Set) historyBefore(next Set, now int64) []Entry {
	if s.HasSameRules(next) && !s.movesSenders(next) {
		return nil
	}
	last := s.LastIntakeChange()
	history := RuleHistory{Secret: s.RuleHistory().Secret, Follows: &IntakeChange{last.At, last.Era}}
	return append(s.recordingOfChange(next, history, now), s.spentFormerIntake(now)...)
}

// recordingOfChange returns the entries that record a change. It states next's rules again, which raises
// their revision, by which nodes refuse the batches of a gateway that has missed the change.
func (s Set) recordingOfChange(next Set, history RuleHistory, now int64) []Entry {
	if history.Secret == "" {
		history.Secret = rand.Text()
	}
	history.Changes = []IntakeChange{{now, s.Latest().next(now).Era}}
	return []Entry{ruleHistory.Put(ruleHistoryKind, history), next.find(rulesKind, rulesKind)}
}

// HasSameRules reports whether two sets have equal rules, in the same order.
func (s Set) HasSameRules(other Set) bool {
	return slices.EqualFunc(s.Rules(), other.Rules(), rules.Rule.Equal)
}

// movesSenders reports whether a name, an alias or a role that now leads to a dataset may lead elsewhere in next.
func (s Set) movesSenders(next Set) bool {
	if !s.HasOtherDatasets() && next.HasOtherDatasets() { // Until then any name leads to the default one.
		return true
	}
	after := next.DatasetsByName()
	for name, dataset := range s.DatasetsByName() {
		if after[name] != dataset {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(Roles.Names(s), Roles.Names(next)), func(role string) bool {
		return !slices.Equal(AccessOf(s, role).Write, AccessOf(next, role).Write)
	})
}

// DatasetsByName returns the dataset that each name or alias leads to.
func (s Set) DatasetsByName() map[string]string {
	datasets := map[string]string{}
	for name, d := range s.EachDataset {
		datasets[name] = name
		for _, alias := range d.Aliases {
			datasets[alias] = name
		}
	}
	return datasets
}
