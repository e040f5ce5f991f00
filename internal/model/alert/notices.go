package alert

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Receiver is a place that notices go to.
type Receiver int

// The receivers, and their number. Those after Webhook are the other members of the Alertmanager cluster.
const (
	Alertmanager Receiver = iota
	Webhook
	Receivers Receiver = 1 + settings.MaxAlertmanagers
)

func (r Receiver) String() string {
	return [Receivers]string{"alertmanager", "webhook", "alertmanager2", "alertmanager3"}[r]
}

// URL is empty if the settings have no such receiver.
func (r Receiver) URL(n settings.Notify) string {
	if r == Webhook {
		return n.Webhook
	}
	return n.Alertmanager.At(max(int(r)-1, 0))
}

// Owed returns what a receiver is to be told next. With repeat, that includes the firing alerts which it knows of.
// A receiver that has been away hears each group's history in order: that it fired, then that it was resolved, and so on.
func (s *State) Owed(to Receiver, repeat bool) (owed []Alert) {
	var taken map[string]bool
	for _, a := range s.Alerts {
		if a.State == api.AlertPending || taken[a.Fingerprint] || a.Told[to] == a.State && (!repeat || a.State == api.AlertResolved) {
			continue
		}
		if a.Told[to] == "" {
			a.State, a.Resolved = api.AlertFiring, time.Time{}
		}
		if taken == nil {
			taken = map[string]bool{}
		}
		taken[a.Fingerprint] = true
		owed = append(owed, a)
	}
	return owed
}

// doubt has a receiver told again, if it has been told.
func (a *Alert) doubt(by Receiver) {
	switch {
	case a.State == api.AlertFiring:
		a.Told[by] = ""
	case a.Told[by] == api.AlertResolved:
		a.Told[by] = api.AlertFiring
	}
}

// IsAddressed reports whether what a receiver has been told is about this URL.
func (s *State) IsAddressed(to Receiver, url string) bool {
	return s.Addresses[to] == xxh3.HashString(url)
}

// Address has each new URL told of the firing alerts, and reports whether there is one.
func (s *State) Address(n settings.Notify) (changed bool) {
	for to := range Receivers {
		if s.IsAddressed(to, to.URL(n)) {
			continue
		}
		s.Addresses[to], s.NotifyErrors[to], changed = xxh3.HashString(to.URL(n)), "", true
		for i := range s.Alerts {
			s.Alerts[i].doubt(to)
		}
	}
	return changed
}

// Acknowledge notes that a receiver has taken a result of Owed. That may be old, and
// have undone what another gateway has said since, which is then owed again.
func (s *State) Acknowledge(by Receiver, sent []Alert) {
	told, kept := map[string]Alert{}, map[string]bool{}
	for _, a := range sent {
		told[a.Fingerprint] = a
	}
	// Runs that are made again can fire an alert twice at one time. A notice is about the first of them that is still owed.
	subjects := map[string]*Alert{}
	for i := range s.Alerts {
		a, first := &s.Alerts[i], subjects[s.Alerts[i].Fingerprint]
		if notice, ok := told[a.Fingerprint]; ok && notice.Fired.Equal(a.Fired) && (first == nil || first.Told[by] == api.AlertResolved) {
			subjects[a.Fingerprint] = a
		}
	}
	for i := range s.Alerts {
		a := &s.Alerts[i]
		switch notice := told[a.Fingerprint]; {
		case a == subjects[a.Fingerprint]:
			a.Told[by], kept[a.Fingerprint] = notice.State, true
		case a.State != api.AlertFiring:
		case notice.State == api.AlertResolved:
			a.doubt(by) // A receiver goes by labels, so it takes this later alert for resolved too.
		default:
			kept[a.Fingerprint] = true
		}
	}
	var ended []Alert
	for _, a := range sent {
		if a.State == api.AlertFiring && !kept[a.Fingerprint] {
			a.end(s.Evaluated)
			for to := range Receivers {
				a.Told[to] = api.AlertResolved
			}
			a.doubt(by)
			ended = append(ended, a)
		}
	}
	s.Alerts = slices.Insert(s.Alerts, 0, ended...)
}

// Suspect notes that a receiver may have taken a result of Owed, though it has not said so.
func (s *State) Suspect(by Receiver, sent []Alert) {
	owed := map[string]bool{}
	for _, a := range s.Alerts {
		owed[a.Fingerprint] = owed[a.Fingerprint] || a.State != api.AlertPending && a.Told[by] != a.State
	}
	s.Acknowledge(by, slices.DeleteFunc(slices.Clone(sent), func(a Alert) bool { return owed[a.Fingerprint] }))
}

// Forget drops the resolved alerts that no receiver has yet to hear of, and reports whether it changed the state.
func (s *State) Forget(n settings.Notify) bool {
	count, failures := len(s.Alerts), s.NotifyErrors
	s.Alerts = slices.DeleteFunc(s.Alerts, func(a Alert) bool {
		for to := range Receivers {
			if to.URL(n) != "" && a.Told[to] != api.AlertResolved {
				return false
			}
		}
		return a.State == api.AlertResolved
	})
	for to := range Receivers {
		if to.URL(n) == "" {
			s.NotifyErrors[to] = ""
		}
	}
	return len(s.Alerts) < count || s.NotifyErrors != failures
}
