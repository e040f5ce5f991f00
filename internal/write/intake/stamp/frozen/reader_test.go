package frozen

import "strings"

// reader walks over the text of a date and time, filling in civil.
type reader struct {
	s string
	i int
	// whole says that nothing but the timestamp is expected, so that what
	// follows the clock can be trusted to be a zone or a year.
	whole bool
	civil
}

// dateTime reads any of these, with the separators that programs vary:
//
//	2027-01-05T10:00:00.123Z
//	[Tue, ]05 Jan 2027 10:00:00 +0100
//	[Tue ]Jan  5[, 2027] 10:00:00[ CET][ 2027]
func (r *reader) dateTime() bool {
	if countDigits(r.s[r.i:min(r.i+4, len(r.s))]) == 4 {
		return r.yearFirst()
	}
	weekday := r.name(weekdays) > 0
	if weekday {
		r.take(',')
		r.spaces()
	}
	if isDigit(r.peek()) {
		return r.dayFirst()
	}
	return r.monthFirst(weekday)
}

// rfc3339 is a short cut for the commonest value, 2027-01-05T10:00:00.123Z. It
// does not move unless that is all there is.
func (r *reader) rfc3339() bool {
	s := r.s
	if len(s) < 20 || s[len(s)-1] != 'Z' || s[4] != '-' || s[7] != '-' || s[10] != 'T' || s[13] != ':' || s[16] != ':' {
		return false
	}
	var beyond byte // has its high bits set by anything but a digit
	two := func(i int) int {
		a, b := s[i]-'0', s[i+1]-'0'
		beyond |= a | (a + 6) | b | (b + 6)
		return int(a)*10 + int(b)
	}
	r.year, r.month, r.day = two(0)*100+two(2), two(5), two(8)
	r.hour, r.minute, r.second = two(11), two(14), two(17)
	r.i = 19
	if r.fraction(); beyond > 15 || r.i != len(s)-1 {
		r.i, r.civil = 0, civil{}
		return false
	}
	r.hasYear, r.hasOffset = true, true
	return true
}

func (r *reader) yearFirst() bool {
	r.hasYear = r.digits(4, &r.year)
	switch separator := r.peek(); separator {
	case '-', '/', '.':
		r.i++
		if !r.short(&r.month) || !r.take(separator) || !r.short(&r.day) {
			return false
		}
		if !r.take('T') && !r.take(' ') && !r.take('t') && !r.take('_') || !r.clock() {
			return false
		}
	default:
		if !r.digits(2, &r.month) || !r.digits(2, &r.day) || !r.take('T') ||
			!r.digits(2, &r.hour) || !r.digits(2, &r.minute) || !r.digits(2, &r.second) {
			return false
		}
		r.fraction()
	}
	r.zone()
	return true
}

func (r *reader) dayFirst() bool {
	r.short(&r.day)
	separator := r.peek()
	if !r.take(' ') && !r.take('/') && !r.take('-') {
		return false
	}
	r.month = r.name(months)
	r.hasYear = r.month > 0 && r.take(separator) && r.digits(4, &r.year)
	if !r.hasYear || !r.take(' ') && !r.take(':') || !r.clock() {
		return false
	}
	r.zone()
	return true
}

func (r *reader) monthFirst(weekday bool) bool {
	if r.month = r.name(months); r.month == 0 || !r.spaces() || !r.short(&r.day) {
		return false
	}
	r.take(',')
	r.spaces()
	if r.hasYear = r.digits(4, &r.year); r.hasYear {
		r.take(',')
		r.spaces()
	}
	if !r.clock() {
		return false
	}
	// In syslog's layout the next word is the host, whatever it looks like.
	if !r.whole && !weekday && !r.hasYear {
		return true
	}
	r.zone()
	if end := r.i; !r.hasYear {
		if r.hasYear = r.spaces() && r.digits(4, &r.year); !r.hasYear {
			r.i = end
		}
	}
	return true
}

