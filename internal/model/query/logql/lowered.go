package logql

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
)

// onceLowered returns an expression for the texts that, once in lower case, equal a value or fit it as an expression.
func onceLowered(value string, isExpression bool) string {
	if !isExpression {
		value = regexp.QuoteMeta(value)
	}
	tree, err := syntax.Parse(value, syntax.Perl|syntax.DotNL)
	if err != nil {
		return value // Whoever compiles it reports that.
	}
	admitCapitals(tree)
	return spell(tree)
}

// spell is String, which takes milliseconds for each wide class, to see whether case matters to it. It spoils the tree.
func spell(tree *syntax.Regexp) string {
	const placeholder = "(?P<class>)"
	var classes []string
	var takeClasses func(re *syntax.Regexp)
	takeClasses = func(re *syntax.Regexp) {
		for _, sub := range re.Sub {
			takeClasses(sub)
		}
		re.Name = ""
		if re.Op == syntax.OpCharClass && len(re.Rune) > 0 {
			classes = append(classes, spellClass(re.Rune))
			*re = syntax.Regexp{Op: syntax.OpCapture, Name: "class", Sub: []*syntax.Regexp{{Op: syntax.OpEmptyMatch}}}
		}
	}
	takeClasses(tree)
	parts := strings.Split(tree.String(), placeholder)
	for i, class := range classes {
		parts[i] += class
	}
	return strings.Join(parts, "")
}

// spellClass names what a wide class lacks, since wide ranges count as costly.
func spellClass(ranges []rune) string {
	text := []byte("(?-i:[")
	if last := len(ranges) - 1; last > 1 && ranges[0] == 0 && ranges[last] == unicode.MaxRune {
		var gaps []rune
		for bounds := range slices.Chunk(ranges[1:last], 2) {
			gaps = append(gaps, bounds[0]+1, bounds[1]-1)
		}
		text, ranges = append(text, '^'), gaps
	}
	for bounds := range slices.Chunk(ranges, 2) {
		text = fmt.Appendf(text, `\x{%x}-\x{%x}`, bounds[0], bounds[1])
	}
	return string(text) + "])"
}

// admitCapitals has an expression treat each capital as it does the small letter.
func admitCapitals(re *syntax.Regexp) {
	for _, sub := range re.Sub {
		admitCapitals(sub)
	}
	switch {
	case re.Op == syntax.OpLiteral && re.Flags&syntax.FoldCase == 0 && slices.ContainsFunc(re.Rune, unicode.IsUpper):
		*re = syntax.Regexp{Op: syntax.OpNoMatch}
	case re.Op == syntax.OpLiteral:
		re.Flags |= syntax.FoldCase
	case re.Op == syntax.OpCharClass:
		var before, capitals, after []rune
		for bounds := range slices.Chunk(re.Rune, 2) {
			low, high := bounds[0], bounds[1]
			before = appendRange(before, low, min(high, 'A'-1))
			capitals = appendRange(capitals, max(low, 'a')-'a'+'A', min(high, 'z')-'a'+'A')
			after = appendRange(after, max(low, 'Z'+1), high)
		}
		re.Rune = before
		for bounds := range slices.Chunk(append(capitals, after...), 2) {
			re.Rune = appendRange(re.Rune, bounds[0], bounds[1])
		}
	}
}

// appendRange joins neighbours, since package syntax misprints a class that has any.
func appendRange(ranges []rune, low, high rune) []rune {
	if low > high {
		return ranges
	}
	if last := len(ranges) - 1; last > 0 && ranges[last]+1 == low {
		return append(ranges[:last], high)
	}
	return append(ranges, low, high)
}
