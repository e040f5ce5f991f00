package v1

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// pattern is the text of a value that repeats from line to line, with one filler
// byte in place of each slot. The numbers that do not repeat are the value's cells.
//
//	| slots (1) | offset (1), kind (1) for each slot | text |
//
// A long pattern may be in a text page. The head then has a stub: one byte, its slots plus stubFlag.
type pattern string

const maxSlots, stubFlag = 32, 0x80

// A slot's kind says how its cell is spelled.
const (
	// kindNumber is digits, counted in bijective base 10 ("0" is 1, "9" is 10, "00" is 11), which keeps leading zeros.
	kindNumber = 0
	// kindWord is 1 to 8 letters and digits, the first in the lowest byte.
	kindWord = 1
	// kindLowerHex and kindUpperHex, plus n-1, are n hexadecimal digits.
	kindLowerHex, kindUpperHex = 0x10, 0x20

	maxHexDigits = 16
)

func (p pattern) isStub() bool { return len(p) == 1 && stubFlag <= p[0] && p[0] <= stubFlag+maxSlots }

func (p pattern) slots() int { return int(p[0] &^ stubFlag) }

// slot returns where a slot lies in the text, and its kind.
func (p pattern) slot(i int) (offset int, kind byte) { return int(p[1+2*i]), p[2+2*i] }

// text is the value itself if there are no slots.
func (p pattern) text() string { return string(p[1+2*p.slots():]) }

// valid reports whether the pattern can be rendered.
func (p pattern) valid() bool {
	if p == "" || p[0] > maxSlots || len(p) <= 2*p.slots() {
		return false
	}
	previous := -1
	for i := range p.slots() {
		offset, kind := p.slot(i)
		known := kind <= kindWord || kindLowerHex <= kind && kind < kindUpperHex+maxHexDigits
		if offset <= previous || offset >= len(p.text()) || !known {
			return false
		}
		previous = offset
	}
	return true
}

// render appends the value that has these cells.
func (p pattern) render(dst []byte, cells []uint64) []byte {
	text, from := p.text(), 0
	for i, cell := range cells {
		offset, kind := p.slot(i)
		dst = appendCell(append(dst, text[from:offset]...), kind, cell)
		from = offset + 1
	}
	return append(dst, text[from:]...)
}

func appendCell(dst []byte, kind byte, cell uint64) []byte {
	start := len(dst)
	switch kind {
	case kindNumber:
		for ; cell > 0; cell = (cell - 1) / 10 {
			dst = append(dst, '0'+byte((cell-1)%10))
		}
		slices.Reverse(dst[start:])
		return dst
	case kindWord:
		return binary.LittleEndian.AppendUint64(dst, cell)[:start+(bits.Len64(cell)+7)/8]
	}
	digits := "0123456789abcdef"
	if kind >= kindUpperHex {
		digits = "0123456789ABCDEF"
	}
	for shift := 4 * int(kind%maxHexDigits); shift >= 0; shift -= 4 {
		dst = append(dst, digits[cell>>shift&15])
	}
	return dst
}
