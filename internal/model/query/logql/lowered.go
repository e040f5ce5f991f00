package logql

import (
	"regexp"
	"regexp/syntax"
	"slices"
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
	return tree.String()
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
