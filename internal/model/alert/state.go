// Package alert is the life of one rule's alerts, with no clock, lock or I/O.
//
// A rule runs at fixed times. Each row of a complete answer is an alert, known by its labels:
//
//	every: 30s, for: 1m    0:00      0:30      1:00     1:30      2:00     2:30
//	the answer             the row   the row   the row  partial   no row
//	the alert              pending   pending   firing   firing    resolved, and forgotten once each receiver knows
//
// A State holds all that a gateway needs to carry a rule on, including what each receiver
// has been told. Gateways copy states to each other through a Board.
package alert

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	// MaxAlerts and maxBytes bound a rule's pending and firing alerts. As many resolved ones may await a receiver.
	MaxAlerts = 1000
	maxBytes  = 512 << 10
	// maxCatchUp is how far back a rule makes up for runs that it has missed.
	maxCatchUp = 10 * time.Minute
)

// Alert is one row, from when it appears until the receivers know that it has gone. Its maps never change.
type Alert struct {
	api.Alert
	// Fingerprint is a hash of the labels.
	Fingerprint string `json:"fingerprint"`
	// Told is the last state that each receiver has acknowledged, if any.
	Told [Receivers]api.AlertState `json:"told"`
}

func newAlert(row api.Alert, at time.Time) Alert {
	row.State, row.Since = api.AlertPending, at
	return Alert{Alert: row, Fingerprint: fingerprint(row.Labels)}
}

func fingerprint(labels map[string]string) string {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		text = fmt.Appendf(text, "%s=%q", name, labels[name])
	}
	return fmt.Sprintf("%016x", xxh3.Hash(text))
}

// IsFailure reports whether the alert is the rule's own, and no row.
func (a Alert) IsFailure() bool { return a.Labels[nameLabel] == settings.FailingAlert }

func (a Alert) sizeBytes() int {
	size := len(a.Link)
	for _, texts := range []map[string]string{a.Labels, a.Values} {
		for name, text := range texts {
			size += len(name) + len(text)
		}
	}
	return size
}

// end resolves the alert. If it has never fired, State.tidy then drops it.
func (a *Alert) end(at time.Time) {
	if a.State == api.AlertResolved {
		return
	}
	a.State, a.Resolved = api.AlertResolved, at
	if at.Before(a.Fired) { // Alertmanager would refuse it.
		a.Resolved = a.Fired
	}
}

// room counts alerts against the limits.
type room struct{ alerts, bytes int }

func (r *room) take(a Alert) bool {
	r.alerts++
	r.bytes += a.sizeBytes()
	return r.alerts <= MaxAlerts && r.bytes <= maxBytes
}

// State is what is known of one rule.
type State struct {
	Rule settings.Alert `json:"rule"`
	// Removed says that the rule is no longer in the settings. Revision is that of the settings in which it last changed.
	Removed  bool              `json:"removed,omitempty"`
	Revision settings.Revision `json:"revision"`
	// Evaluated is the time of the last run that had a complete answer. Datasets and Hints are that answer's.
	Evaluated time.Time  `json:"evaluated,omitzero"`
	Datasets  []string   `json:"datasets,omitempty"`
	Hints     []api.Hint `json:"hints,omitempty"`
	// Error says why the last run failed, and NotifyErrors why the last notice to each receiver did.
	Error        string            `json:"error,omitempty"`
	NotifyErrors [Receivers]string `json:"notify_errors"`
	// Alerts of one fingerprint are oldest first, and all but the last of them are resolved.
	Alerts []Alert `json:"alerts,omitempty"`
}

// Follow takes the rule from settings of some revision, or nil if they lack it. It reports whether that changed the state.
// Alerts outlast a change of their rule, so that a new threshold does not page again.
func (s *State) Follow(rule *settings.Alert, revision settings.Revision, now time.Time) bool {
	switch {
	case revision.Compare(s.Revision) < 0, rule == nil && s.Removed, rule != nil && !s.Removed && *rule == s.Rule:
		return false
	case rule == nil:
		for i := range s.Alerts {
			s.Alerts[i].end(now)
		}
		s.tidy()
	default:
		s.Rule = *rule
	}
	s.Removed, s.Revision = rule == nil, revision
	s.Evaluated, s.Error, s.Hints = time.Time{}, "", nil
	return true
}

// LatestRun returns the last of a rule's times that is not after now. They are the same at every gateway, and differ between rules.
func LatestRun(rule settings.Alert, now time.Time) time.Time {
	phase := time.Duration(xxh3.HashString(rule.Key()) % uint64(rule.Every)).Truncate(time.Millisecond)
	return now.Add(-phase).Truncate(time.Duration(rule.Every)).Add(phase).UTC()
}

// Stride is the longest time between two runs that leaves out no line which the runs between them would have seen.
func Stride(rule settings.Alert) time.Duration {
	return time.Duration(max(rule.Over/rule.Every, 1) * rule.Every)
}

// Due returns the time of the run that is to be made now, if there is one.
func (s *State) Due(now time.Time) (at time.Time, due bool) {
	latest := LatestRun(s.Rule, now)
	behind, every := latest.Sub(s.Evaluated), time.Duration(s.Rule.Every)
	switch {
	case s.Removed:
		return at, false
	case behind > Stride(s.Rule) && behind <= maxCatchUp+every:
		return s.Evaluated.Add(Stride(s.Rule)), true
	}
	return latest, behind > 0 || s.Evaluated.Sub(now) > time.Minute // The clock that made the last run may have been wrong.
}

