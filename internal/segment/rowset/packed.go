package rowset

import (
	"math/bits"
	"slices"
)

// Packed is a Set at rest: a list of its lines, or else a copy if that is
// smaller. The zero value is empty.
type Packed struct {
	lines []uint16
	set   Set
}

// Pack packs a set of at most 65,536 lines.
func (s Set) Pack() Packed {
	n := s.Count()
	if n > 4*len(s) {
		return Packed{set: slices.Clone(s)}
	}
	return Packed{lines: s.AppendTo(make([]uint16, 0, n))}
}

// Empty reports whether the set has no line.
func (p Packed) Empty() bool { return p.set == nil && len(p.lines) == 0 }

// Bytes is the memory that p refers to.
func (p Packed) Bytes() int { return 2*len(p.lines) + 8*len(p.set) }

// Unpack returns the set, which is of n lines, in s's memory if that is enough.
func (p Packed) Unpack(s Set, n int) Set {
	s = s.Reset(n)
	copy(s, p.set)
	for _, i := range p.lines {
		s.Add(int(i))
	}
	return s
}

// CountShared counts the lines that s has too.
func (p Packed) CountShared(s Set) (n int) {
	for i, word := range p.set {
		n += bits.OnesCount64(word & s[i])
	}
	for _, i := range p.lines {
		n += int(s[i>>6] >> (i & 63) & 1)
	}
	return n
}
