// Package frozen reads timestamps exactly as the first release did. Where a
// keyed request is cut into chunks depends on which of its fields were taken
// for times, and a retry must be cut as its first attempt was, by any release.
// So this reader never changes, and the tests hold stamp.ParseBase to it.
package frozen

import (
	"math"
	"time"
)

// Context supplies what a timestamp leaves out.
type Context struct {
	// Zone is the zone of a time that names none. Nil means UTC.
	Zone *time.Location
	// Near picks the year of a time that has none: the one that puts it
	// closest. If Near is 0, such a time is not usable.
	Near int64
}

// Stamp is a timestamp that was read.
type Stamp struct {
	Nanos int64 // since the Unix epoch
	// NoZone and NoYear say which parts came from the Context.
	NoZone, NoYear bool
}

// Parse reads a value that is a timestamp and nothing else: a date and time,
// or a number of seconds, milliseconds, microseconds or nanoseconds.
func (c Context) Parse(s string) (Stamp, bool) {
	r := reader{s: s, whole: true}
	if r.rfc3339() {
		return c.resolve(&r.civil)
	}
	r.spaces()
	start := r.i
	if r.dateTime() {
		r.trailer()
		if r.i != len(s) {
			return Stamp{}, false
		}
		return c.resolve(&r.civil)
	}
	nanos, ok := epoch(s[start:])
	return Stamp{Nanos: nanos}, ok
}

// civil is a time as written.
type civil struct {
	year, month, day     int
	hour, minute, second int
	nanos                int
	offset               int // seconds east of UTC
	hasYear, hasOffset   bool
}

func (c Context) resolve(t *civil) (Stamp, bool) {
	stamp := Stamp{NoZone: !t.hasOffset, NoYear: !t.hasYear}
	if t.hasYear {
		var ok bool
		stamp.Nanos, ok = c.instant(t, t.year)
		return stamp, ok
	}
	if c.Near == 0 {
		return Stamp{}, false
	}
	near := time.Unix(0, c.Near).UTC().Year()
	best := uint64(math.MaxUint64)
	for year := near - 1; year <= near+1; year++ {
		nanos, ok := c.instant(t, year)
		if distance := uint64(max(nanos, c.Near) - min(nanos, c.Near)); ok && distance < best {
			best, stamp.Nanos = distance, nanos
		}
	}
	return stamp, best != math.MaxUint64
}

// instant places t in a year. It fails for a day that does not exist, and
// outside the years that 64 bits of nanoseconds can hold.
func (c Context) instant(t *civil, year int) (int64, bool) {
	if year < 1678 || year > 2261 || t.month < 1 || t.month > 12 || t.day < 1 || t.day > daysIn(year, t.month) ||
		t.hour > 23 || t.minute > 59 || t.second > 60 {
		return 0, false
	}
	if !t.hasOffset && c.Zone != nil && c.Zone != time.UTC {
		return time.Date(year, time.Month(t.month), t.day, t.hour, t.minute, t.second, t.nanos, c.Zone).UnixNano(), true
	}
	seconds := daysSinceEpoch(year, t.month, t.day)*86400 + int64(t.hour*3600+t.minute*60+t.second-t.offset)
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