// clock reads 10:00, 10:00:00 or 10:00:00.123, and an AM or PM.
func (r *reader) clock() bool {
	if !r.short(&r.hour) || !r.take(':') || !r.digits(2, &r.minute) {
		return false
	}
	if r.take(':') {
		if !r.digits(2, &r.second) {
			return false
		}
		r.fraction()
	}
	if r.peek() == ' ' && r.hour >= 1 && r.hour <= 12 {
		switch r.capitals(r.i + 1) {
		case "AM":
			r.hour, r.i = r.hour%12, r.i+3
		case "PM":
			r.hour, r.i = r.hour%12+12, r.i+3
		}
	}
	return true
}

func (r *reader) fraction() {
	if c := r.peek(); c != '.' && c != ',' || r.i+1 == len(r.s) || !isDigit(r.s[r.i+1]) {
		return
	}
	s, i, nanos, places := r.s, r.i+1, 0, 0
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

// zone reads Z, an offset or an abbreviation, if there is one.
func (r *reader) zone() {
	if r.take('Z') || r.take('z') {
		r.hasOffset = true
		return
	}
	end := r.i
	spaced := r.take(' ')
	name := r.capitals(r.i)
	if minutes, known := zoneMinutes[name]; known {
		r.i += len(name)
		r.offset, r.hasOffset = minutes*60, true
		if minutes != 0 {
			return
		}
		end, spaced = r.i, false // GMT+0100
	} else if r.whole && len(name) >= 3 && len(name) <= 5 {
		r.i += len(name) // CST or IST, which several zones use
		return
	}
	if !r.numericOffset(spaced && !r.whole) {
		r.i = end
	}
}

// numericOffset reads +01, +0100 or +01:00. A doubtful one might instead be a
// number at the start of the message, so it has to be an offset in real use.
func (r *reader) numericOffset(doubtful bool) bool {
	sign, hours, minutes := 1, 0, 0
	if r.take('-') {
		sign = -1
	} else if !r.take('+') {
		return false
	}
	if !r.digits(2, &hours) {
		return false
	}
	if colon := r.take(':'); !r.digits(2, &minutes) && colon {
		r.i--
	}
	if hours > 23 || minutes > 59 || isDigit(r.peek()) || doubtful && (hours > 14 || minutes%15 != 0 || isLetter(r.peek())) {
		return false
	}
	r.offset, r.hasOffset = sign*(hours*3600+minutes*60), true
	return true
}

// trailer skips what Go ("UTC m=+0.01"), Java ("[Europe/Paris]") and
// JavaScript ("(Central European Time)") write after an offset.
func (r *reader) trailer() {
	r.spaces()
	if c := r.peek(); r.hasOffset && (c == '[' || c == '(' || c == '+' || c == '-' || isLetter(c)) {
		r.i = len(r.s)
	}
}

// zoneMinutes holds the abbreviations that mean one thing nearly everywhere.
var zoneMinutes = map[string]int{
	"Z": 0, "UT": 0, "UTC": 0, "GMT": 0, "WET": 0, "WEST": 60, "BST": 60, "CET": 60, "CEST": 120,
	"EET": 120, "EEST": 180, "SAST": 120, "MSK": 180, "HKT": 480, "SGT": 480, "AWST": 480,
	"JST": 540, "KST": 540, "ACST": 570, "ACDT": 630, "AEST": 600, "AEDT": 660, "NZST": 720, "NZDT": 780,
	"EST": -300, "EDT": -240, "CDT": -300, "MST": -420, "MDT": -360, "PST": -480, "PDT": -420,
	"AKST": -540, "AKDT": -480, "HST": -600,
}

var (
	weekdays = []string{"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"}
	months   = []string{"january", "february", "march", "april", "may", "june", "july",
		"august", "september", "october", "november", "december"}
)

// name reads one of names, whole or its first three letters, and returns its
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
		if word[0]|0x20 == name[0] && (strings.EqualFold(word, name[:3]) || strings.EqualFold(word, name)) {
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

func (r *reader) spaces() bool {
	start := r.i
	for r.take(' ') {
	}
	return r.i > start
}

func isLetter(c byte) bool { return (c|0x20)-'a' < 26 }
