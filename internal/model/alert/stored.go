package alert

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
)

// A delete does not reach a gateway's disk, so a stored state has nothing from the logs. It knows an alert by
// its fingerprint and by the time of a run that had its row. Making that run again recalls the labels.

// ForDisk returns the state without any text that came from the logs.
func (s *State) ForDisk() State {
	stored := *s
	stored.Error, stored.Hints, stored.Alerts = "", nil, slices.Clone(s.Alerts)
	labels := map[string]string{nameLabel: s.Rule.Name, roleLabel: s.Rule.Role}
	for i := range stored.Alerts {
		a := &stored.Alerts[i]
		if a.IsFailure() {
			skipped := a.Values[SkippedAnnotation]
			a.Values = map[string]string{"error": "it was failing before its gateway restarted"}
			if skipped != "" {
				a.Values[SkippedAnnotation] = skipped
			}
			continue
		}
		seen := s.Evaluated
		if a.State == api.AlertResolved {
			seen = a.Fired
		}
		a.Labels, a.Values, a.Link, a.Recall = labels, nil, alertsLink, cmp.Or(a.Recall, seen, a.Fired)
	}
	return stored
}

// nextRecall returns the time of a run that is to recall some labels, or zero.
func (s *State) nextRecall() (at time.Time) {
	for _, a := range s.Alerts {
		at = latest(at, a.Recall)
	}
	return at
}

// recall takes the answer of such a run. An alert whose lines have been deleted keeps only its fingerprint.
func (s *State) recall(answer Answer) {
	rows := map[string]api.Alert{}
	for _, row := range answer.Rows {
		rows[fingerprint(row.Labels)] = row
	}
	for i := range s.Alerts {
		a := &s.Alerts[i]
		if row, found := rows[a.Fingerprint]; found && !a.Recall.IsZero() {
			a.describe(row)
		} else if a.Recall.Equal(answer.At) {
			a.Recall = time.Time{}
		}
	}
	s.Error = ""
}
