package query

import (
	"math/big"
	"regexp"
	"testing"

	"pgregory.net/rapid"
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

func TestNumbersCompareExactly(t *testing.T) {
	numbers := rapid.StringMatching(`[-+]?([019]{1,3}|[019]{0,22}\.[019]{1,3})([eE][-+]?[0-2])?`)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			a, b := numbers.Draw(t, "a"), numbers.Draw(t, "b")
			x, okX := parseNumber(a)
			y, okY := parseNumber(b)
			exactX, _ := new(big.Rat).SetString(a)
			exactY, _ := new(big.Rat).SetString(b)
			if !okX || !okY || x.compare(&y) != exactX.Cmp(exactY) {
				t.Fatalf("%s against %s = %d", a, b, x.compare(&y))
			}
		}
	})
}
