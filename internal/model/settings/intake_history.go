package settings

import (
	"crypto/rand"
	"reflect"
	"slices"

	"github.com/shardlight/shardlight/internal/model/rules"
)

const ruleHistoryKind = "rule-history"

// A retry can cross maxIntakeChanges changes, of which maxEarlierRules may be of the rules.
const maxIntakeChanges, maxEarlierRules = 64, 8

var ruleHistory = register(Kind[RuleHistory]{Name: ruleHistoryKind, Shape: Unlisted})

// RuleHistory lets a gateway tell what an earlier try of a request may have stored. It has each
// change of what decides a request's batches: the rules, and the dataset that its sender's words lead to.
type RuleHistory struct {
	// Secret goes into the IDs of lines, which would otherwise let a reader test guesses at masked text. It never changes.
	Secret string `json:"secret"`
	// Earlier is newest first.
	Earlier []EarlierRules `json:"earlier"`
}

// EarlierRules is how things stood until a change. The first list of a cluster is empty.
type EarlierRules struct {
	Rules []rules.Rule `json:"rules"`
	// SameRules says that the change left the rules alone. Rules is then empty.
	SameRules bool `json:"same_rules,omitempty"`
	// Until and Era are the change's revision.
	Until int64  `json:"until"`
	Era   uint64 `json:"era,omitempty"`
	// Names has the dataset of each name or alias that the change moved or removed.
	Names map[string]string `json:"names,omitempty"`
	// OneDataset says that the change added the first besides the default one.
	OneDataset bool `json:"one_dataset,omitempty"`
	// Writes has what each role could write, if the change altered that.
	Writes map[string][]string `json:"writes,omitempty"`
	// SharedKeys says that a request's IDs did not yet depend on its tenant or its sender.
	SharedKeys bool `json:"shared_keys,omitempty"`
	// SharedNames says that its batches did not yet record the alias or the roles that led to its dataset.
	SharedNames bool `json:"shared_names,omitempty"`
}

// RuleHistory returns the zero value if the cluster has had no such change.
func (s Set) RuleHistory() RuleHistory {
	history, _ := ruleHistory.Get(s, ruleHistoryKind)
	return history
}

// EndOf returns the least RulesRevision at which nodes refuse what was made by an entry of the history.
func (s Set) EndOf(e EarlierRules) Revision {
	return slices.MinFunc([]Revision{{e.Era, e.Until}, s.RulesRevision()}, Revision.Compare) // The entry may be another cluster's.
}

// LastIntakeChange returns the latest EndOf, or zero if the history is empty.
func (s Set) LastIntakeChange() (last Revision) {
	for _, e := range s.RuleHistory().Earlier {
		if end := s.EndOf(e); end.Compare(last) > 0 {
			last = end
		}
	}
	return last
}

// WithSeparateKeys records that requests' IDs depend on their tenants and senders from now on.
func (s Set) WithSeparateKeys(now int64) Set {
	return s.withRecorded(EarlierRules{SameRules: true, SharedKeys: true}, now)
}

// WithSeparateNames records that batches show their aliases and roles from now on.
func (s Set) WithSeparateNames(now int64) Set {
	return s.withRecorded(EarlierRules{SameRules: true, SharedNames: true}, now)
}

// SeparateNamesSince returns the revision of the latest WithSeparateNames, or zero if the history has none.
func (s Set) SeparateNamesSince() Revision {
	for _, e := range s.RuleHistory().Earlier {
		if e.SharedNames {
			return s.EndOf(e)
		}
	}
	return Revision{}
}

func (s Set) withRecorded(e EarlierRules, now int64) Set {
	return s.With(now, s.recording(e, now), s.find(rulesKind, rulesKind))
}

// historyBefore returns what must be changed along with the settings, for them to become next.
func (s Set) historyBefore(next Set, now int64) []Entry {
	e := s.rulesBefore(next)
	s.noteNamesBefore(next, &e)
	if e.isNoChange() {
		return nil
	}
	// Stating the rules again raises their revision, by which nodes refuse the batches of a gateway that has missed the change.
	return []Entry{s.recording(e, now), next.find(rulesKind, rulesKind)}
}

func (e *EarlierRules) isNoChange() bool {
	return e.SameRules && !e.OneDataset && len(e.Names)+len(e.Writes) == 0
}

func (s Set) noteNamesBefore(next Set, e *EarlierRules) {
	e.Names, e.Writes, e.OneDataset = map[string]string{}, map[string][]string{}, !s.HasOtherDatasets() && next.HasOtherDatasets()
	after := next.DatasetsByName()
	for name, dataset := range s.DatasetsByName() {
		if after[name] != dataset {
			e.Names[name] = dataset
		}
	}
	for _, name := range slices.Concat(Roles.Names(s), Roles.Names(next)) {
		if before := AccessOf(s, name).Write; !slices.Equal(before, AccessOf(next, name).Write) {
			e.Writes[name] = before
		}
	}
}

func (s Set) rulesBefore(next Set) EarlierRules {
	if slices.EqualFunc(s.Rules(), next.Rules(), func(a, b rules.Rule) bool { return reflect.DeepEqual(a, b) }) {
		return EarlierRules{SameRules: true}
	}
	return EarlierRules{Rules: s.Rules()}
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

// recording returns the history with one more change.
func (s Set) recording(e EarlierRules, now int64) Entry {
	return ruleHistory.Put(ruleHistoryKind, s.historyWith(e, now))
}

func (s Set) historyWith(e EarlierRules, now int64) RuleHistory {
	history := s.RuleHistory()
	if history.Secret == "" {
		history.Secret = rand.Text()
	}
	e.Until, e.Era = now, s.Latest().next(now).Era
	history.Earlier = append([]EarlierRules{e}, history.Earlier...)
	lists := 0
	for i, each := range history.Earlier {
		if !each.SameRules {
			lists++
		}
		if i == maxIntakeChanges || lists > maxEarlierRules {
			history.Earlier = history.Earlier[:i]
			break
		}
	}
	return history
}
