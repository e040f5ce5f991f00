package sum

import (
	"time"
)

const day = 24 * time.Hour

// Steps divides a range into the steps of an answer. The nodes know only steps of one length from the Unix
// epoch. So they count in parts that are short enough to lie within one step each, and the gateway merges those.
type Steps struct {
	// From and To are the answer's range.
	From, To time.Time
	// Length is 0 if there are no steps. Zone is nil unless they follow a place's days.
	Length time.Duration
	Zone   *time.Location
	// Shift is how much earlier than the range the counted lines are.
	Shift time.Duration
}

// part returns the length of the nodes' steps.
func (s Steps) part() time.Duration {
	if s.Length == 0 {
		return 0
	}
	part := gcd(s.Length, s.Shift)
	if s.Zone == nil {
		return part
	}
	for t := s.startOf(s.From).In(s.Zone); ; {
		_, end := t.ZoneBounds()
		part = gcd(part, offsetAt(t))
		if end.IsZero() || end.After(s.To) {
			return part
		}
		if offsetAt(end) != offsetAt(t) { // A step may start where the clocks change.
			part = gcd(gcd(part, day), time.Duration(end.Unix()%86400)*time.Second)
		}
		if end.After(t) {
			t = end
		} else { // Where a rule gives the changes, package time ends a leap year a day early, and then does not move on.
			t = t.Add(day)
		}
	}
}

func gcd(a, b time.Duration) time.Duration {
	for b != 0 {
		a, b = b, a%b
	}
	return a.Abs()
}

func offsetAt(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}

// startOf returns when the step that has a time starts.
func (s Steps) startOf(t time.Time) time.Time {
	if s.Zone == nil {
		return floorTime(t, s.Length)
	}
	// wall is what the place's clocks show as the step starts. The clocks may have changed since.
	t = t.In(s.Zone)
	wall := floorTime(t.Add(offsetAt(t)), s.Length)
	for {
		start := wall.Add(-offsetAt(t))
		changed, _ := t.ZoneBounds()
		if changed.IsZero() || start.After(changed) || start.Equal(changed) && s.Length < day {
			return start
		}
		t = changed.Add(-time.Nanosecond)
		if !wall.Add(-offsetAt(t)).Before(changed) { // The clocks skipped that time, or showed it first as they changed.
			return changed.UTC()
		}
	}
}

// floorTime rounds down to a multiple of a length from the Unix epoch. Time.Truncate goes from the year 1.
func floorTime(t time.Time, length time.Duration) time.Time {
	epoch := time.Unix(0, 0)
	lead := epoch.Sub(epoch.Truncate(length))
	return t.Add(-lead).Truncate(length).Add(lead).UTC()
}

// spanOf returns how much of the range lies in the step that has this start.
func (s Steps) spanOf(start time.Time) time.Duration {
	if s.Length == 0 {
		return s.To.Sub(s.From)
	}
	end := start.Add(s.Length)
	for s.Zone != nil && s.startOf(end).Equal(start) { // A change of the clocks has made it longer.
		end = end.Add(min(s.Length, 15*time.Minute))
	}
	end = s.startOf(end)
	if end.After(s.To) {
		end = s.To
	}
	if start.Before(s.From) {
		start = s.From
	}
	return end.Sub(start)
}

// stepper numbers each of the answer's steps by the nodes' part that starts it.
type stepper struct {
	Steps
	part  time.Duration
	known map[int64]int64
}

func (s Steps) stepper() *stepper { return &stepper{s, s.part(), map[int64]int64{}} }

// stepOf returns the step that has one of the nodes' parts.
func (s *stepper) stepOf(part int64) int64 {
	if s.part == s.Length && s.Zone == nil && s.Shift == 0 || s.Length == 0 {
		return part
	}
	step, ok := s.known[part]
	if !ok {
		t := stepStart(part, int64(s.part)).Add(s.Shift)
		step = part + int64(s.Shift/s.part) - int64(t.Sub(s.startOf(t))/s.part)
		s.known[part] = step
	}
	return step
}

// timeOf returns when a step starts, or the zero time if there are no steps.
func (s *stepper) timeOf(step int64) time.Time {
	if s.Length == 0 {
		return time.Time{}
	}
	return stepStart(step, int64(s.part))
}
