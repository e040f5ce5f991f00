package stamp

import "strings"

// dateTime reads any of these, with the separators that programs vary:
//
//	2027-01-05T10:00:00.123Z
//	17.03.2027 10:00:00, or 3/17/27 10:00:00 PM
//	[Tue, ]05 Jan[ 2027] 10:00:00 +0100
//	[Tue ]Jan  5[, 2027] 10:00:00[ CET][ 2027]
func (r *reader) dateTime() bool {
	if r.usualSecond() {
		r.fraction()
		r.afterClock()
		r.lastZone()
		return true
	}
	weekday := isLetter(r.peek()) && r.name(weekdays) > 0
	if weekday {
		r.take(',')
		r.spaces()
	}
	switch countDigits(r.s[r.i:min(r.i+4, len(r.s))]) {
	case 0:
		return r.monthFirst(weekday)
	case 3:
		return false
	case 4:
		return r.yearFirst()
	}
	return r.dayFirst()
}

func (r *reader) yearFirst() bool {
	r.hasYear = r.digits(4, &r.year)
	separator := r.peek()
	if isDigit(separator) {
		return r.compact()
	}
	if !isDateSeparator(separator) {
		return false
	}
	r.i++
	r.month = r.name(months)
	if r.month == 0 && (separator == ' ' || !r.short(&r.month)) || !r.take(separator) {
		return false
	}
	r.spaces()
	return r.short(&r.day) && r.timeOfDay()
}

// compact reads what follows the year in 20270105T100000 or 20270105 10:00:00.
func (r *reader) compact() bool {
	if !r.digits(2, &r.month) || !r.digits(2, &r.day) {
		return false
	}
	end := r.i
	if r.timeOfDay() {
		return true
	}
	r.i = end
	if !r.take('T') || !r.digits(2, &r.hour) || !r.digits(2, &r.minute) || !r.digits(2, &r.second) {
		return false
	}
	r.fraction()
	r.zone()
	return true
}

// dayFirst reads a date that starts with one or two digits.
func (r *reader) dayFirst() bool {
	r.short(&r.day)
	separator := r.peek()
	if !isDateSeparator(separator) {
		return false
	}
	r.i++
	r.month = r.name(months)
	if r.month == 0 {
		return separator != ' ' && r.numericDate(separator)
	}
	end := r.i
	r.take(',')
	if !r.take(separator) || !r.anyYear() || r.shortYear && separator == ' ' && r.peek() == ':' {
		r.i, r.hasYear, r.shortYear = end, false, false
	}
	return r.timeOfDay()
}

// numericDate reads what follows the first number of a date that is all numbers.
func (r *reader) numericDate(separator byte) bool {
	if !r.short(&r.month) {
		return false
	}
	if separator == '-' && r.peek() == ' ' { // Android's 03-17 09:00:00.123 has no year.
		r.day, r.month = r.month, r.day
		return r.timeOfDay() && r.i >= len("03-17 09:00:00.123")
	}
	if !r.take(separator) || !r.anyYear() {
		return false
	}
	// Wherever dates have dots, the day comes before the month.
	r.eitherOrder = separator != '.'
	return r.timeOfDay()
}

// anyYear reads a year of four digits or of two.
func (r *reader) anyYear() bool {
	r.shortYear = countDigits(r.s[r.i:]) == 2
	r.hasYear = r.digits(4, &r.year) || r.digits(2, &r.year)
	if r.shortYear {
		r.year = fullYear(r.year)
	}
	return r.hasYear
}

// fullYear gives a year of two digits its century, as POSIX does.
func fullYear(year int) int {
	if year >= 69 {
		return 1900 + year
	}
	return 2000 + year
}

