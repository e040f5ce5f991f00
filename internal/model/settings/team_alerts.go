package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// One role's own rules can take only a part of what the cluster allows.
const maxRoleAlerts, maxRoleAlertRuns = 100, 250

// teamAlerts are the rules that roles have made for themselves, by Alert.Key. The settings
// file neither lists nor replaces them, so an operator's older copy of it cannot delete a team's work.
var teamAlerts = register(Kind[Alert]{Name: "team-alerts", Shape: Unlisted, Max: maxAlerts, Check: checkTeamAlert})

// checkTeamAlert lets an operator take a remote from a role whose rule names it. The rule then fails, and says why.
func checkTeamAlert(all Set, name string, a Alert) error {
	a.Cluster = ""
	return checkAlertEntry(all, name, a)
}

// The errors of ChangeAlert that are no mistake in the rule itself.
var (
	ErrAlertInFile = errors.New("that alert is in the settings file, so only `shardlight admin apply` can change it")
	ErrAlertExists = errors.New("the role has another alert of that name; choose a new name, or edit that one")
	ErrAlertEdited = errors.New("nothing was changed: somebody has changed or removed that rule meanwhile")
	ErrNoAlert     = errors.New("the role has no alert of that name")
)

// AlertAction is what a role does to a rule of its own.
type AlertAction string

// AddAlert refuses to overwrite a different rule, which ReplaceAlert does.
const (
	AddAlert     AlertAction = "add"
	ReplaceAlert AlertAction = "replace"
	RemoveAlert  AlertAction = "remove"
)

// AlertChange is a role's request. A gateway has checked that it comes from that role.
type AlertChange struct {
	Action AlertAction `json:"action"`
	Rule   Alert       `json:"rule"`
	// Version, unless it is empty, is that of the rule which the author saw, and means to replace or remove.
	Version string `json:"version,omitempty"`
}

// Version tells a rule's content from any other.
func (a Alert) Version() string {
	a = a.WithDefaults()
	content := fmt.Sprintf("%q %q %d %d %d %s %s", a.Key(), a.Query, a.Over, a.Every, a.For, a.Labels, a.Annotations)
	if a.Cluster != "" {
		content += fmt.Sprintf(" in %q", a.Cluster)
	}
	return fmt.Sprintf("%016x", xxh3.HashString(strings.TrimSpace(content)))
}

// ChangeAlert is Set.Change for a role's own rule. whole says that s is known to lack no entry, so that tombstones can be dropped.
func (s Set) ChangeAlert(now int64, c AlertChange, whole bool) (Set, error) {
	rule := c.Rule.WithDefaults()
	entry := teamAlerts.Put(rule.Key(), rule)
	switch old, exists := teamAlerts.Get(s, rule.Key()); {
	case s.AlertInFile(rule):
		return s, ErrAlertInFile
	case c.Action == AddAlert && rule.Name != strings.Join(strings.Fields(rule.Name), " "):
		return s, errors.New("an alert's name has no space at either end, and no two in a row")
	case c.Version != "" && !exists && c.Action != RemoveAlert:
		return s, ErrAlertEdited
	case c.Version != "" && exists && old.Version() != c.Version && old != rule: // A repeat finds its own change.
		return s, fmt.Errorf("%w. It is now %s", ErrAlertEdited, oneLine(old))
	case c.Action == AddAlert && exists && old != rule:
		return s, ErrAlertExists
	case c.Action == RemoveAlert && s.find(teamAlerts.Name, rule.Key()).Revision == Revision{}:
		return s, ErrNoAlert
	case c.Action == RemoveAlert:
		return s.With(now, s.teamAlertRemoval(rule.Key(), whole)...), nil
	}
	next, err := s.Change(now, entry)
	if err != nil {
		return s, err
	}
	own := func(s Set) []Alert {
		return slices.DeleteFunc(teamAlerts.values(s), func(a Alert) bool { return a.Role != rule.Role })
	}
	return next, checkAlertLoad("one role", own(s), own(next), maxRoleAlerts, maxRoleAlertRuns)
}

// teamAlertRemoval returns a tombstone. Once there are many, which would stay for good, it clears the kind and puts the other rules back.
func (s Set) teamAlertRemoval(key string, whole bool) []Entry {
	const manyTombstones = 500
	change, rules := []Entry{teamAlerts.Remove(key)}, teamAlerts.values(s)
	if !whole || len(s.ofKind(teamAlerts.Name))-len(rules) < manyTombstones {
		return change
	}
	for _, a := range rules {
		if a.Key() != key {
			change = append(change, teamAlerts.Put(a.Key(), a))
		}
	}
	return append(change, teamAlerts.Remove(""))
}

// displacedAlerts returns tombstones for the teams' rules whose role has gone, or which the file now states.
func (s Set) displacedAlerts() (change []Entry) {
	for _, a := range teamAlerts.values(s) {
		if _, defined := Roles.Get(s, a.Role); !defined && !IsBuiltinRole(a.Role) || s.AlertInFile(a) {
			change = append(change, teamAlerts.Remove(a.Key()))
		}
	}
	return change
}

// TeamAlertNotes says, in words, what applying the file does to the rules that teams have made.
func (f *File) TeamAlertNotes(before, after Set) (notes []string) {
	for _, a := range teamAlerts.values(before) {
		var fate string
		switch _, kept := teamAlerts.Get(after, a.Key()); {
		case !kept && after.AlertInFile(a):
			fate = "is replaced by the file's, and its role can no longer change it"
		case !kept:
			fate = "is removed with its role: " + oneLine(a)
		case slices.Contains(f.sections, kindNamed(fileAlerts.Name)):
			fate = "stays as it is"
		default:
			continue
		}
		notes = append(notes, fmt.Sprintf("The alert %s, made in the page, %s", a.Key(), fate))
	}
	return notes
}
