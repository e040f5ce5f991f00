package query

import (
	"cmp"
	"strconv"
	"strings"
)

// number is a decimal of any size, held as text so that it compares exactly.
// Its value is sign × 0.digits × 10^exponent, where digits is head then tail.
type number struct {
	sign       int
	head, tail string // no leading zero, and no trailing one
	exponent   int64
}

// maxExponentDigits keeps hexadecimal IDs such as 0e481234 from being numbers, and equal.
const maxExponentDigits = 3

// parseNumber reads an optional sign, digits with an optional decimal point,
// and an optional exponent. Nothing else may be in s.
func parseNumber(s string) (n number, ok bool) {
	n.sign, s = cutSign(s)
	whole, s := cutDigits(s)
	var fraction string
	if strings.HasPrefix(s, ".") {
		fraction, s = cutDigits(s[1:])
	}
	if whole == "" && fraction == "" {
		return number{}, false
	}
	if s != "" {
		if s[0] != 'e' && s[0] != 'E' {
			return number{}, false
		}
		sign, rest := cutSign(s[1:])
		digits, rest := cutDigits(rest)
		if digits == "" || len(digits) > maxExponentDigits || rest != "" {
			return number{}, false
		}
		for i := range len(digits) {
			n.exponent = n.exponent*10 + int64(digits[i]-'0')
		}
		n.exponent *= int64(sign)
	}
	n.head, n.tail = strings.TrimLeft(whole, "0"), strings.TrimRight(fraction, "0")
	n.exponent += int64(len(n.head))
	if n.head == "" {
		significant := strings.TrimLeft(n.tail, "0")
		n.exponent -= int64(len(n.tail) - len(significant))
		n.tail = significant
	}
	if n.tail == "" {
		n.head = strings.TrimRight(n.head, "0")
	}
	if n.head == "" && n.tail == "" {
		return number{}, true
	}
	return n, true
}

func cutSign(s string) (sign int, rest string) {
	if strings.HasPrefix(s, "-") {
		return -1, s[1:]
	}
	return 1, strings.TrimPrefix(s, "+")
}

func cutDigits(s string) (digits, rest string) {
	i := 0
	for i < len(s) && '0' <= s[i] && s[i] <= '9' {
		i++
	}
	return s[:i], s[i:]
}

func (n *number) digits() int { return len(n.head) + len(n.tail) }

func (n *number) digit(i int) byte {
	if i < len(n.head) {
		return n.head[i]
	}
	return n.tail[i-len(n.head)]
}

func (n *number) compare(other *number) int {
	if n.sign != other.sign {
		return cmp.Compare(n.sign, other.sign)
	}
	if n.exponent != other.exponent {
		return n.sign * cmp.Compare(n.exponent, other.exponent)
	}
	for i := range min(n.digits(), other.digits()) {
		if a, b := n.digit(i), other.digit(i); a != b {
			return n.sign * cmp.Compare(a, b)
		}
	}
	return n.sign * cmp.Compare(n.digits(), other.digits())
}

// maxWholeDigits is how many digits strconv reads rightly before a decimal point.
const maxWholeDigits = 800

// Float returns the nearest float64, which may be infinite, if a value is a decimal number with nothing before or after it.
func Float(s string) (nearest float64, ok bool) {
	n, ok := parseNumber(s)
	if !ok {
		return 0, false
	}
	sign := 1
	if len(s) > maxWholeDigits {
		sign, s = n.sign, "0."+n.head+n.tail+"e"+strconv.FormatInt(n.exponent, 10)
	}
	nearest, _ = strconv.ParseFloat(s, 64) // It fails only with an infinity.
	return float64(sign) * nearest, true
}
