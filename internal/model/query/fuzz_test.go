package query

import (
	"math/big"
	"regexp"
	"testing"
)

// Numbers compare as exact fractions do.
func FuzzNumbers(f *testing.F) {
	f.Add("-001.50e2", "-150")
	f.Add("9007199254740993", ".9007199254740992E16")
	decimal := regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?$`)
	f.Fuzz(func(t *testing.T, a, b string) {
		x, okA := parseNumber(a)
		y, okB := parseNumber(b)
		if okA != decimal.MatchString(a) {
			t.Fatalf("%q is a number: %t", a, okA)
		}
		if !okA || !okB {
			return
		}
		exactA, _ := new(big.Rat).SetString(a)
		exactB, _ := new(big.Rat).SetString(b)
		if got := x.compare(&y); got != exactA.Cmp(exactB) {
			t.Fatalf("%q against %q is %d", a, b, got)
		}
	})
}
