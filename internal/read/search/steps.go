package search

import (
	"errors"
	"fmt"
	"math"
	"time"
	_ "time/tzdata" // Zone names must work on a machine with no zone files.
)

const day = 24 * time.Hour

// steps divides a range into the steps of an answer. The nodes know only steps of one length from the Unix
// epoch. So they count in parts that are short enough to lie within one step each, and the gateway merges those.
type steps struct {
	// from and to are the answer's range.
	from, to time.Time
	// length is 0 if there are no steps. zone is nil unless they follow a place's days.
	length time.Duration
	zone   *time.Location
	// shift is how much earlier than the range the counted lines are.
	shift time.Duration
}

// readSteps reads the parameters step and zone.
func (c *Call) readSteps() (s steps, err error) {
	s.length, err = c.Duration("step", 0, math.MaxInt64)
	if err != nil {
		return s, err
	}
	name := c.Form.Get("zone")
	if name == "" {
		return s, nil
	}
	s.zone, err = time.LoadLocation(name)
	if err != nil || s.zone == time.Local {
		return s, fmt.Errorf("zone must be a place's name, such as America/New_York or UTC, and is %.100q", name)
	}
	if s.length > 0 && time.Hour%s.length != 0 && (day%s.length != 0 || s.length%time.Hour != 0) && s.length%day != 0 {
		return s, errors.New("with a zone, step must fit a day: give whole days, or 1, 2, 3, 4, 6, 8 or 12 hours, or a part of an hour such as 15m")
	}
	return s, nil
}

// part returns the length of the nodes' steps.
func (s steps) part() time.Duration {
	if s.length == 0 {
		return 0
	}
	part := gcd(s.length, s.shift)
	if s.zone == nil {
		return part
	}
	for t := s.startOf(s.from).In(s.zone); ; {
		_, end := t.ZoneBounds()
		part = gcd(part, offsetAt(t))
		if end.IsZero() || end.After(s.to) {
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
func (s steps) startOf(t time.Time) time.Time {
	if s.zone == nil {
		return floorTime(t, s.length)
	}
	// wall is what the place's clocks show as the step starts. The clocks may have changed since.
	t = t.In(s.zone)
	wall := floorTime(t.Add(offsetAt(t)), s.length)
	for {
		start := wall.Add(-offsetAt(t))
		changed, _ := t.ZoneBounds()
		if changed.IsZero() || start.After(changed) || start.Equal(changed) && s.length < day {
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
func (s steps) spanOf(start time.Time) time.Duration {
	if s.length == 0 {
		return s.to.Sub(s.from)
	}
	end := start.Add(s.length)
	for s.zone != nil && s.startOf(end).Equal(start) { // A change of the clocks has made it longer.
		end = end.Add(min(s.length, 15*time.Minute))
	}
	end = s.startOf(end)
	if end.After(s.to) {
		end = s.to
	}
	if start.Before(s.from) {
		start = s.from
	}
	return end.Sub(start)
}

// stepper numbers each of the answer's steps by the nodes' part that starts it.
type stepper struct {
	steps
	part  time.Duration
	known map[int64]int64
}

func (s steps) stepper() *stepper { return &stepper{s, s.part(), map[int64]int64{}} }

// stepOf returns the step that has one of the nodes' parts.
func (s *stepper) stepOf(part int64) int64 {
	if s.part == s.length && s.zone == nil && s.shift == 0 || s.length == 0 {
		return part
	}
	step, ok := s.known[part]
	if !ok {
		t := stepStart(part, int64(s.part)).Add(s.shift)
		step = part + int64(s.shift/s.part) - int64(t.Sub(s.startOf(t))/s.part)
		s.known[part] = step
	}
	return step
}

// timeOf returns when a step starts, or the zero time if there are no steps.
func (s *stepper) timeOf(step int64) time.Time {
	if s.length == 0 {
		return time.Time{}
	}
	return stepStart(step, int64(s.part))
}
