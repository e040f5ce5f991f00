// Package stamp reads timestamps in the spellings that programs write, to the
// nanosecond, with no floating point and no allocation.
//
// The standard library needs the layout in advance, and trying a few dozen in
// turn would cost more than the rest of a line's ingest.
package stamp

import (
	"math"
	"time"
)

// Context supplies what a timestamp leaves out.
type Context struct {
	// Zone is the zone of a time that names none. Nil means UTC.
	Zone *time.Location
	// Near picks the year of a time that has none: the one that puts it
	// closest. If Near is 0, such a time is not usable. Outside a
	// file, it also settles the hour that is repeated in autumn.
	Near int64
	// Previous is the time of the line before, in the same file, or 0. It
	// settles the hour that is repeated in autumn.
	Previous int64
	// Order is the order of a date such as 03/04/2026, if other lines show it.
	Order Order
	// Meaning is what a zone such as CST has meant in other lines. It serves where Written or Near shows none.
	Meaning Meaning
	// Rough says that Near is not the Present, since a retry would have a later one.
	Rough bool
	// Written is when the text was last written to, or 0. Without an Order,
	// such a date is read only if one reading falls in the days around this.
	Written int64
	// Since, if not 0, is a moment at which the text had yet to be written. With Written, it settles the repeated hour too.
	Since int64
}

// Present returns the time near which a line is live, or 0.
func (c *Context) Present() int64 {
	if c.Written != 0 || c.Rough {
		return c.Written
	}
	return c.Near
}

// Stamp is a timestamp that was read.
type Stamp struct {
	Nanos int64 // since the Unix epoch
	// NoZone and NoYear say which parts came from the Context.
	NoZone, NoYear bool
	// UnreadZone says that the time names a zone such as CST, which several places use.
	UnreadZone bool
	// Remark says that the value goes on after its time and zone, and so says more than Nanos does.
	Remark bool
	// Meaning is the one that such a zone was given, if the Context showed it.
	Meaning Meaning
	// Suffix is how many of a Prefix's last bytes, such as " +03" or " PM", might instead start a message.
	Suffix uint8
	// SecondPass says that the clocks showed the time twice, and that Context.Near chose the second.
	SecondPass bool
	// Order is set by a date of numbers that can be read in only one order.
	Order Order
	// Ambiguous marks one that could be read in several, so that the Context had to choose.
	Ambiguous bool
}

// NeedsNear reports whether another Context.Near might give another time.
func (s *Stamp) NeedsNear() bool { return s.NoYear || s.SecondPass }

// Parse reads a value that is a timestamp and nothing else: a date and time,
// or a number of seconds, milliseconds, microseconds or nanoseconds.
func (c Context) Parse(s string) (Stamp, bool) {
	r := reader{s: s, whole: true}
	r.spaces()
	start := r.i
	if r.dateTime() {
		end := r.i
		r.trailer()
		if r.i != len(s) {
			return Stamp{}, false
		}
		stamp, ok := c.resolve(&r.civil)
		stamp.Remark = end < len(s) && !onlyAZone.MatchString(s[end:])
		return stamp, ok
	}
	nanos, ok := epoch(s[start:])
	return Stamp{Nanos: nanos}, ok
}

// Prefix reads a date and time at the start of s, and returns its length. Text
// that is shaped like a time but is ambiguous or impossible has a length too.
func (c Context) Prefix(s string) (Stamp, int, bool) {
	r := reader{s: s}
	if !r.dateTime() || isDigit(r.peek()) {
		return Stamp{}, 0, false
	}
	stamp, ok := c.resolve(&r.civil)
	if next := r.peek(); r.bare > 0 && next != ']' && next != '"' && (s[r.bare] == ' ' || next == '-') {
		stamp.Suffix = uint8(min(r.i-r.bare, math.MaxUint8))
	}
	return stamp, r.i, ok
}

// Klog reads the "0105 10:00:00.123456" that follows the level's letter in
// the logs of Kubernetes and of other programs that use glog's layout.
func (c Context) Klog(s string) (Stamp, bool) {
	r := reader{s: s}
	if !r.digits(2, &r.month) || !r.digits(2, &r.day) || !r.take(' ') || !r.clock() {
		return Stamp{}, false
	}
	return c.resolve(&r.civil)
}

