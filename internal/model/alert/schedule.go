package alert

import (
	"cmp"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// A rule observes each of its times in order, or reports that it has skipped it. Only Advance and Skip move it on.

// MaxCatchUp is how far back a rule makes up for runs that it has missed.
const MaxCatchUp = 10 * time.Minute

// editRuns is the most runs that an edit adds to those that a rule owes.
const editRuns = 60

// SkippedAnnotation is in the notices of a rule's own alert, once the rule has skipped some runs.
const SkippedAnnotation = "skipped"

// Span is the times of some runs, from the first to the last.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (s Span) String() string {
	return fmt.Sprintf("from %s to %s", s.From.Format(time.RFC3339), s.To.Format(time.RFC3339))
}

// LatestRun returns the last of a rule's times that is not after now. They are the same at every gateway, and differ between rules.
func LatestRun(rule settings.Alert, now time.Time) time.Time {
	phase := time.Duration(xxh3.HashString(rule.Key()) % uint64(rule.Every)).Truncate(time.Millisecond)
	return now.Add(-phase).Truncate(time.Duration(rule.Every)).Add(phase).UTC()
}

// Position is the time up to which every run has been observed or skipped. It is zero until the rule has begun.
func (s *State) Position() time.Time { return latest(s.Evaluated, s.Passed) }

// next returns the time of the first run after Position.
func (s *State) next() time.Time {
	at := LatestRun(s.Rule, s.Position()).Add(time.Duration(s.Rule.Every))
	if s.Edited.After(s.Position()) {
		return earliest(at, s.Edited)
	}
	return at
}

// reschedule takes an edited rule. It owes runs from before the old one's next only if some time would otherwise be in no run's range.
// Those that would make it late are noted as skipped, which pages nobody for an edit.
func (s *State) reschedule(rule settings.Alert, now time.Time) {
	seen, owed := s.Position(), earliest(s.next(), now)
	s.Rule, s.Edited, s.Passed = rule, now, latest(s.Passed, owed.Add(-1))
	if s.Evaluated.IsZero() || s.reaches(seen) {
		return
	}
	s.Passed = latest(seen, owed.Add(-min(editRuns*time.Duration(rule.Every), MaxCatchUp/2)))
	if !s.reaches(seen) {
		s.Skipped = Span{LatestRun(rule, seen).Add(time.Duration(rule.Every)), LatestRun(rule, s.Passed)}
	}
}

// reaches reports whether the next run's range begins by some time.
func (s *State) reaches(at time.Time) bool { return s.next().Sub(at) <= time.Duration(s.Rule.Over) }

// isAhead reports whether the clock that made the last run was wrong.
func (s *State) isAhead(now time.Time) bool { return s.Position().Sub(now) > time.Minute }

// Due returns the time of the run that is to be made now, if there is one.
func (s *State) Due(now time.Time) (at time.Time, due bool) {
	switch {
	case s.Removed:
		return at, false
	case s.Position().IsZero(), s.isAhead(now):
		return LatestRun(s.Rule, now), true
	}
	at = s.next()
	if oldest := now.Add(-MaxCatchUp); at.Before(oldest) {
		at = latest(at, LatestRun(s.Rule, oldest))
	}
	return at, !at.After(now)
}

// Lag is how long the rule's next run has been due. It is negative if the rule has caught up.
func (s *State) Lag(now time.Time) time.Duration { return now.Sub(s.next()) }

// IsLate reports whether the rule lags by more than one busy answer would explain.
func (s *State) IsLate(now time.Time) bool {
	return s.Lag(now) > s.Patience()-time.Duration(s.Rule.Every)
}

// Advance takes the answer of the run that was Due. The rule's own alert ends once it has caught up.
func (s *State) Advance(answer Answer, now time.Time) {
	if !s.Position().IsZero() && answer.At.After(s.next()) {
		s.Skip(answer.At.Add(-1), fmt.Sprintf("it fell over %d minutes behind", MaxCatchUp/time.Minute), now)
	}
	s.Observe(answer)
	s.Passed = time.Time{}
	if own := s.failure(); own != nil && s.Error == "" && s.Lag(now) < 0 {
		own.end(now)
	}
}

// Skip gives up the run that was Due, and any others up to a time. The rule's own alert says which.
func (s *State) Skip(through time.Time, reason string, now time.Time) {
	unseen := max(LatestRun(s.Rule, through).Sub(LatestRun(s.Rule, s.Position())), 0)
	for i := range s.Alerts {
		if a := &s.Alerts[i]; a.State == api.AlertPending { // Only runs that saw the row count towards for.
			a.Since = a.Since.Add(unseen)
		}
	}
	s.Error = cmp.Or(s.Error, reason)
	s.reportSkipped(Span{s.next(), latest(s.next(), LatestRun(s.Rule, through))}, now)
	s.Passed = through
}

func (s *State) reportSkipped(runs Span, now time.Time) {
	s.Fail(now)
	own := s.failure()
	if own.Values[SkippedAnnotation] != "" && !s.Skipped.From.IsZero() {
		runs = Span{earliest(s.Skipped.From, runs.From), latest(s.Skipped.To, runs.To)}
	}
	s.Skipped = runs
	own.Values = map[string]string{"error": own.Values["error"], SkippedAnnotation: runs.String()}
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
