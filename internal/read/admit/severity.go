package admit

import (
	"math"
	"time"
)

// An overload is severe while over severeFrom of the searches of about the last severityWindow were refused.
// Waiting then saves few of them. journal/searching/busy-groups.md has the measurements.
const severeFrom, severityWindow = 0.15, 2 * time.Second

// severity tells a large overload from a small one. Type excess cannot, since even a small one refuses dozens of searches in a row.
type severity struct {
	all, refused float64
	counted      Time
}

// count takes a search that starts, or that is refused because the nodes are full.
func (s *severity) count(now Time, refused bool) {
	kept := math.Exp(-float64(now-s.counted) / float64(severityWindow))
	s.all, s.refused, s.counted = s.all*kept+1, s.refused*kept, now
	if refused {
		s.refused++
	}
}

func (s *severity) severe() bool { return s.refused > severeFrom*s.all }

// strain is how the searches that face one limit have fared.
type strain struct {
	*excess
	*severity
}

// strains has a strain for each limit, since searches that face different limits are refused at different rates.
type strains struct {
	heavy, overdrawn, unproven, light              excess
	heavySeverity, unprovenSeverity, lightSeverity severity
}

func (s *strains) of(light, trusted, overdrawn bool) strain {
	switch {
	case light && trusted:
		return strain{&s.light, &s.lightSeverity}
	case light:
		return strain{&s.unproven, &s.unprovenSeverity}
	case overdrawn:
		return strain{&s.overdrawn, &s.heavySeverity}
	}
	return strain{&s.heavy, &s.heavySeverity}
}
