package pattern

import (
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/query"
)

// Sketch is a one-word Bloom filter of what all of a pattern's values have in
// common. It rules out most patterns without a look at their text. Sketches
// live only in memory.
type Sketch uint64

const (
	wordBits = 58
	// mixedBit marks a word that may have both a digit and something else.
	mixedBit Sketch = 1 << wordBits
)

// Covers reports whether s has every bit of need.
func (s Sketch) Covers(need Sketch) bool { return s&need == need }

func wordBit(folded []byte) Sketch { return 1 << (uint64(uint32(xxh3.Hash(folded))) * wordBits >> 32) }

// gapBit marks two words with digits, and this gap between them.
func gapBit(gap string) Sketch {
	switch gap {
	case "-":
		return mixedBit << 1
	case ".":
		return mixedBit << 2
	case ":":
		return mixedBit << 3
	case " ":
		return mixedBit << 4
	}
	return mixedBit << 5
}

// Sketch returns the pattern's sketch.
func (p Pattern) Sketch() (s Sketch) {
	var buf [64]byte
	text, previous := p.Text(), -1
	for start, end := query.NextWord(text, 0); start < end && s != 1<<64-1; start, end = query.NextWord(text, end) {
		word := text[start:end]
		if !HasDigit(word) {
			s, previous = s|wordBit(query.AppendFold(buf[:0], word)), -1
			continue
		}
		if previous >= 0 {
			s |= gapBit(text[previous:start])
		}
		if previous = end; !AllDigits(word) {
			s |= mixedBit
		}
	}
	if !p.OnlyNumbers() {
		s |= mixedBit
	}
	return s
}

// SketchOf returns the bits that a pattern needs if one of its values is to
// have these terms.
func SketchOf(terms []query.Term) (need Sketch) {
	for i, t := range terms {
		switch {
		case !HasDigit(t.Word):
			if t.Whole() && !MayHoldSlot(t.Word) {
				need |= wordBit([]byte(t.Word))
			}
			continue
		case !AllDigits(t.Word):
			need |= mixedBit
		}
		if t.Joined && HasDigit(terms[i-1].Word) {
			need |= gapBit(t.Gap)
		}
	}
	return need
}