// civil is a time as written.
type civil struct {
	year, month, day     int
	hour, minute, second int
	nanos                int
	offset               int // seconds east of UTC
	hasYear, hasOffset   bool
	unreadZone           bool
	firstMeaning         Meaning        // of the unread zone
	place                *time.Location // stands in for the offset, if the time names one such as Europe/Paris
	// eitherOrder says that the day and month may be the other way round, and
	// shortYear that the year has two digits, and so may be the first number.
	eitherOrder, shortYear bool
}

const nanosPerDay = int64(24 * time.Hour)

// Unset reports whether a time is in the first day of 1970, which is what a
// clock or a variable holds when nobody has set it.
func Unset(nanos int64) bool { return nanos >= 0 && nanos < nanosPerDay }

func (c Context) resolve(t *civil) (Stamp, bool) {
	if t.place != nil {
		c.Zone, t.hasOffset = t.place, false
	}
	stamp, ok := c.resolveDate(t)
	if ok && stamp.NoZone && c.Zone != nil {
		c.settlePass(&stamp)
	}
	if ok && t.firstMeaning != 0 && stamp.NoZone {
		c.settleZone(t, &stamp)
	}
	stamp.NoZone = stamp.NoZone && t.place == nil
	return stamp, ok
}

func (c Context) resolveDate(t *civil) (Stamp, bool) {
	if t.eitherOrder {
		return c.resolveOrder(t)
	}
	stamp := Stamp{NoZone: !t.hasOffset, UnreadZone: t.unreadZone, NoYear: !t.hasYear}
	if t.hasYear {
		var ok bool
		stamp.Nanos, ok = c.instant(t, t.year)
		unset := Unset(stamp.Nanos) || t.year == 1970 && t.month == 1 && t.day == 1
		return stamp, ok && !unset
	}
	if c.Near == 0 {
		return Stamp{}, false
	}
	near := time.Unix(0, c.Near).UTC().Year()
	best, bestYear := uint64(math.MaxUint64), 0
	for _, year := range [...]int{near, near - 1, near + 1} {
		if best < uint64(182*nanosPerDay) { // No other year can be nearer.
			break
		}
		nanos, ok := Context{}.instant(t, year) // The zone moves a time too little to matter here.
		if distance := uint64(max(nanos, c.Near) - min(nanos, c.Near)); ok && distance < best {
			best, bestYear = distance, year
		}
	}
	var ok bool
	stamp.Nanos, ok = c.instant(t, bestYear)
	return stamp, ok
}

// instant places t in a year. It fails for a day that does not exist, and
// outside the years that 64 bits of nanoseconds can hold.
func (c Context) instant(t *civil, year int) (int64, bool) {
	if year < 1678 || year > 2261 || t.month < 1 || t.month > 12 || t.day < 1 || t.day > daysIn(year, t.month) ||
		t.hour > 23 || t.minute > 59 || t.second > 60 {
		return 0, false
	}
	seconds := daysSinceEpoch(year, t.month, t.day)*86400 + int64(t.hour*3600+t.minute*60+t.second-t.offset)
	if !t.hasOffset && c.Zone != nil && c.Zone != time.UTC {
		seconds = c.fromWallClock(seconds)
	}
	return seconds*1e9 + int64(t.nanos), true
}

func daysIn(year, month int) int {
	if month == 2 && year%4 == 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return int("\x1f\x1c\x1f\x1e\x1f\x1e\x1f\x1f\x1e\x1f\x1e\x1f"[month-1])
}

// daysSinceEpoch counts years from March, which puts the leap day last.
func daysSinceEpoch(year, month, day int) int64 {
	if month < 3 {
		year, month = year-1, month+12
	}
	const daysToEpoch = 719468 // from 1 March of the year 0
	return int64(year*365 + year/4 - year/100 + year/400 + (153*(month-3)+2)/5 + day - 1 - daysToEpoch)
}
