// Package pattern stores values that share a pattern as just the words in which they differ.
//
// A value's pattern is the value with each variable word replaced by a slot:
//
//	value    payment failed for order 88-4123 after 30ms
//	pattern  payment failed for order _-_ after _
//	slots    88, 4123, 30ms
//
// Whether a word is variable depends on that word alone, whatever its case. So
// a query splits exactly as the values that contain it do. To find
// "order 88-4123", look for "order _-_" among the patterns, and where it stands
// compare two slots with 88 and 4123. No value has to be spelled out.
//
// Only values that are query.Plain are stored this way.
package pattern

import (
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// A plain value is ASCII, so other bytes are free to mark a slot and a pattern's end.
const (
	slotMark = lex.SlotMark
	endMark  = 0x81
	// oneSlot is the pattern of a variable word.
	oneSlot = "\x80"
)

// Class says which kinds of character a word has.
type Class uint8

const (
	digit       = Class(lex.Digit)
	lowerHex    = Class(lex.LowerHex)
	upperHex    = Class(lex.UpperHex)
	otherLetter = Class(lex.OtherLetter)
)

var classes = func() (table [256]Class) {
	for c := range byte(0x80) {
		switch {
		case '0' <= c && c <= '9':
			table[c] = digit
		case 'a' <= c && c <= 'f':
			table[c] = lowerHex
		case 'A' <= c && c <= 'F':
			table[c] = upperHex
		case 'a' <= c|0x20 && c|0x20 <= 'z':
			table[c] = otherLetter
		}
	}
	return table
}()

// HasDigit reports whether the word has a digit.
func (c Class) HasDigit() bool { return c&digit != 0 }

// IsNumber reports whether the word has only digits.
func (c Class) IsNumber() bool { return c == digit }

// ClassOf returns the kinds of ASCII letter and digit in s.
func ClassOf(s string) (class Class) {
	for i := range len(s) {
		class |= classes[s[i]]
	}
	return class
}

// NextWord returns the bounds of the first run of ASCII letters and digits in
// s[from:], or len(s) twice if there is none.
func NextWord(s string, from int) (start, end int, class Class) {
	for from < len(s) && classes[s[from]] == 0 {
		from++
	}
	for end = from; end < len(s) && classes[s[end]] != 0; end++ {
		class |= classes[s[end]]
	}
	return from, end, class
}

// isVariable reports whether a word has a digit, or is four or more hexadecimal
// letters, as one part in fifty of a UUID is.
func isVariable(size int, class Class) bool {
	return class.HasDigit() || class&otherLetter == 0 && size >= lex.MinHexLetters
}

// Append appends the pattern of v.
func Append(dst []byte, v string) []byte {
	var s lex.Scanner
	s.Scan(v)
	var words []byte
	s.Split(v, &dst, &words)
	return dst
}

// isEdge reports whether a word of a pattern may start or end at an offset.
func isEdge(pattern []byte, at int) bool {
	return at == 0 || at == len(pattern) || classes[pattern[at-1]] == 0 || classes[pattern[at]] == 0
}

// Slots returns how many slots a pattern has.
func Slots(pattern string) int { return strings.Count(pattern, "\x80") }
