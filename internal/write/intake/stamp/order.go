package stamp

import "time"

// Order is the order of the numbers in a date. The zero value is unknown.
// Ship's state stores these values.
type Order uint8

// The orders.
const (
	DayFirst Order = 1 + iota
	MonthFirst
	YearFirst
)

// recentNanos is how near to Context.Written a reading of an ambiguous date
// must lie. Two readings of one date are always weeks apart.
const recentNanos = 3 * nanosPerDay

// resolveOrder reads a date whose numbers may stand in several orders.
func (c Context) resolveOrder(t *civil) (Stamp, bool) {
	dates := [...][3]int{DayFirst: {t.year, t.month, t.day}, MonthFirst: {t.year, t.day, t.month}, YearFirst: {}}
	if t.shortYear {
		dates[YearFirst] = [3]int{fullYear(t.day), t.month, t.year % 100}
	}
	var known, recent int64
	stamp := Stamp{NoZone: !t.hasOffset, UnreadZone: t.unreadZone}
	for order := DayFirst; order <= YearFirst; order++ {
		reading := *t
		reading.year, reading.month, reading.day = dates[order][0], dates[order][1], dates[order][2]
		nanos, ok := c.instant(&reading, reading.year)
		if !ok || reading.year <= 1970 {
			continue
		}
		if order == c.Order {
			known = nanos
		}
		if max(nanos, c.Written)-min(nanos, c.Written) <= recentNanos {
			recent = nanos
		}
		if stamp.Nanos == 0 {
			stamp.Nanos, stamp.Order = nanos, order
			continue
		}
		stamp.Order = 0
		stamp.Ambiguous = stamp.Ambiguous || nanos != stamp.Nanos
	}
	switch {
	case stamp.Ambiguous && known != 0:
		stamp.Nanos = known
	case stamp.Ambiguous:
		stamp.Nanos = recent
	}
	return stamp, stamp.Nanos != 0
}

// disorderSeconds is how far a line may lie before the one above it without
// showing that the clocks went back.
const disorderSeconds = 120

// Predates reports whether a time is too early for text that was written after Since.
func (c *Context) Predates(nanos int64) bool {
	return c.Since != 0 && nanos/1e9 < c.Since/1e9-disorderSeconds
}

// fromWallClock turns the seconds that a clock in the zone shows into an
// instant. A time that the clock shows twice is the first of the two, unless
// the line before is already past that, or only the second fits when the text was written.
func (c Context) fromWallClock(wall int64) int64 {
	before, after := c.offsetAt(wall-86400), c.offsetAt(wall+86400)
	first, second := wall-before, wall-after
	switch {
	case before == after:
		return first
	case c.offsetAt(second) != after:
		return first
	case c.offsetAt(first) != before:
		return second
	}
	previous := c.Previous / 1e9
	wentBack := previous > first+disorderSeconds || previous > first && c.offsetAt(previous) == after
	onlySecondFits := c.Predates(first*1e9) && !c.Predates(second*1e9) && second <= c.Written/1e9+disorderSeconds
	if wentBack && previous < second+3600 || onlySecondFits {
		return second
	}
	return first
}

// settlePass moves a time that the clocks showed twice to its second pass, if it was sent around then.
func (c Context) settlePass(s *Stamp) {
	const hour = int64(time.Hour)
	// These bounds are those below for a change of up to an hour, and spare most times the look at the zone.
	if c.Written != 0 || c.Near < s.Nanos+hour/4 || c.Near > s.Nanos+2*hour {
		return
	}
	first := s.Nanos / 1e9
	later := c.offsetAt(first + 7200)
	back := c.offsetAt(first) - later
	second := s.Nanos + back*1e9
	if back > 0 && c.offsetAt(first+back) == later && max(c.Near-second, second-c.Near) < back*1e9/2 {
		s.Nanos, s.SecondPass = second, true
	}
}

func (c Context) offsetAt(seconds int64) int64 {
	_, offset := time.Unix(seconds, 0).In(c.Zone).Zone()
	return int64(offset)
}
