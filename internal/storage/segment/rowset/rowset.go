// Package rowset is a bitmap of small numbers: the rows of a table, or the
// entries of a dictionary.
package rowset

import "math/bits"

// Set holds number i in bit i%64 of word i/64. A nil Set is empty.
type Set []uint64

// Words returns how many words a set of the numbers below n takes.
func Words(n int) int { return (n + 63) / 64 }

// New returns an empty set with room for the numbers below n.
func New(n int) Set { return make(Set, Words(n)) }

// Below returns a word whose lowest n bits are set, for n from 0 to 64.
func Below(n int) uint64 { return 1<<uint(n) - 1 }

// Has reports whether i is in the set.
func (s Set) Has(i int) bool { return s[i>>6]>>(i&63)&1 != 0 }

// Add puts i in the set.
func (s Set) Add(i int) { s[i>>6] |= 1 << (i & 63) }

// AddRange puts the numbers with from <= i < to in the set.
func (s Set) AddRange(from, to int) {
	if from >= to {
		return
	}
	first, last := from>>6, (to-1)>>6
	head, tail := ^Below(from&63), Below((to-1)&63+1)
	if first == last {
		s[first] |= head & tail
		return
	}
	s[first] |= head
	s[first+1 : last].fill()
	s[last] |= tail
}

// WordAt returns the 64 bits that start at number i, which need not be a multiple of 64.
func (s Set) WordAt(i int) uint64 {
	word := s[i>>6] >> (i & 63)
	if next := i>>6 + 1; next < len(s) {
		word |= s[next] << uint(64-i&63)
	}
	return word
}

// AddWordAt adds the numbers i+b, for each bit b that is set in word.
func (s Set) AddWordAt(i int, word uint64) {
	s[i>>6] |= word << (i & 63)
	if carry := word >> uint(64-i&63); carry != 0 {
		s[i>>6+1] |= carry
	}
}

// OrRange adds those numbers of other with from <= i < to.
func (s Set) OrRange(other Set, from, to int) {
	if from >= to {
		return
	}
	first, last := from>>6, (to-1)>>6
	head, tail := ^Below(from&63), Below((to-1)&63+1)
	if first == last {
		s[first] |= other[first] & head & tail
		return
	}
	s[first] |= other[first] & head
	s[first+1 : last].Or(other[first+1:])
	s[last] |= other[last] & tail
}

// OrMoved adds those numbers of other with from <= i < to, moved so that from becomes start.
func (s Set) OrMoved(start int, other Set, from, to int) {
	if from >= to {
		return
	}
	head := min(64-start&63, to-from)
	s[start>>6] |= other.WordAt(from) & Below(head) << (start & 63)
	from += head
	// The last whole word is left for later, since no word of other need follow it.
	words := s[start>>6+1:][:max(0, (to-from)/64-1)]
	source, shift := other[min(from, to-1)>>6:][:len(words)+1], uint(from&63)
	for i := orShiftedByVectors(words, source, shift); i < len(words); i++ {
		words[i] |= source[i]>>shift | source[i+1]<<1<<(63-shift)
	}
	for at := 64 * len(words); from+at < to; at += 64 {
		s[(start+head+at)>>6] |= other.WordAt(from+at) & Below(min(64, to-from-at))
	}
}

// Empty reports whether the set has no number.
func (s Set) Empty() bool { return s.Next(0, 64*len(s)) == 64*len(s) }

// Next returns the least number with from <= i < to, or else to.
func (s Set) Next(from, to int) int {
	if from >= to {
		return to
	}
	if word := s[from>>6] >> (from & 63); word != 0 {
		return min(from+bits.TrailingZeros64(word), to)
	}
	words := s[:Words(to)]
	i := words.NextWord(from>>6 + 1)
	if i == len(words) {
		return to
	}
	return min(i<<6+bits.TrailingZeros64(words[i]), to)
}

// NextAbsent returns the least number with from <= i < to that the set lacks, or else to.
func (s Set) NextAbsent(from, to int) int {
	for from < to {
		if word := ^s[from>>6] >> (from & 63); word != 0 {
			return min(from+bits.TrailingZeros64(word), to)
		}
		from = (from | 63) + 1
	}
	return to
}

// Last returns the greatest number, or -1 if there is none.
func (s Set) Last() int {
	for i := len(s) - 1; i >= 0; i-- {
		if s[i] != 0 {
			return i<<6 + bits.Len64(s[i]) - 1
		}
	}
	return -1
}

// AnyIn reports whether the set has a number with from <= i < to.
func (s Set) AnyIn(from, to int) bool { return s.Next(from, to) < to }

// All yields the numbers in ascending order.
func (s Set) All(yield func(int) bool) {
	for i := s.NextWord(0); i < len(s); i = s.NextWord(i + 1) {
		for word := s[i]; word != 0; word &= word - 1 {
			if !yield(i<<6 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// AppendTo appends the numbers in ascending order.
func (s Set) AppendTo(dst []uint32) []uint32 {
	for i := s.NextWord(0); i < len(s); i = s.NextWord(i + groupWords) {
		dst = s.appendWords(dst, i, min(i+groupWords, len(s)))
	}
	return dst
}

// appendWords appends the numbers of the words with from <= index < to.
func (s Set) appendWords(dst []uint32, from, to int) []uint32 {
	for ; from < to; from += 64 {
		// The words that are not 0 are found first, since a branch on each would often be mispredicted.
		var used uint64
		for i, word := range s[from:min(from+64, to)] {
			used |= (word | -word) >> 63 << (i & 63)
		}
		for ; used != 0; used &= used - 1 {
			i := from + bits.TrailingZeros64(used)
			for word := s[i]; word != 0; word &= word - 1 {
				dst = append(dst, uint32(i<<6+bits.TrailingZeros64(word)))
			}
		}
	}
	return dst
}

// RemoveAll removes the listed numbers.
func (s Set) RemoveAll(numbers []uint32) {
	for _, i := range numbers {
		s[i>>6] &^= 1 << (i & 63)
	}
}