// Answer is a complete answer to a rule's query.
type Answer struct {
	At time.Time
	// Rows have only Labels, Values and Link. Truncated says that there are more.
	Rows      []api.Alert
	Truncated bool
	Datasets  []string
	Hints     []api.Hint
}

// Observe takes the answer of a run. It sets Error if there are more rows than it can follow.
func (s *State) Observe(answer Answer) {
	s.Evaluated, s.Datasets, s.Hints, s.Error = answer.At, answer.Datasets, answer.Hints, ""
	rows, unmatched := make([]Alert, len(answer.Rows)), map[string]*Alert{}
	for i, row := range answer.Rows {
		rows[i] = newAlert(row, answer.At)
		unmatched[rows[i].Fingerprint] = &rows[i]
	}
	var used room
	for i := range s.Alerts {
		switch a, row := &s.Alerts[i], unmatched[s.Alerts[i].Fingerprint]; {
		case a.State == api.AlertResolved || a.IsFailure():
		case row != nil:
			a.Values, a.Link = row.Values, row.Link
			delete(unmatched, a.Fingerprint)
			used.take(*a)
		case answer.Truncated && a.State == api.AlertFiring: // Its row may be among those that were left out.
			used.take(*a)
		default:
			a.end(answer.At)
		}
	}
	whole := !answer.Truncated
	for _, row := range rows {
		if unmatched[row.Fingerprint] == nil {
			continue
		}
		if !used.take(row) {
			whole = false
			break
		}
		s.Alerts = append(s.Alerts, row)
	}
	for i := range s.Alerts {
		if a := &s.Alerts[i]; a.IsFailure() && whole {
			a.end(answer.At)
		} else if a.State == api.AlertPending && answer.At.Sub(a.Since) >= time.Duration(s.Rule.For) {
			a.State, a.Fired = api.AlertFiring, answer.At
		}
	}
	if !whole {
		s.Error = fmt.Sprintf("the query gives more than %d rows, or %d KiB of them, and the rest cannot fire: narrow it, or group by less", MaxAlerts, maxBytes>>10)
	}
	s.tidy()
}

// Failing reports whether the rule's own alert is firing.
func (s *State) Failing() bool {
	return slices.ContainsFunc(s.Alerts, func(a Alert) bool { return a.IsFailure() && a.State == api.AlertFiring })
}

// Patience is how long a rule may go without a sound run before it should Fail. One busy answer pages nobody.
func (s *State) Patience() time.Duration {
	every := time.Duration(s.Rule.Every)
	return every + min(max(every, 10*time.Second), 2*time.Minute)
}

// Fail raises the rule's own alert, and reports whether that is new. The other alerts stay as they are.
func (s *State) Fail(now time.Time) bool {
	if s.Removed || s.Failing() {
		return false
	}
	if s.Error == "" {
		s.Error = "the gateway has had no time to run the rule: the cluster is busy, or rules are slow"
	}
	a := newAlert(api.Alert{
		Labels: map[string]string{nameLabel: settings.FailingAlert, roleLabel: s.Rule.Role, "rule": s.Rule.Name},
		Values: map[string]string{"error": s.Error}, Link: "?view=alerts",
	}, now)
	a.State, a.Fired = api.AlertFiring, now
	s.Alerts = append(s.Alerts, a)
	return true
}

// tidy drops the alerts that ended without firing, and the oldest resolved ones that there is no room for.
func (s *State) tidy() {
	var used room
	slices.Reverse(s.Alerts)
	s.Alerts = slices.DeleteFunc(s.Alerts, func(a Alert) bool { return a.State == api.AlertResolved && (a.Fired.IsZero() || !used.take(a)) })
	slices.Reverse(s.Alerts)
}

// Merge joins two states of a rule that two gateways have both run. The one with the later answer says which rows there are.
// Whatever the other has fired is kept, as resolved if its row has gone. So a receiver may be told twice, and is never left untold.
func Merge(own, other State) State {
	later, earlier := own, other
	if order := other.Revision.Compare(own.Revision); own.Rule == other.Rule && own.Removed == other.Removed {
		if other.Evaluated.After(own.Evaluated) {
			later, earlier = other, own
		}
	} else if order > 0 {
		later, earlier = other, own
	}
	later.Alerts = slices.Clone(later.Alerts)
	places := map[string][]int{}
	for i, a := range later.Alerts {
		places[a.Fingerprint] = append(places[a.Fingerprint], i)
	}
	var ended []Alert
	for _, a := range earlier.Alerts {
		known := a.State == api.AlertPending
		for _, i := range places[a.Fingerprint] {
			b := &later.Alerts[i]
			if a.State == api.AlertFiring && b.State == api.AlertPending {
				*b = a
			}
			known = known || b.Fired.Equal(a.Fired) || a.State == api.AlertFiring && b.State == api.AlertFiring
		}
		if !known {
			a.end(later.Evaluated)
			ended = append(ended, a)
		}
	}
	later.Alerts = append(ended, later.Alerts...)
	later.tidy()
	return later
}
