// Package pattern splits a value into the text that repeats from line to line,
// its pattern, and the numbers that do not, its cells:
//
//	value    payment failed for order 88-4123 after 30ms
//	pattern  payment failed for order 0-0 after 0ms       with 3 slots
//	cells    "88", "4123", "30", each coded as a uint64
//
// Rendering a pattern with its cells gives back the value, byte for byte.
//
// Searches work on patterns, and rely on these rules and no others. A slot
// stands for ASCII letters and digits, and is never part of a terminal escape.
// A run of letters and digits is kept in one of four ways:
//
//   - as text;
//   - if it has one stretch of digits, as a Number with any letters as text;
//   - if it has a digit and a letter, and no character that folds to ASCII comes
//     next, as Words, all but the last of them full;
//   - if it is 4 or more hexadecimal digits, as hexadecimal slots, all but the
//     last of them full.
package pattern

import (
	"encoding/binary"
	"math/bits"
)

// Pattern is the text of a value, with a Filler in place of each slot.
//
//	| slots (1) | offset (1), Kind (1) for each slot | text |
type Pattern string

// Filler marks a slot in a pattern's text. As it is a word character, the text
// has its word boundaries where every value of that pattern has them.
const Filler = '0'

// MaxSlots is the most slots in a pattern. What follows them stays text.
const MaxSlots = 32

// Kind says how a slot's cell is spelled.
type Kind uint8

const (
	// Number is 1 to 19 digits, counted in bijective base 10 ("0" is 1, "9" is
	// 10, "00" is 11), which keeps leading zeros and wastes no codes.
	Number Kind = 0
	// Word is 1 to 8 letters and digits, the first in the lowest byte.
	Word Kind = 1
	// LowerHex and UpperHex, plus n-1, are n hexadecimal digits, at most 16.
	LowerHex Kind = 0x10
	UpperHex Kind = 0x20

	// MaxDigits is the length of the longest Number.
	MaxDigits = 19
	wordBytes = 8
	hexDigits = 16
)

// HexLen is the number of digits of a hexadecimal kind.
func (k Kind) HexLen() int { return int(k&15) + 1 }

// Slots is the number of slots, and of cells.
func (p Pattern) Slots() int { return int(p[0]) }

// Slot returns where slot i lies in the text, and its kind.
func (p Pattern) Slot(i int) (offset int, kind Kind) { return int(p[1+2*i]), Kind(p[2+2*i]) }

// Text is the value itself if there are no slots.
func (p Pattern) Text() string { return string(p[1+2*int(p[0]):]) }

// Literal returns the text before slot i, or with i == Slots, after the last.
func (p Pattern) Literal(i int) string {
	text := p.Text()
	if i < p.Slots() {
		text = text[:p[1+2*i]]
	}
	if i > 0 {
		text = text[int(p[2*i-1])+1:]
	}
	return text
}

// OnlyNumbers reports whether every slot is a Number.
func (p Pattern) OnlyNumbers() bool {
	for i := range p.Slots() {
		if _, kind := p.Slot(i); kind != Number {
			return false
		}
	}
	return true
}

// Valid reports whether the other methods are safe to call.
func (p Pattern) Valid() bool {
	if p == "" || p.Slots() > MaxSlots || len(p) <= 2*p.Slots() {
		return false
	}
	previous := -1
	for i := range p.Slots() {
		offset, kind := p.Slot(i)
		if offset <= previous || offset >= len(p.Text()) || kind > Word && (kind < LowerHex || kind >= UpperHex+hexDigits) {
			return false
		}
		previous = offset
	}
	return true
}

// Render appends the value that has these cells.
func (p Pattern) Render(dst []byte, cells []uint64) []byte {
	text, from := p.Text(), 0
	for i, cell := range cells {
		offset, kind := p.Slot(i)
		dst, from = kind.Append(append(dst, text[from:offset]...), cell), offset+1
	}
	return append(dst, text[from:]...)
}

// Append appends a cell's spelling.
func (k Kind) Append(dst []byte, cell uint64) []byte {
	switch k {
	case Number:
		return appendNumber(dst, cell)
	case Word:
		return binary.LittleEndian.AppendUint64(dst, cell)[:len(dst)+(bits.Len64(cell)+7)/8]
	}
	letters := uint64('a' - '9' - 1)
	if k >= UpperHex {
		letters = 'A' - '9' - 1
	}
	cell <<= 4 * (hexDigits - k.HexLen())
	out := binary.BigEndian.AppendUint64(dst, spellHex(cell>>32, letters))
	return binary.BigEndian.AppendUint64(out, spellHex(cell&(1<<32-1), letters))[:len(dst)+k.HexLen()]
}

func appendNumber(dst []byte, cell uint64) []byte {
	if cell > 111_111_110 { // over 8 digits
		return append(appendNumber(dst, (cell-1)/10), '0'+byte((cell-1)%10))
	}
	var digits uint64
	n := 0
	for v := uint32(cell); v > 0; v = (v - 1) / 10 {
		digits = digits<<8 | uint64('0'+(v-1)%10)
		n++
	}
	return binary.LittleEndian.AppendUint64(dst, digits)[:len(dst)+n]
}

const lowBits = 0x0101010101010101

// spellHex turns 8 nibbles into 8 characters, all at once.
func spellHex(v, letters uint64) uint64 {
	v = (v<<16 | v) & 0x0000ffff0000ffff
	v = (v<<8 | v) & 0x00ff00ff00ff00ff
	v = (v<<4 | v) & (0x0f * lowBits)
	return v + '0'*lowBits + (v+6*lowBits)>>4&lowBits*letters
}

// Take reads as much from the start of s as a slot of this kind would hold,
// without regard to a hexadecimal kind's case. n is 0 if the slot cannot be here.
func (k Kind) Take(s string) (cell uint64, n int) {
	switch k {
	case Number:
		for ; n < len(s) && classes[s[n]] == digit; n++ {
			cell = cell*10 + uint64(s[n]-'0') + 1
		}
		if n > MaxDigits {
			return 0, 0
		}
	case Word:
		for ; n < min(len(s), wordBytes) && classes[s[n]] != 0; n++ {
			cell |= uint64(s[n]) << (8 * n)
		}
	default:
		if n = k.HexLen(); len(s) < n || classOf(s[:n])&(otherLetter|notWord) != 0 {
			return 0, 0
		}
		cell = parseHex(s[:n])
	}
	return cell, n
}

// parseHex reads up to 16 characters that are known to be hexadecimal digits.
func parseHex(s string) (cell uint64) {
	for ; len(s) >= 8; s = s[8:] {
		cell = cell<<32 | parseHex8(bits.ReverseBytes64(load64(s)))
	}
	for i := range len(s) {
		cell = cell<<4 | uint64(s[i]&15+s[i]>>6*9)
	}
	return cell
}

// parseHex8 is the inverse of spellHex. Other text gives some number below 2^32.
func parseHex8(v uint64) uint64 {
	v = (v&(0x0f*lowBits) + v>>6&lowBits*9) & (0x0f * lowBits)
	v = (v>>4 | v) & 0x00ff00ff00ff00ff
	v = (v>>8 | v) & 0x0000ffff0000ffff
	return (v>>16 | v) & (1<<32 - 1)
}

// load64 compiles to one little-endian load.
func load64(s string) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}
