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
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

const (
	// MaxAlerts and maxBytes bound a rule's pending and firing alerts. As many resolved ones may await a receiver.
	MaxAlerts = 1000
	maxBytes  = 512 << 10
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
func (a Alert) IsFailure() bool { return a.Labels[settings.NameLabel] == settings.FailingAlert }

func (a Alert) sizeBytes() int {
	link, _, _ := strings.Cut(a.Link, groupParameter) // The rest repeats a part of it, and must keep no alert from firing.
	size := len(link)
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
	// Evaluated is the time of the last run that had a complete answer. Datasets, Clusters and Hints are that answer's.
	Evaluated time.Time  `json:"evaluated,omitzero"`
	Datasets  []string   `json:"datasets,omitempty"`
	Clusters  []string   `json:"clusters,omitempty"`
	Hints     []api.Hint `json:"hints,omitempty"`
	// Began is the first such time. No run is owed up to Passed. Edited is the time of one more run, for the rule's last change.
	Began  time.Time `json:"began,omitzero"`
	Passed time.Time `json:"passed,omitzero"`
	Edited time.Time `json:"edited,omitzero"`
	// Skipped encloses the runs that were given up when the rule last failed.
	Skipped Span `json:"skipped,omitzero"`
	// Addresses are hashes of the URLs that each Alert.Told is about.
	Addresses [Receivers]uint64 `json:"addresses"`
	Stamps    Stamps            `json:"stamps,omitempty"`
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
	case revision.Compare(s.Revision) < 0, rule == nil && s.Removed:
		return false
	case rule == nil:
		for i := range s.Alerts {
			s.Alerts[i].end(now)
		}
		s.tidy()
		s.Evaluated, s.Passed, s.Edited, s.Skipped = time.Time{}, time.Time{}, time.Time{}, Span{}
	case s.Position().IsZero():
		s.Rule, s.Passed = *rule, LatestRun(*rule, now).Add(-1)
	case *rule == s.Rule:
		return false
	default:
		s.relabel(*rule, now)
		s.reschedule(*rule, now)
	}
	s.Removed, s.Revision = rule == nil, revision
	s.Error, s.Hints = "", nil
	return true
}

// Answer is a complete answer to a rule's query.
type Answer struct {
	At time.Time
	// Rows have only Labels, Values and Link. Truncated says that there are more.
	Rows      []api.Alert
	Truncated bool
	Datasets  []string
	Clusters  []string
	Hints     []api.Hint
}

// Observe takes the answer of a run. It sets Error if there are more rows than it can follow.
func (s *State) Observe(answer Answer) {
	if s.Evaluated.IsZero() {
		s.Began = answer.At
	}
	s.Evaluated, s.Datasets, s.Clusters, s.Hints, s.Error = answer.At, answer.Datasets, answer.Clusters, answer.Hints, ""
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
		if a := &s.Alerts[i]; a.State == api.AlertPending && answer.At.Sub(a.Since) >= time.Duration(s.Rule.For) {
			a.State, a.Fired = api.AlertFiring, answer.At
		}
	}
	if !whole {
		s.Error = fmt.Sprintf("the query gives more than %d rows, or %d KiB of them, and the rest cannot fire: narrow it, or group by less", MaxAlerts, maxBytes>>10)
	}
	s.tidy()
}

// Failing reports whether the rule's own alert is firing.
func (s *State) Failing() bool { return s.failure() != nil }

func (s *State) failure() *Alert {
	i := slices.IndexFunc(s.Alerts, func(a Alert) bool { return a.IsFailure() && a.State == api.AlertFiring })
	if i < 0 {
		return nil
	}
	return &s.Alerts[i]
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
	labels := s.Rule.Labels.Map() // So it reaches whoever the rule's alerts would.
	labels[settings.NameLabel], labels[settings.RoleLabel], labels[settings.RuleLabel] = settings.FailingAlert, s.Rule.Role, s.Rule.Name
	a := newAlert(api.Alert{Labels: labels, Values: map[string]string{"error": s.Error}, Link: "?view=alerts"}, now)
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
