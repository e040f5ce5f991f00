// Package find looks for text, whatever the case of its ASCII letters, and for
// the bytes that make text more than simple ASCII. It uses vector instructions where there are any.
package find

import (
	"encoding/binary"
	"math/bits"
)

const (
	// caseBit is all that differs between the two cases of an ASCII letter.
	caseBit = 0x20
	escape  = 0x1b

	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// Probe is three bytes of a needle, with the case bit set: its first, and those
// at two later offsets. Few places in a text have all three.
type Probe struct {
	middleAt, lastAt    int
	first, middle, last byte
}

// NewProbe returns the probe of a needle, which must not be empty.
func NewProbe(needle string) Probe {
	middle, last := len(needle)/2, len(needle)-1
	return Probe{middle, last, needle[0] | caseBit, needle[middle] | caseBit, needle[last] | caseBit}
}

// Index returns the offset of the first occurrence of needle in text, or -1.
// The needle must not be empty, and its ASCII letters must be in lower case.
// At worst it compares the whole needle at each offset.
func Index(text []byte, needle string) int {
	if hasWideVectors && len(needle) <= QuickNeedleBytes && len(text) >= len(needle) {
		return indexByVectors(&text[0], len(text), needle)
	}
	return indexByProbe(text, needle)
}

// QuickNeedleBytes is the longest needle that Index compares in a few steps, and so the longest whose work need not be counted.
const QuickNeedleBytes = 64

func indexByProbe(text []byte, needle string) int {
	p := NewProbe(needle)
	for at := 0; ; at++ {
		skipped := p.Next(text[at:])
		if skipped < 0 {
			return -1
		}
		at += skipped
		if HasPrefix(text[at:], needle) {
			return at
		}
	}
}

// HasPrefix reports whether text starts with needle, whose ASCII letters must be in lower case.
func HasPrefix(text []byte, needle string) bool {
	if len(text) < len(needle) {
		return false
	}
	at := 0
	for ; at+8 <= len(needle); at += 8 {
		if lower(binary.LittleEndian.Uint64(text[at:])) != binary.LittleEndian.Uint64([]byte(needle[at:at+8])) {
			return false
		}
	}
	for ; at < len(needle); at++ {
		if byte(lower(uint64(text[at]))) != needle[at] {
			return false
		}
	}
	return true
}

// AppendLower appends text with its ASCII letters in lower case.
func AppendLower(dst, text []byte) []byte {
	for ; len(text) >= 8; text = text[8:] {
		dst = binary.LittleEndian.AppendUint64(dst, lower(binary.LittleEndian.Uint64(text)))
	}
	for _, c := range text {
		dst = append(dst, byte(lower(uint64(c))))
	}
	return dst
}

// lower puts the ASCII letters among eight bytes in lower case.
func lower(word uint64) uint64 {
	low := word &^ highBits
	fromA, pastZ := low+(0x80-'A')*lowBits, low+(0x80-'Z'-1)*lowBits
	return word | (fromA&^pastZ&^word&highBits)>>2
}

// nextByWords is Next, eight offsets at a time.
func (p *Probe) nextByWords(text []byte) int {
	differs := func(at int, c byte) uint64 {
		return (binary.LittleEndian.Uint64(text[at:]) | caseBit*lowBits) ^ uint64(c)*lowBits
	}
	at := 0
	for ; at+p.lastAt+8 <= len(text); at += 8 {
		differ := differs(at, p.first) | differs(at+p.middleAt, p.middle) | differs(at+p.lastAt, p.last)
		if zeros := (differ - lowBits) &^ differ & highBits; zeros != 0 {
			return at + bits.TrailingZeros64(zeros)/8
		}
	}
	for ; at+p.lastAt < len(text); at++ {
		if text[at]|caseBit == p.first && text[at+p.middleAt]|caseBit == p.middle && text[at+p.lastAt]|caseBit == p.last {
			return at
		}
	}
	return -1
}

// bareByWords is BareASCII, eight bytes at a time.
func bareByWords(text []byte) int {
	at := 0
	for ; at+8 <= len(text); at += 8 {
		word := binary.LittleEndian.Uint64(text[at:])
		if odd := (word | (word ^ escape*lowBits - lowBits)) & highBits; odd != 0 {
			return at + bits.TrailingZeros64(odd)/8
		}
	}
	for at < len(text) && text[at] != escape && text[at] < 0x80 {
		at++
	}
	return at
}
