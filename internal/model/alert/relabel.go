package alert

import (
	"maps"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// relabel resolves the alerts under the old rule's labels, since receivers know an alert by its labels.
// Each goes on under the new ones without waiting out For again, unless the query has changed too.
func (s *State) relabel(rule settings.Alert, now time.Time) {
	if rule.Labels == s.Rule.Labels {
		return
	}
	old, next := s.Rule.Labels.Map(), rule.Labels.Map()
	for i, a := range s.Alerts {
		if a.State == api.AlertResolved {
			continue
		}
		s.Alerts[i].end(now)
		labels := maps.Clone(a.Labels)
		maps.DeleteFunc(labels, func(name, _ string) bool { return old[name] != "" })
		own := len(labels)
		maps.Copy(labels, next)
		if hidden := len(labels) < own+len(next); hidden || rule.Query != s.Rule.Query && !a.IsFailure() {
			continue
		}
		a.Labels = labels
		if a.State == api.AlertFiring {
			a.Fired = now
		}
		s.Alerts = append(s.Alerts, Alert{Alert: a.Alert, Fingerprint: fingerprint(labels)})
	}
	s.tidy()
}
