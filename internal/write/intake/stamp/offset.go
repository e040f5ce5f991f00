package stamp

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// zone reads Z, an offset or an abbreviation, if there is one.
func (r *reader) zone() {
	if r.take('Z') || r.take('z') {
		r.hasOffset = true
		return
	}
	end := r.i
	if !r.whole && r.startsOtherWord() {
		return
	}
	spaced := r.take(' ')
	if !spaced && strings.HasPrefix(r.s[r.i:], noBreakSpace) {
		r.i, spaced = r.i+len(noBreakSpace), true
	}
	name := r.capitals(r.i)
	minutes, known := 0, false
	if name != "" {
		minutes, known = zoneMinutes[name]
	}
	if !known && spaced && isLetter(r.peek()) {
		r.place = r.placeName()
		if r.place != nil {
			r.hasOffset = true
			return
		}
		if word, offset, ok := r.rareZone(); ok {
			name, minutes, known = word, offset, true
		} else if r.whole {
			minutes, known = certainZone(name)
		}
	}
	// A number after UTC or GMT is an offset.
	if rest := r.s[r.i+len(name):]; known && continuesName(rest) && (minutes != 0 || !isDigit(rest[1])) {
		r.i = end
		return
	}
	if known {
		r.i += len(name)
		r.offset, r.hasOffset = minutes*60, true
		if minutes != 0 {
			return
		}
		end, spaced = r.i, false // GMT+0100
		if r.shortOffset() {
			return
		}
		// UTC +05:30. In a line, a number that stands apart is an offset only if it has a colon.
		if rest := r.s[r.i:]; len(rest) >= len(" +0100") && rest[0] == ' ' && (r.whole || rest[4] == ':') {
			r.i, spaced = r.i+1, true
		}
	} else if r.whole && len(name) >= 3 && len(name) <= 5 {
		r.i, r.unreadZone, r.firstMeaning = r.i+len(name), true, firstMeaning(name) // CST or IST, which several zones use
		return
	}
	// In a line, these are left in the text, where they may be a host's name.
	if first := firstMeaning(name); first != 0 && r.hasYear {
		r.unreadZone, r.firstMeaning = true, first
	}
	colon := r.i+len("+01") < len(r.s) && r.s[r.i+len("+01")] == ':'
	if !r.numericOffset(!r.whole && (spaced || !known && !colon)) {
		r.i = end
	}
}

// startsOtherWord dismisses most of the words that follow a line's clock. After one with no year, only capitals can be a zone.
func (r *reader) startsOtherWord() bool {
	rest := r.s[r.i:]
	if len(rest) < 3 || rest[0] != ' ' || rest[1] == '+' || rest[1] == '-' || rest[1] == 'Z' {
		return false
	}
	return !startsZone[rest[1]%32][rest[2]%32] || !r.hasYear && rest[1] >= 'a'
}

// shortOffset reads the +2 or +5:30 that may follow UTC or GMT.
func (r *reader) shortOffset() bool {
	sign := r.peek()
	if sign != '+' && sign != '-' || countDigits(r.s[r.i+1:]) != 1 {
		return false
	}
	hours, minutes := int(r.s[r.i+1]-'0'), 0
	r.i += 2
	if r.take(':') && !r.digits(2, &minutes) {
		r.i--
	}
	r.offset = hours*3600 + minutes*60
	if sign == '-' {
		r.offset = -r.offset
	}
	return true
}

// numericOffset reads +01, +0100 or +01:00. An ambiguous one might instead be a
// number at the start of the message, so it has to be an offset in real use.
func (r *reader) numericOffset(ambiguous bool) bool {
	sign, hours, minutes := 1, 0, 0
	attached := r.i > 0 && isDigit(r.s[r.i-1])
	if r.take('-') {
		sign = -1
	} else if !r.take('+') {
		return false
	}
	if !r.digits(2, &hours) {
		return false
	}
	colon, short := r.take(':'), !r.digits(2, &minutes)
	if colon && short {
		r.i--
	}
	if hours > 23 || minutes > 59 || isDigit(r.peek()) || ambiguous && (hours > 14 || minutes%15 != 0 || !attached && isLetter(r.peek()) || isQuantity(r.s[r.i:], short && !attached)) {
		return false
	}
	r.offset, r.hasOffset = sign*(hours*3600+minutes*60), true
	return true
}

// units show the number before them to be a quantity. A vote cannot, since every line of a log may start with the same one.
var units = []string{"ns", "us", "ms", "s", "sec", "secs", "seconds", "min", "minutes", "bytes", "KB", "MB", "GB", "dB", "dBm", "C", "F", "%", "°C", "°F"}

// isQuantity reports whether a number is one, given the text after it, as in 12.5, 12% or 12 ms.
// Only a short number that stands apart can have a unit: in "+0100 F", that letter is a level.
func isQuantity(after string, mayHaveUnit bool) bool {
	word, _, _ := strings.Cut(strings.TrimPrefix(after, " "), " ")
	return strings.HasPrefix(after, "%") || strings.HasPrefix(after, "°") || startsDottedNumber(after) || mayHaveUnit && slices.Contains(units, word)
}

// onlyAZone matches a trailer that has nothing but a zone's name, and Go's monotonic clock.
var onlyAZone = regexp.MustCompile(`^ *([\[(]?(UTC|MSK|[A-Z]{2,3}T)[\])]?|[+-]\d\d(\d\d)?|\[[A-Z][a-z]+(/[A-Z][A-Za-z_-]+)+\]|\(([A-Z][a-z]+ )+Time\))? *(m=[+-][\d.]+)?$`)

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

// startsZone marks the first two letters, in either case, of every name that may be a zone's. It spares most words the search.
var startsZone = func() (set [32][32]bool) {
	names := slices.Concat(areas, slices.Collect(maps.Keys(zoneMinutes)), slices.Collect(maps.Keys(wordZones)))
	for _, m := range meanings {
		names = append(names, m.name)
	}
	for _, name := range names {
		if len(name) >= 2 {
			set[name[0]%32][name[1]%32] = true
		}
	}
	return set
}()
