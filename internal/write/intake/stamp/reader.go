package stamp

import "strings"

// reader walks over the text of a date and time, filling in civil.
type reader struct {
	s string
	i int
	// whole says that nothing but the timestamp is expected, so that what
	// follows the clock can be trusted to be a zone or a year.
	whole bool
	// bare is where the time would end without the zone, AM or PM, or year that follows its clock, or 0.
	bare int
	civil
}

// usualSecond is a short cut for the 2027-01-05T10:00:00 that most times start with, with a T or a space. It does not move if it fails.
func (r *reader) usualSecond() bool {
	s := r.s[r.i:]
	if len(s) < 19 || s[4] != '-' || s[7] != '-' || s[10] != 'T' && s[10] != ' ' || s[13] != ':' || s[16] != ':' {
		return false
	}
	var beyond byte // has its high bits set by anything but a digit
	two := func(i int) int {
		a, b := s[i]-'0', s[i+1]-'0'
		beyond |= a | (a + 6) | b | (b + 6)
		return int(a)*10 + int(b)
	}
	year, month, day, hour, minute, second := two(0)*100+two(2), two(5), two(8), two(11), two(14), two(17)
	if beyond > 15 {
		return false
	}
	r.year, r.month, r.day, r.hour, r.minute, r.second = year, month, day, hour, minute, second
	r.i, r.hasYear = r.i+19, true
	return true
}

// clock reads 10:00, 10:00:00 or 10:00:00.123, and an AM or PM.
func (r *reader) clock() bool {
	if !r.short(&r.hour) {
		return false
	}
	separator := r.peek()
	if separator != ':' && separator != '.' || !r.take(separator) {
		return false
	}
	padded := r.digits(2, &r.minute)
	if !padded && (separator == '.' || !r.digits(1, &r.minute)) {
		return false
	}
	end := r.i
	switch {
	case r.take(separator) && (r.digits(2, &r.second) || separator == ':' && r.digits(1, &r.second)):
		r.fraction()
	case separator == '.' || !padded:
		return false // 10.00 is a number, and 10:0 a ratio.
	default:
		r.i = end
	}
	r.afterClock()
	return true
}

// afterClock reads an AM or PM, unless it starts a name.
func (r *reader) afterClock() {
	if hour, end := r.hour, r.i; hour >= 1 && hour <= 12 && r.halfOfDay() {
		r.bare = end
		if continuesName(r.s[r.i:]) {
			r.hour, r.i, r.bare = hour, end, 0
		}
	}
}

// continuesName reports whether text goes on with a host's or a logger's name, so that the
// word before it, as in pm-web1 or MSK.example.com, is no part of a time. An offset is no name.
func continuesName(text string) bool {
	if len(text) < 2 || !strings.ContainsRune("-._", rune(text[0])) || !isLetter(text[1]) && !isDigit(text[1]) {
		return false
	}
	offset := reader{s: text}
	return !offset.numericOffset(true) || offset.i < len("-0500")
}

// halfOfDay reads an AM or PM, if there is one, and corrects the hour.
func (r *reader) halfOfDay() bool {
	// Java writes a narrow space here.
	rest := strings.TrimPrefix(strings.TrimPrefix(r.s[r.i:], " "), "\u202f")
	if len(rest) < 2 || rest[0]|0x20 != 'a' && rest[0]|0x20 != 'p' {
		return false
	}
	n := len("pm")
	if rest[1]|0x20 != 'm' {
		n = r.dottedHalf(rest)
	}
	if n == 0 || len(rest) > n && (isLetter(rest[n]) || isDigit(rest[n])) {
		return false
	}
	r.hour %= 12
	if rest[0]|0x20 == 'p' {
		r.hour += 12
	}
	r.i = len(r.s) - len(rest) + n
	return true
}

// fraction reads the part of a second, if there is one. A comma may instead
// end a column, so it counts only before 3, 6, 7 or 9 digits, or at a time's clear end.
func (r *reader) fraction() {
	c := r.peek()
	if c != '.' && c != ',' && c != ':' {
		return
	}
	n := countDigits(r.s[r.i+1:])
	if n == 0 || c == ':' && n != 3 {
		return
	}
	rest := r.s[r.i+1+n:]
	endsTime := rest != "" && strings.IndexByte(" ]+Z", rest[0]) >= 0
	if c == ',' && !r.whole && !endsTime && (n%3 != 0 && n != 7 || startsDottedNumber(rest)) {
		return
	}
	r.i++
	r.decimals()
}

func startsDottedNumber(s string) bool { return len(s) > 1 && s[0] == '.' && isDigit(s[1]) }

// decimals reads the digits after a second's decimal point.
func (r *reader) decimals() {
	s, i, nanos, places := r.s, r.i, 0, 0
	for ; i < len(s) && isDigit(s[i]); i++ {
		if places < 9 {
			nanos, places = nanos*10+int(s[i]-'0'), places+1
		}
	}
	for ; places < 9; places++ {
		nanos *= 10
	}
	r.i, r.nanos = i, nanos
}

var (
	weekdays = []string{"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"}
	months   = []string{"january", "february", "march", "april", "may", "june", "july",
		"august", "september", "october", "november", "december"}
)

// name reads one of names, whole or its first three or four letters, and returns its
// number from 1. It returns 0, and does not move, if there is none.
func (r *reader) name(names []string) int {
	end := r.i
	for end < len(r.s) && end-r.i < 10 && isLetter(r.s[end]) {
		end++
	}
	word := r.s[r.i:end]
	if len(word) < 3 {
		return 0
	}
	for i, name := range names {
		if word[0]|0x20 != name[0] || word[1]|0x20 != name[1] || word[2]|0x20 != name[2] {
			continue
		}
		if len(word) == 3 || (len(word) == 4 || len(word) == len(name)) && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)]) {
			r.i = end
			return i + 1
		}
	}
	return 0
}

// capitals returns the word at i if it is all in capital letters.
func (r *reader) capitals(i int) string {
	end := i
	for end < len(r.s) && r.s[end]-'A' < 26 {
		end++
	}
	if end < len(r.s) && (isLetter(r.s[end]) || isDigit(r.s[end])) {
		return ""
	}
	return r.s[i:end]
}

// digits reads exactly n digits, or does not move.
func (r *reader) digits(n int, value *int) bool {
	if len(r.s)-r.i < n {
		return false
	}
	v := 0
	for _, c := range []byte(r.s[r.i : r.i+n]) {
		if !isDigit(c) {
			return false
		}
		v = v*10 + int(c-'0')
	}
	*value, r.i = v, r.i+n
	return true
}

// short reads one or two digits.
func (r *reader) short(value *int) bool { return r.digits(2, value) || r.digits(1, value) }

func (r *reader) peek() byte {
	if r.i < len(r.s) {
		return r.s[r.i]
	}
	return 0
}

func (r *reader) take(c byte) bool {
	if r.i < len(r.s) && r.s[r.i] == c {
		r.i++
		return true
	}
	return false
}

func (r *reader) takeAny(set string) bool {
	return strings.IndexByte(set, r.peek()) >= 0 && r.take(r.peek())
}

func (r *reader) spaces() bool {
	start := r.i
	for r.take(' ') {
	}
	return r.i > start
}

func isLetter(c byte) bool { return (c|0x20)-'a' < 26 }
