package stamp

import (
	"math"
	"time"
)

// ParseBase is Parse for the spellings that the first release knew. Where a keyed request is cut into chunks depends on which
// of its fields were taken for times, and a retry must be cut as its first attempt was, by any release. So its results never
// change. The tests in the folder frozen compare them with those of that release's own reader.
func (c Context) ParseBase(s string) (Stamp, bool) {
	r := reader{s: s, whole: true}
	if !r.baseDateTime() {
		r = reader{s: s}
		r.spaces()
		nanos, ok := epoch(s[r.i:])
		return Stamp{Nanos: nanos}, ok
	}
	r.trailer()
	if r.i != len(s) || !r.hasYear && c.Near == 0 {
		return Stamp{}, false
	}
	first, last := r.year, r.year
	if !r.hasYear {
		near := time.Unix(0, c.Near).UTC().Year()
		first, last = near-1, near+1
	}
	stamp, best, found := Stamp{NoZone: !r.hasOffset, NoYear: !r.hasYear}, uint64(math.MaxUint64), false
	for year := first; year <= last; year++ {
		nanos, ok := Context{}.instant(&r.civil, year)
		if ok && !r.hasOffset && c.Zone != nil {
			nanos = time.Date(year, time.Month(r.month), r.day, r.hour, r.minute, r.second, r.nanos, c.Zone).UnixNano()
		}
		if distance := uint64(max(nanos, c.Near) - min(nanos, c.Near)); ok && distance < best {
			stamp.Nanos, best, found = nanos, distance, true
		}
	}
	return stamp, found
}

func (r *reader) baseDateTime() bool {
	r.spaces()
	switch {
	case r.usualSecond():
		r.baseFraction()
		r.baseHalfOfDay()
	case r.digits(4, &r.year):
		r.hasYear = true
		if !r.baseAfterYear() {
			return false
		}
	case !r.baseWithMonthName():
		return false
	}
	r.baseZone()
	if end := r.i; !r.hasYear {
		r.hasYear = r.spaces() && r.digits(4, &r.year)
		if !r.hasYear {
			r.i = end
		}
	}
	return true
}

func (r *reader) baseAfterYear() bool {
	if separator := r.peek(); r.takeAny("-/.") {
		return r.short(&r.month) && r.take(separator) && r.short(&r.day) && r.takeAny("Tt _") && r.baseClock()
	}
	ok := r.digits(2, &r.month) && r.digits(2, &r.day) && r.take('T') && r.digits(2, &r.hour) && r.digits(2, &r.minute) && r.digits(2, &r.second)
	r.baseFraction()
	return ok
}

func (r *reader) baseWithMonthName() bool {
	if r.baseName(weekdays) > 0 {
		r.take(',')
		r.spaces()
	}
	if r.short(&r.day) {
		separator := r.peek()
		separated := r.takeAny(" /-")
		r.month, r.hasYear = r.baseName(months), true
		return separated && r.month > 0 && r.take(separator) && r.digits(4, &r.year) && r.takeAny(" :") && r.baseClock()
	}
	r.month = r.baseName(months)
	if r.month == 0 || !r.spaces() || !r.short(&r.day) {
		return false
	}
	r.take(',')
	r.spaces()
	r.hasYear = r.digits(4, &r.year)
	if r.hasYear {
		r.take(',')
		r.spaces()
	}
	return r.baseClock()
}

// baseName is name without the short forms of four letters.
func (r *reader) baseName(names []string) int {
	start := r.i
	number := r.name(names)
	if number > 0 && r.i-start != len("Jan") && r.i-start != len(names[number-1]) {
		r.i, number = start, 0
	}
	return number
}

func (r *reader) baseClock() bool {
	if !r.short(&r.hour) || !r.take(':') || !r.digits(2, &r.minute) {
		return false
	}
	if r.take(':') {
		if !r.digits(2, &r.second) {
			return false
		}
		r.baseFraction()
	}
	r.baseHalfOfDay()
	return true
}

func (r *reader) baseFraction() {
	if r.peek() != ':' {
		r.fraction()
	}
}

func (r *reader) baseHalfOfDay() {
	if r.peek() == ' ' && r.hour >= 1 && r.hour <= 12 && len(r.capitals(r.i+1)) == len("PM") {
		r.halfOfDay()
	}
}

func (r *reader) baseZone() {
	if r.takeAny("Zz") {
		r.hasOffset = true
		return
	}
	end := r.i
	r.take(' ')
	name := r.capitals(r.i)
	minutes, known := zoneMinutes[name]
	if known || len(name) >= 3 && len(name) <= 5 {
		r.i, r.offset, r.hasOffset = r.i+len(name), minutes*60, known
		end = r.i
		if minutes != 0 || !known {
			return
		}
	}
	if !r.numericOffset(false) {
		r.i = end
	}
}
