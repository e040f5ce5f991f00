// Package lex finds the words of ASCII text, 64 bytes at a time.
//
// One pass gives a bit for each byte and kind of character. Words are then found
// by arithmetic on those bits, with no branch for each byte:
//
//	text                  order 88 failed
//	letters and digits    111110110111111
//	edges                 1000011011000001     each word's start and end
//
// A word here is a run of ASCII letters and digits, as in a value that is query.Plain.
package lex

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Class says which kinds of character a word has.
type Class uint8

// The kinds of character. OtherLetter is any letter after f.
const (
	Digit Class = 1 << iota
	LowerHex
	UpperHex
	OtherLetter
	// Only Columns have the rest. EndsInLetters is for a word whose last two bytes are letters, and Joined for one that a joiner follows.
	EndsInLetters
	Joined

	classBits = iota
	// Characters is the part of a Class that tells what a word is made of.
	Characters = Digit | LowerHex | UpperHex | OtherLetter
)

// IsJoiner reports whether c makes one ID of two numbers, as in 88-4123.
func IsJoiner(c byte) bool { return c == '-' || c == '_' || c == '/' }

// MinHexLetters is how long a word of only hexadecimal letters must be to be variable.
const MinHexLetters = 4

// Word is text[Start:End].
type Word struct {
	Start, End uint32
	Class      Class
}

// Padding is how many zeros at least follow the text in Scanner.Folded's array, so that a word can be loaded whole.
const Padding = 32

const chunkBytes = 64

// chunk has a bit for each of 64 bytes. odd marks those that may keep a value from being plain.
type chunk struct{ digit, lowerHex, upperHex, otherLetter, odd uint64 }

func (c *chunk) word() uint64 { return c.digit | c.lowerHex | c.upperHex | c.otherLetter }

// Scanner holds the value that was scanned last. The zero value is ready to use.
type Scanner struct {
	// Folded is the value, with its ASCII letters in lower case.
	Folded   []byte
	chunks   []chunk
	words    []Word
	partings []parting
	edges    []edges
}

// Scan reads a value, and reports whether it is query.Plain.
func (s *Scanner) Scan(v string) (plain bool) {
	// The last chunk ends with a zero, so every word ends within the chunks.
	count := len(v)/chunkBytes + 1
	if count > cap(s.chunks) {
		s.chunks, s.Folded = make([]chunk, 2*count), make([]byte, (2*count+1)*chunkBytes)
	}
	s.chunks, s.Folded = s.chunks[:count], s.Folded[:len(v)]
	s.fill(v)
	if MayBeArray(v) {
		return query.Plain(v)
	}
	for i := range s.chunks {
		for odd := s.chunks[i].odd; odd != 0; odd &= odd - 1 {
			if !plainAt(v, i*chunkBytes+bits.TrailingZeros64(odd)) {
				return false
			}
		}
	}
	return true
}

// fillByCopying sets the chunks and Folded, which have the right lengths, to those of v.
func (s *Scanner) fillByCopying(v string) {
	*(*[chunkBytes]byte)(s.Folded[len(v):][:chunkBytes]) = [chunkBytes]byte{}
	copy(s.Folded, v)
	classify(s.chunks, s.Folded[:len(s.chunks)*chunkBytes])
}

// endsWith finds the words that have some kind of character. Adding those
// characters' bits to a run of ones carries a bit to just past the run's end.
type endsWith struct{ carry uint64 }

func (e *endsWith) next(word, kind uint64) (ends uint64) {
	ends, e.carry = bits.Add64(word, kind, e.carry)
	return ends &^ word
}

// Words returns every word, with a Class that tells only of Digit and OtherLetter.
// They are valid until the next call on the Scanner.
func (s *Scanner) Words() []Word {
	words := slices.Grow(s.words[:0], len(s.Folded)/2+1)
	words = words[:cap(words)]
	var digits, others endsWith
	var before uint64
	started, ended := 0, 0
	for i := range s.chunks {
		c, base := &s.chunks[i], i*chunkBytes
		word := c.word()
		follows := word<<1 | before>>63
		for starts := word &^ follows; starts != 0; starts &= starts - 1 {
			words[started].Start = uint32(base + bits.TrailingZeros64(starts))
			started++
		}
		digit, other := digits.next(word, c.digit), others.next(word, c.otherLetter)
		for ends := follows &^ word; ends != 0; ends &= ends - 1 {
			at := bits.TrailingZeros64(ends) & 63
			words[ended].End, words[ended].Class = uint32(base+at), Class(digit>>at&1|other>>at&1<<3)
			ended++
		}
		before = word
	}
	s.words = words[:ended]
	return s.words
}

// variableEnds returns the bit just past each variable word that ends in a chunk. word and before have the letters and digits
// of that chunk and the one before. digit and other have the bit just past each word with such a character.
func variableEnds(word, before, digit, other uint64) uint64 {
	long := (word<<1 | before>>63) & (word<<2 | before>>62) & (word<<3 | before>>61) & (word<<MinHexLetters | before>>(64-MinHexLetters))
	return digit | long&^word&^other
}

// Variables returns the words that have a digit, or are MinHexLetters or more
// hexadecimal letters. They are valid until the next call on the Scanner.
func (s *Scanner) Variables() []Word {
	words := s.words[:0]
	var digits, lowers, uppers, others endsWith
	var before uint64
	lastStart := 0 // of the words in earlier chunks
	for i := range s.chunks {
		c, base := &s.chunks[i], i*chunkBytes
		word := c.word()
		follows := word<<1 | before>>63
		starts := word &^ follows
		digit, other := digits.next(word, c.digit), others.next(word, c.otherLetter)
		lower, upper := lowers.next(word, c.lowerHex), uppers.next(word, c.upperHex)
		for ends := variableEnds(word, before, digit, other); ends != 0; ends &= ends - 1 {
			at, start := bits.TrailingZeros64(ends)&63, lastStart
			if earlier := starts & (1<<at - 1); earlier != 0 {
				start = base + bits.Len64(earlier) - 1
			}
			class := digit>>at&1 | lower>>at&1<<1 | upper>>at&1<<2 | other>>at&1<<3
			words = append(words, Word{uint32(start), uint32(base + at), Class(class)})
		}
		if starts != 0 {
			lastStart = base + bits.Len64(starts) - 1
		}
		before = word
	}
	s.words = words
	return words
}
