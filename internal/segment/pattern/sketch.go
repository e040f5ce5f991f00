package pattern

import (
	"strings"

	"github.com/shardlight/shardlight/internal/query"
)

// Sketch is a small Bloom filter of the trigrams in a pattern's folded text,
// where a run of digits counts as one character. It rules out most patterns
// without a look at their text. Sketches live only in memory.
type Sketch [8]uint64

// The lowest bits of a sketch are flags.
const (
	hasHex = 1 << iota
	hasWord
	// irregular marks text with a digit that is not a slot, or with a character
	// that folds to ASCII.
	irregular
	flags = 1<<iota - 1
)

// maxSketched is the length past which text would set most bits anyway.
const maxSketched = 2048

const allBits = 1<<64 - 1

// anySketch rules nothing out.
var anySketch = Sketch{allBits, allBits, allBits, allBits, allBits, allBits, allBits, allBits}

// Include makes s the sketch of other's patterns too.
func (s *Sketch) Include(other *Sketch) {
	for i := range s {
		s[i] |= other[i]
	}
}

// Regular reports whether every run of letters and digits that has a digit is
// kept in slots, in every value.
func (s *Sketch) Regular() bool { return s[0]&irregular == 0 }

// OnlyNumbers reports whether every slot is a Number.
func (s *Sketch) OnlyNumbers() bool { return s[0]&(hasHex|hasWord) == 0 }

// add adds the trigrams of text, whose characters beyond ASCII are folded. It
// returns how many digits text has.
func (s *Sketch) add(text string) (digits int) {
	var gram uint32
	flagged := s[0] & flags
	for i := range len(text) {
		c := uint32(text[i]) | 0x20 // folds letters, and does no harm to the rest
		if classes[text[i]] == digit {
			if digits++; i > 0 && classes[text[i-1]] == digit {
				continue
			}
			c = Filler
		}
		if gram = gram<<8&0xffffff | c; gram > 0xffff {
			bit := gram * 0x9e3779b1 >> 23
			s[bit>>6] |= 1 << (bit & 63)
		}
	}
	s[0] = s[0]&^flags | flagged
	return digits
}

// Sketch returns the pattern's sketch.
func (p Pattern) Sketch() (s Sketch) {
	text := p.Text()
	for i := range p.Slots() {
		if _, kind := p.Slot(i); kind == Word {
			s[0] |= hasWord
		} else if kind != Number {
			s[0] |= hasHex
		}
	}
	if !query.IsASCII(text) {
		if strings.ContainsAny(text, "\u212a\u017f") {
			s[0] |= irregular
		}
		text = query.Fold(text)
	}
	if s.add(text) > p.Slots() {
		s[0] |= irregular
	}
	return s
}

// Need is the bits that a sketch must have if a value is to contain some text.
// Slots may hide that text's letters, so there is one for each mix of slots.
type Need [(hasHex | hasWord) + 1]Sketch

// Met reports whether a pattern with this sketch could have the text.
func (n *Need) Met(s *Sketch) bool {
	need := &n[s[0]&(hasHex|hasWord)]
	return need[0]&^s[0]|need[1]&^s[1]|need[2]&^s[2]|need[3]&^s[3]|need[4]&^s[4]|need[5]&^s[5]|need[6]&^s[6]|need[7]&^s[7] == 0
}

// NeedOf returns the need for values that contain all of needles, which are
// folded. whole says that they begin and end at word boundaries there.
func NeedOf(needles []string, whole bool) (n Need) {
	for _, needle := range needles {
		n[0].add(needle)
		n[hasHex].addOutside(needle, whole, digit|lowerHexLetter)
		n[hasWord].addOutside(needle, whole, digit|lowerHexLetter|otherLetter)
	}
	n[hasHex|hasWord] = n[hasWord]
	return n
}

// addOutside adds the trigrams of text that touch nothing which a slot of these
// classes could hide.
func (s *Sketch) addOutside(text string, whole bool, hidden uint8) {
	from := 0
	for start, end := NextRun(text, 0); start < end; start, end = NextRun(text, end) {
		if whole && !MayHoldSlot(text[start:end]) {
			continue
		}
		for i := start; i < end; i++ {
			if classes[text[i]]&hidden != 0 {
				s.add(text[from:i])
				from = i + 1
			}
		}
	}
	s.add(text[from:])
}
