package alert

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Receiver is a place that notices go to.
type Receiver int

// The receivers, and their number.
const (
	Alertmanager Receiver = iota
	Webhook
	Receivers
)

func (r Receiver) String() string { return [...]string{"alertmanager", "webhook"}[r] }

// URL is empty if the settings have no such receiver.
func (r Receiver) URL(n settings.Notify) string { return [...]string{n.Alertmanager, n.Webhook}[r] }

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

// Acknowledge notes that a receiver has taken a result of Owed.
func (s *State) Acknowledge(by Receiver, sent []Alert) {
	told := map[string]Alert{}
	for _, a := range sent {
		told[a.Fingerprint] = a
	}
	for i := range s.Alerts {
		a := &s.Alerts[i]
		if notice, ok := told[a.Fingerprint]; ok && notice.Fired.Equal(a.Fired) {
			a.Told[by] = notice.State
		} else if notice.State == api.AlertResolved && a.State == api.AlertFiring {
			a.Told[by] = "" // A receiver goes by labels, so it takes this later alert for resolved too.
		}
	}
	s.NotifyErrors[by] = ""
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
