package rowset

import "math/bits"

// A search passes over each segment's sets some dozens of times, so these loops have
// vector forms. Each of those takes whole groups of words, and leaves the rest to the plain loop.

// And keeps only the numbers that other has too.
func (s Set) And(other Set) {
	other = other[:len(s)]
	for i := andByVectors(s, other); i < len(s); i++ {
		s[i] &= other[i]
	}
}

// Or adds the numbers of other.
func (s Set) Or(other Set) {
	other = other[:len(s)]
	for i := orByVectors(s, other); i < len(s); i++ {
		s[i] |= other[i]
	}
}

// AndNot removes the numbers of other.
func (s Set) AndNot(other Set) {
	other = other[:len(s)]
	for i := andNotByVectors(s, other); i < len(s); i++ {
		s[i] &^= other[i]
	}
}

// Count returns how many numbers the set has.
func (s Set) Count() int {
	done, n := countByVectors(s)
	for _, word := range s[done:] {
		n += bits.OnesCount64(word)
	}
	return n
}

// NextWord returns the index of the first word from this one on that is not 0, or else len(s).
func (s Set) NextWord(from int) int {
	if from < len(s) && s[from] != 0 {
		return from
	}
	return s.skipZeros(from)
}

func (s Set) skipZeros(from int) int {
	if from >= len(s) {
		return len(s)
	}
	from += zerosByVectors(s[from:])
	for from < len(s) && s[from] == 0 {
		from++
	}
	return from
}

// fill sets every bit.
func (s Set) fill() {
	for i := fillByVectors(s); i < len(s); i++ {
		s[i] = ^uint64(0)
	}
}
