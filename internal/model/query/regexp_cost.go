package query

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Package regexp takes long to parse a few things, and cannot be interrupted. So
// their cost is estimated from an expression's text, before it is parsed. The unit
// is one character of a range whose other cases are looked up: about 70 ns.
const (
	maxParseCost     = 300_000
	unicodeClassCost = 1500 // \pL has 650 ranges, which are copied and sorted
	namedClassCost   = 300  // [:alpha:], whose end is looked for in all that follows
	perlClassCost    = 100  // \W, whose letters' other cases are looked up
	// Only the characters between these have other cases.
	firstCased, lastCased = 0x41, 0x1e943
)

var (
	ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)
	// rangeAtom is one character of a class, however it is written.
	rangeAtom = regexp.MustCompile(`(?s)\\x\{[0-9a-fA-F]+\}|\\?.`)
)

// parseCostOf may overestimate, as it takes every a-b for a range.
func parseCostOf(expr string) int {
	cost := unicodeClassCost*(strings.Count(expr, `\p`)+strings.Count(expr, `\P`)) + namedClassCost*strings.Count(expr, "[:")
	if !ignoresCase.MatchString(expr) {
		return cost
	}
	cost += perlClassCost * (strings.Count(expr, `\w`) + strings.Count(expr, `\W`))
	atoms := rangeAtom.FindAllString(expr, -1)
	for i := 1; i+1 < len(atoms); i++ {
		if atoms[i] == "-" {
			// A short escape at the low end, such as \x41, reads as its last digit: too low, which is safe.
			low, high := max(codePointOf(atoms[i-1]), firstCased), min(codePointOf(atoms[i+1]), lastCased)
			cost += max(0, high-low)
		}
	}
	return cost
}

func codePointOf(atom string) int {
	if hex, ok := strings.CutPrefix(atom, `\x{`); ok {
		value, _ := strconv.ParseInt(strings.TrimSuffix(hex, "}"), 16, 32) // the largest, if it overflows
		return int(value)
	}
	if len(atom) == 2 && atom[0] == '\\' {
		return 0o777 // the most that an escape such as \xff or \777 can be
	}
	r, _ := utf8.DecodeLastRuneInString(atom)
	return int(r)
}
