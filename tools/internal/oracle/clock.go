package oracle

import (
	"sort"
	"time"
)

// maxDrift is how fast two clocks are taken to part when nobody is reading
// them: one part in this many, which is as fast as NTP will slew a clock.
const maxDrift = 2000

// Reading is one look at the reference clock. It showed Theirs at some moment
// between Sent and Done, which are on the process's own clock.
type Reading struct{ Sent, Done, Theirs int64 }

// Offset is the best guess at the reference clock less the process's.
func (r Reading) Offset() time.Duration { return time.Duration(r.Theirs - r.Sent - (r.Done-r.Sent)/2) }

// Clock relates one process's times to those of a clock that all of them read.
// With no readings, the two are the same.
type Clock struct {
	Reference string
	// Lead was added to the machine's clock to make the process's.
	Lead     time.Duration
	Readings []Reading
}

// Bounds returns the earliest and latest that the reference can have shown at
// the process's time t. Between two readings it allows for either's offset, so
// it holds whether the clock drifted or was stepped.
func (c *Clock) Bounds(t int64) (early, late int64) {
	if c == nil || len(c.Readings) == 0 || t == Never {
		return t, t
	}
	next := sort.Search(len(c.Readings), func(i int) bool { return c.Readings[i].Sent > t })
	early, late, unread := int64(Never), int64(-Never), int64(Never)
	for _, r := range c.Readings[max(0, next-1):min(next+1, len(c.Readings))] {
		early, late = min(early, t+r.Theirs-r.Done), max(late, t+r.Theirs-r.Sent)
		unread = min(unread, max(0, r.Sent-t, t-r.Done))
	}
	return early - unread/maxDrift, late + unread/maxDrift
}

// widen returns a stretch of the reference's time that holds from and to.
func (c *Clock) widen(from, to int64) (early, late int64) {
	early, _ = c.Bounds(from)
	_, late = c.Bounds(to)
	return early, late
}
