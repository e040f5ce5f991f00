// Package rowset is a bitmap of the lines of one block.
package rowset

import (
	"iter"
	"math/bits"
)

// Set has one bit a line. Its last word is spare and stays zero, so that 64
// bits can be read or written at any line.
type Set []uint64

// Reset returns an empty set for n lines, in s's memory if that is enough.
func (s Set) Reset(n int) Set {
	words := (n+63)/64 + 1
	if cap(s) < words {
		return make(Set, words)
	}
	s = s[:words]
	clear(s)
	return s
}

// Add adds line i.
func (s Set) Add(i int) { s[i>>6] |= 1 << (i & 63) }

// Has reports whether line i is in the set.
func (s Set) Has(i int) bool { return s[i>>6]&(1<<(i&63)) != 0 }

// Low returns a word with the lowest n bits set, or all of them from 64 up.
func Low(n int) uint64 { return 1<<uint(n) - 1 }

// Window returns the bits of the 64 lines from start, but none from end on.
func (s Set) Window(start, end int) uint64 {
	shift := uint(start & 63)
	return (s[start>>6]>>shift | s[start>>6+1]<<1<<(63-shift)) & Low(end-start)
}

// AddWindow adds the lines start+i for each bit i of window.
func (s Set) AddWindow(start int, window uint64) {
	shift := uint(start & 63)
	s[start>>6] |= window << shift
	s[start>>6+1] |= window >> 1 >> (63 - shift)
}

// AddRange adds the lines start <= i < end.
func (s Set) AddRange(start, end int) {
	for start < end {
		n := min(64-start&63, end-start)
		s[start>>6] |= Low(n) << (start & 63)
		start += n
	}
}

// AnyIn reports whether the set has a line with start <= i < end.
func (s Set) AnyIn(start, end int) bool {
	for ; start < end; start += 64 {
		if s.Window(start, end) != 0 {
			return true
		}
	}
	return false
}

// CountIn counts the lines with start <= i < end.
func (s Set) CountIn(start, end int) (n int) {
	for ; start < end; start += 64 {
		n += bits.OnesCount64(s.Window(start, end))
	}
	return n
}

// Count counts the lines in the set.
func (s Set) Count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// In yields the lines with start <= i < end, in order.
func (s Set) In(start, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := start; at < end; at += 64 {
			for window := s.Window(at, end); window != 0; window &= window - 1 {
				if !yield(at + bits.TrailingZeros64(window)) {
					return
				}
			}
		}
	}
}

// Keep drops the lines that other lacks, and reports whether any is left.
func (s Set) Keep(other Set) bool {
	var left uint64
	for i, word := range other[:len(s)] {
		s[i] &= word
		left |= s[i]
	}
	return left != 0
}

// Drop drops the lines that other has, and reports whether any is left.
func (s Set) Drop(other Set) bool {
	var left uint64
	for i, word := range other[:len(s)] {
		s[i] &^= word
		left |= s[i]
	}
	return left != 0
}

// Bits yields first+i for each bit i of window, in order.
func Bits(window uint64, first int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for left := window; left != 0 && yield(first+bits.TrailingZeros64(left)); {
			left &= left - 1
		}
	}
}

// AppendTo appends the lines of a set of at most 65,536, in order.
func (s Set) AppendTo(lines []uint16) []uint16 {
	for i, word := range s {
		for line := range Bits(word, 64*i) {
			lines = append(lines, uint16(line))
		}
	}
	return lines
}
