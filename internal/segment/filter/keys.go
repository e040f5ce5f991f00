package filter

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// A key is the hash of some folded text. A block's filter has a key for
//
//   - each word, except short ones that look like numbers, which nearly every
//     block would have;
//   - each two numbers joined by "-", "_" or "/", such as 88-4123, whose halves
//     are common and whose whole is not, unless neither has 3 digits;
//   - each other word joined to a number by "-", such as web-17.
//
// These rules are part of the segment format. Most keys are of numbers and IDs,
// so those are defined by their cells, and sealing need not spell them.
const (
	minNumberKey = 6
	// maxDigits keeps numbers apart from IDs, which have 16 digits.
	maxDigits = 15
	// These are the largest Number cells of 2, 5 and 15 digits.
	twoDigits, fiveDigits, mostDigits = 110, 111_110, 1_111_111_111_111_110

	fullHex = pattern.LowerHex + 15
	// maxLeafKeys bounds the reads that one pasted paragraph costs for each block.
	maxLeafKeys = 3
)

func mix(first, last uint64) uint64 {
	for _, v := range [...]uint64{last, 0} {
		first = (first ^ first>>32) * 0xd6e8feb86659fd93
		first = (first^first>>29)*0x9e3779b97f4a7c15 + v
	}
	return first ^ first>>32
}

// numberOf returns the cell of a word of up to maxDigits digits, or else 0.
func numberOf(word string) uint64 {
	if cell, n := pattern.Number.Take(word); n == len(word) && n <= maxDigits {
		return cell
	}
	return 0
}

func numberKey(cell uint64) (key uint64, ok bool) { return mix(cell, 0), cell > fiveDigits }

// wordKey returns the key of a folded word, if it has one.
func wordKey(word string) (key uint64, ok bool) {
	if len(word) < minNumberKey && pattern.MayHoldSlot(word) {
		return 0, false
	}
	if cell := numberOf(word); cell != 0 {
		return numberKey(cell)
	}
	if len(word) == 16 || len(word) == 32 {
		first, n := fullHex.Take(word)
		last, m := fullHex.Take(word[len(word)-16:])
		if n > 0 && m > 0 {
			return mix(first, last), true
		}
	}
	return xxh3.HashString(word), true
}

func isJoiner(gap string) bool { return gap == "-" || gap == "_" || gap == "/" }

// lead returns what stands for the first of two joined words, which is folded,
// or 0 if it and the joiner begin no pair.
func lead(word string, joiner byte) uint64 {
	cell := numberOf(word)
	if cell == 0 && joiner == '-' {
		return xxh3.HashString(word) | 1<<63
	}
	return cell
}

// pairKey returns the key of a lead and a number's cell, if they have one.
func pairKey(lead uint64, joiner byte, cell uint64) (key uint64, ok bool) {
	return mix(lead, cell<<8|uint64(joiner)), lead != 0 && cell != 0 && max(lead, cell) > twoDigits
}

// termKeys returns the most telling keys of a value that has these terms.
func termKeys(terms []query.Term) (keys []uint64) {
	type ranked struct {
		key    uint64
		rarity int
	}
	var all []ranked
	for i, t := range terms {
		if !t.Whole() {
			continue
		}
		rarity := min(len(t.Word), 100)
		if pattern.HasDigit(t.Word) {
			rarity += 100
		}
		if key, ok := wordKey(t.Word); ok {
			all = append(all, ranked{key, rarity})
		}
		if t.Joined && terms[i-1].Whole() && isJoiner(t.Gap) {
			if key, ok := pairKey(lead(terms[i-1].Word, t.Gap[0]), t.Gap[0], numberOf(t.Word)); ok {
				all = append(all, ranked{key, rarity + 1 + len(terms[i-1].Word)})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return b.rarity - a.rarity })
	for _, r := range all[:min(len(all), maxLeafKeys)] {
		keys = append(keys, r.key)
	}
	return keys
}
