package frozen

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