func (r *reader) monthFirst(weekday bool) bool {
	r.month = r.name(months)
	if r.month == 0 {
		return false
	}
	r.take('.')
	if !r.spaces() && !r.take('-') && !r.take('/') || !r.short(&r.day) {
		return false
	}
	r.ordinal()
	end := r.i
	r.take(',')
	if r.spaces() || r.take('-') || r.take('/') {
		r.hasYear = r.digits(4, &r.year)
	}
	if r.hasYear {
		return r.timeOfDay()
	}
	r.i = end
	if !r.gap() || !r.clock() {
		return false
	}
	// In syslog's layout the next word is the host, which may look like a zone.
	end = r.i
	r.zone()
	zoned, name := r.i, ""
	if !r.hasOffset && r.spaces() { // A zone such as CST, which several places use, may come before the year.
		name = r.capitals(r.i)
		r.i = zoned
		if len(name) >= 3 && len(name) <= 5 {
			r.spaces()
			r.i += len(name)
		}
	}
	if named := r.i > zoned; r.lastYear() {
		r.bare = 0
		if minutes, known := certainZone(name); named && known && weekday && !r.hasOffset {
			r.offset, r.hasOffset = minutes*60, true
		} else if named {
			r.unreadZone, r.firstMeaning = true, firstMeaning(name)
		}
		if !weekday {
			r.bare = end
		}
		return true
	}
	r.i = zoned
	if !r.whole && !weekday && r.peek() != ':' && r.peek() != ']' {
		r.i, r.offset, r.hasOffset, r.place = end, 0, false, nil
	}
	return true
}

// ordinal skips the letters of "1st" or "17th".
func (r *reader) ordinal() {
	switch r.s[r.i:min(r.i+2, len(r.s))] {
	case "st", "nd", "rd", "th":
		r.i += 2
	}
}

// lastYear reads a year that follows the clock, and any zone after that.
func (r *reader) lastYear() bool {
	var year int
	if !r.spaces() || !r.digits(4, &year) {
		return false
	}
	next := r.peek()
	if !r.whole && (year < 1970 || year > 2261 || next != 0 && strings.IndexByte(" \t:,;|])\"", next) < 0) {
		return false
	}
	// No other year starts an address that has been allocated.
	if !r.whole && next == ':' && 2001 <= year && year <= 2003 && continuesAddress(r.s[r.i:]) {
		return false
	}
	r.year, r.hasYear = year, true
	if !r.hasOffset {
		r.zone()
	}
	return true
}

// continuesAddress reports whether s, which starts with a colon, goes on as an address does after its first group: with another group and
// a colon, or with "::" and no word. Whatever follows, such as a port, a prefix's length or a full stop, makes no difference.
func continuesAddress(s string) bool {
	const hexDigits, groupDigits = "0123456789abcdefABCDEF", 4
	s, compressed := strings.CutPrefix(s[1:], ":")
	rest := strings.TrimLeft(s, hexDigits)
	if len(s)-len(rest) > groupDigits {
		return false
	}
	if compressed {
		return rest == "" || !isLetter(rest[0])
	}
	return strings.HasPrefix(rest, ":")
}

// timeOfDay reads the clock that follows a date, and its zone.
func (r *reader) timeOfDay() bool {
	if !r.gap() || !r.clock() {
		return false
	}
	r.lastZone()
	return true
}

// lastZone reads a zone that ends the time.
func (r *reader) lastZone() {
	end := r.i
	r.zone()
	if r.i > end {
		r.bare = end
	}
}

// gap skips what stands between a date and its clock, which may be two columns.
func (r *reader) gap() bool {
	start := r.i
	if strings.HasPrefix(r.s[r.i:], noBreakSpace) {
		r.i += len(noBreakSpace)
	}
	for r.i < start+4 && r.i < len(r.s) && gapBytes[r.s[r.i]] {
		r.i++
	}
	if r.i > start && strings.HasPrefix(r.s[r.i:], "at ") {
		r.i += len("at ")
	}
	return r.i > start
}

const noBreakSpace = "\u00a0"

var gapBytes = [256]bool{'T': true, 't': true, ' ': true, '\t': true, '_': true, '-': true, ':': true,
	',': true, ';': true, '|': true, '"': true, '@': true, ']': true, '[': true}

func isDateSeparator(c byte) bool { return c == '-' || c == '/' || c == '.' || c == ' ' }
