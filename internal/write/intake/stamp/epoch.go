package stamp

import (
	"math"
	"strconv"
	"strings"
)

// epoch reads a decimal number, whose size gives its unit: 9 to 11 whole
// digits are seconds, and each further 3 the next finer unit. That covers 1973
// onwards. A smaller number is far more often a duration than a time.
func epoch(s string) (int64, bool) {
	s = strings.TrimRight(s, " ")
	whole := s[:countDigits(s)]
	s = s[len(whole):]
	fraction := ""
	if s != "" && (s[0] == '.' || s[0] == ',') {
		fraction = s[1 : 1+countDigits(s[1:])]
		s = s[1+len(fraction):]
	}
	if whole == "" || whole[0] == '0' {
		return 0, false
	}
	magnitude := len(whole)
	if s != "" {
		if s[0] != 'e' && s[0] != 'E' {
			return 0, false
		}
		exponent, err := strconv.ParseInt(s[1:], 10, 8)
		if err != nil {
			return 0, false
		}
		magnitude += int(exponent)
	}
	if magnitude < 9 || magnitude > 19 {
		return 0, false
	}
	length := 18 + magnitude%3 // of the same time in nanoseconds
	if length > 19 {
		return 0, false
	}
	var nanos uint64
	for i := range length {
		digit := byte('0')
		if i < len(whole) {
			digit = whole[i]
		} else if i-len(whole) < len(fraction) {
			digit = fraction[i-len(whole)]
		}
		nanos = nanos*10 + uint64(digit-'0')
	}
	return int64(nanos), nanos < math.MaxInt64
}

func countDigits(s string) int {
	n := 0
	for n < len(s) && isDigit(s[n]) {
		n++
	}
	return n
}

func isDigit(c byte) bool { return c-'0' < 10 }

// EpochPrefix reads a count since 1970 at the start of s, and returns its
// length. In running text most long numbers are something else, so it takes
// only 10, 13, 16 or 19 digits that fall between 2001 and 2033, and that are
// not later than the text.
func (c Context) EpochPrefix(s string) (Stamp, int, bool) {
	n := countDigits(s)
	if n < 10 || n%3 != 1 || s[0] != '1' {
		return Stamp{}, 0, false
	}
	if startsDottedNumber(s[n:]) {
		n += 1 + countDigits(s[n+1:])
	}
	nanos, ok := epoch(s[:n])
	if !ok || n < len(s) && isLetter(s[n]) || c.Written != 0 && nanos > c.Written+nanosPerDay {
		return Stamp{}, 0, false
	}
	return Stamp{Nanos: nanos}, n, true
}
