package syntax

import (
	"math/bits"
	expression "regexp/syntax"
	"slices"
	"unicode"
)

// Each term is tried against dozens of habits, and nearly all need a character that the query lacks.

// characters is a set. Its last member stands for all from unicode.MaxASCII on.
type characters [2]uint64

func charactersOf(text string) (set characters) {
	for _, r := range text {
		set.add(r, r)
	}
	return set
}

func (set *characters) add(first, last rune) {
	for r := min(first, unicode.MaxASCII); r <= min(last, unicode.MaxASCII); r++ {
		set[r/64] |= 1 << (r % 64)
	}
}

func (set *characters) size() int { return bits.OnesCount64(set[0]) + bits.OnesCount64(set[1]) }

// meets reports whether the set has a member of each of the others.
func (set *characters) meets(needs []characters) bool {
	return !slices.ContainsFunc(needs, func(need characters) bool { return set[0]&need[0]|set[1]&need[1] == 0 })
}

// neededBy returns sets, each of which has a character of any text that a valid expression matches.
func neededBy(expr string) []characters {
	parsed, err := expression.Parse(expr, expression.Perl)
	if err != nil {
		panic(err)
	}
	return neededByPart(parsed)
}

func neededByPart(part *expression.Regexp) (needs []characters) {
	var set characters
	switch part.Op {
	case expression.OpLiteral:
		for _, r := range part.Rune {
			set = charactersOf(string(r))
			for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
				set.add(other, other)
			}
			needs = append(needs, set)
		}
	case expression.OpCharClass:
		for span := range slices.Chunk(part.Rune, 2) {
			set.add(span[0], span[1])
		}
		needs = append(needs, set)
	case expression.OpConcat, expression.OpCapture, expression.OpPlus:
		for _, sub := range part.Sub {
			needs = append(needs, neededByPart(sub)...)
		}
	case expression.OpAlternate:
		for _, sub := range part.Sub {
			sets := neededByPart(sub)
			if len(sets) == 0 {
				return nil
			}
			least := slices.MinFunc(sets, func(a, b characters) int { return a.size() - b.size() })
			set = characters{set[0] | least[0], set[1] | least[1]}
		}
		needs = append(needs, set)
	default:
	}
	return needs
}
