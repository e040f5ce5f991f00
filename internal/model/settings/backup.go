package settings

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
)

// A backup carries the settings that no file can state. TestEveryUnlistedKindHasItsPlaceInABackup says where a new kind must go.

// ForBackup returns the sign-outs, the past removals, and what roles have made for themselves, with tombstones. The datasets and roles are not restored.
func (s Set) ForBackup() Set {
	return Of(slices.Concat(s.ofKind(SignOuts.Name), s.ofKind(teamAlerts.Name), s.ofKind(searches.Name), s.ofKind(datasetsKind), s.ofKind(Roles.Name),
		s.ofKind(Preludes.Name), s.ofKind(PastRemovals.Name))...)
}

// ForRetries returns the settings from which the IDs of lines follow. They are secret.
func (s Set) ForRetries() Set {
	return Of(slices.Concat(s.ofKind(rulesKind), s.ofKind(ruleHistoryKind), s.ofKind(formerKind))...)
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
	secret := backup.RuleHistory().Secret
	if secret == "" || secret == s.RuleHistory().Secret { // Either this cluster has had a change, or neither has.
		return s
	}
	return s.With(now, s.recordingOfChange(s, RuleHistory{Secret: secret}, now)...)
}
