package settings

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/rules"
)

// A backup carries the settings that no file can state. TestEveryUnlistedKindHasItsPlaceInABackup says where a new kind must go.

// ForBackup returns the sign-outs, the past removals, and what roles have made for themselves, with tombstones. The datasets and roles are only for WithNamesOf.
func (s Set) ForBackup() Set {
	return Of(slices.Concat(s.ofKind(SignOuts.Name), s.ofKind(teamAlerts.Name), s.ofKind(searches.Name), s.ofKind(datasetsKind), s.ofKind(Roles.Name),
		s.ofKind(Preludes.Name), s.ofKind(PastRemovals.Name))...)
}

// ForRetries returns the settings from which the IDs of lines follow. They are secret.
func (s Set) ForRetries() Set {
	return Of(slices.Concat(s.ofKind(rulesKind), s.ofKind(ruleHistoryKind))...)
}

// WithSignOutsOf returns the set with each sign-out of a backup that it lacks.
func (s Set) WithSignOutsOf(backup Set, now int64) Set {
	var change []Entry
	for _, name := range SignOuts.Names(backup) {
		own, _ := SignOuts.Get(s, name)
		if at, _ := SignOuts.Get(backup, name); at.After(own) && !isSpent(at, time.Unix(0, now)) {
			change = append(change, SignOuts.Put(name, at))
		}
	}
	return s.With(now, change...)
}

// WithRolesWorkOf returns the set with a backup's alert rules and saved searches, but for those that it has
// or has removed. It says which it has had to leave out, as for want of their role.
func (s Set) WithRolesWorkOf(backup Set, now int64) (_ Set, leftOut []string, _ error) {
	var change []Entry
	for _, e := range slices.Concat(backup.ofKind(teamAlerts.Name), backup.ofKind(searches.Name)) {
		if e.removed() || s.find(e.Kind, e.Name).Revision != (Revision{}) {
			continue
		}
		var what string
		var err error
		switch value := e.decoded.(type) {
		case api.SavedSearch:
			what, err = "saved search", checkSearch(s, value)
		case Alert:
			if s.AlertInFile(value) {
				continue
			}
			what, err = "alert", s.CheckAlert(value)
		}
		if err != nil {
			leftOut = append(leftOut, fmt.Sprintf("the %s %s is not restored: %v", what, e.Name, err))
		} else {
			change = append(change, e)
		}
	}
	next := s.With(now, change...)
	return next, leftOut, checkSizes(s, next)
}

// WithRetriesOf returns the set of a cluster that takes over a backup's lines, and holds no others, so that
// it knows their requests when they are sent again. backup is from ForRetries. The set keeps its own rules.
func (s Set) WithRetriesOf(backup Set, now int64) Set {
	if secret := backup.RuleHistory().Secret; secret == "" || secret == s.RuleHistory().Secret {
		return s
	}
	// Another cluster's eras mean nothing here, so its changes get the revisions that they would if they were made now, with their old dates.
	history, revision := backup.historyWith(backup.rulesBefore(s), now), s.Latest()
	for i, e := range slices.Backward(history.Earlier) {
		revision = revision.next(e.Until)
		history.Earlier[i].Era = revision.Era
	}
	return s.at(revision, []Entry{ruleHistory.Put(ruleHistoryKind, history), ruleList.Put(rulesKind, append([]rules.Rule{}, s.Rules()...))})
}

// WithNamesOf records, once, where names and roles led when a backup was taken. backup is from ForBackup, and retries from ForRetries.
func (s Set) WithNamesOf(backup, retries Set, now int64) Set {
	e := EarlierRules{SameRules: true}
	backup.noteNamesBefore(s, &e)
	isEqual := func(other EarlierRules) bool {
		return other.OneDataset == e.OneDataset && maps.Equal(other.Names, e.Names) && maps.EqualFunc(other.Writes, e.Writes, slices.Equal)
	}
	if e.isNoChange() || slices.ContainsFunc(s.RuleHistory().since(retries.RuleHistory()), isEqual) {
		return s
	}
	return s.withRecorded(e, now)
}

// since returns the changes that came after all that it shares with a backup's history. A restore keeps their dates.
func (h RuleHistory) since(backup RuleHistory) []EarlierRules {
	for i, e := range h.Earlier {
		if slices.ContainsFunc(backup.Earlier, func(old EarlierRules) bool { return old.Until == e.Until }) {
			return h.Earlier[:i]
		}
	}
	return h.Earlier
}
