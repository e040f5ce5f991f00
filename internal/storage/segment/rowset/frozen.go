package rowset

import "slices"

// Frozen is an immutable copy of a set, which takes little memory if its numbers are few, lie close together, or come in long runs.
type Frozen struct {
	// The numbers are listed in sparse. Or words has the stretches that are not full, end to end, or all of the set if there are no stretches.
	sparse    []uint32
	words     Set
	stretches []stretch
	count     int
}

// stretch is the words with from <= index < to. If it is full, all their bits are set.
type stretch struct {
	from, to int32
	full     bool
}

// A stretch is whole groups of words.
const groupWords = 16

// Freeze copies s.
func Freeze(s Set) Frozen {
	var room [256]stretch
	stretches, count, words := room[:0], 0, 0
	for i := s.NextWord(0); i < len(s); {
		from := i - i%groupWords
		to := min(from+groupWords, len(s))
		numbers := s[from:to].Count()
		full := numbers == 64*groupWords
		count += numbers
		if !full {
			words += to - from
		}
		if last := len(stretches) - 1; last >= 0 && int(stretches[last].to) == from && stretches[last].full == full {
			stretches[last].to = int32(to)
		} else {
			stretches = append(stretches, stretch{int32(from), int32(to), full})
		}
		i = s.NextWord(to)
	}
	f := Frozen{count: count}
	switch {
	case count <= 2*words:
		f.sparse = make([]uint32, 0, count)
		for _, t := range stretches {
			f.sparse = s.appendWords(f.sparse, int(t.from), int(t.to))
		}
	case words > len(s)*3/4:
		f.words = slices.Clone(s)
	default:
		f.words, f.stretches = make(Set, 0, words), make([]stretch, len(stretches))
		copy(f.stretches, stretches)
		for _, t := range stretches {
			if !t.full {
				f.words = append(f.words, s[t.from:t.to]...)
			}
		}
	}
	return f
}

// FreezeList takes over a list of ascending numbers.
func FreezeList(numbers []uint32) Frozen { return Frozen{sparse: numbers, count: len(numbers)} }

// HasAny reports whether the set has any of some numbers, for which the one that was frozen had room.
func (f Frozen) HasAny(numbers []uint32) bool { return slices.ContainsFunc(numbers, f.has) }

func (f *Frozen) has(i uint32) bool {
	if f.words == nil && f.stretches == nil {
		_, found := slices.BinarySearch(f.sparse, i)
		return found
	}
	if f.stretches == nil {
		return f.words.Has(int(i))
	}
	word, before := int32(i>>6), int32(0)
	for _, t := range f.stretches {
		switch {
		case word < t.from:
			return false
		case word < t.to:
			return t.full || f.words[before+word-t.from]>>(i&63)&1 != 0
		case !t.full:
			before += t.to - t.from
		}
	}
	return false
}

// Count returns how many numbers the set has.
func (f Frozen) Count() int { return f.count }

// Listed returns the numbers in ascending order if they are so few that the copy is a list, and otherwise nil. The caller must not change them.
func (f Frozen) Listed() []uint32 { return f.sparse }

// SameCopy reports whether both come from one call of Freeze, which shows that they are equal. It is false for empty sets.
func (f Frozen) SameCopy(other Frozen) bool {
	return sameStart(f.sparse, other.sparse) || sameStart(f.words, other.words) || sameStart(f.stretches, other.stretches)
}

func sameStart[T any](a, b []T) bool { return len(a) > 0 && len(b) > 0 && &a[0] == &b[0] }

// Bytes returns the memory that the copy takes.
func (f Frozen) Bytes() int { return 8*len(f.words) + 12*len(f.stretches) + 4*len(f.sparse) }

// Thaw returns the set, with room for the numbers below n. The caller must not change it.
func (f Frozen) Thaw(a *Arena, n int) Set {
	if f.words != nil && f.stretches == nil {
		return f.words
	}
	s := a.New(n)
	f.AddTo(s)
	return s
}

// eachStretch calls visit with the index of each stretch's first word, that part of s, and the stretch's own words, which are nil if it is full.
func (f Frozen) eachStretch(s Set, visit func(from int, part, words Set)) {
	if f.stretches == nil && f.words != nil {
		visit(0, s[:len(f.words)], f.words)
	}
	words := f.words
	for _, t := range f.stretches {
		if t.full {
			visit(int(t.from), s[t.from:t.to], nil)
			continue
		}
		visit(int(t.from), s[t.from:t.to], words)
		words = words[t.to-t.from:]
	}
}

// AddTo adds the numbers to a set that has at least the room of the one that was frozen.
func (f Frozen) AddTo(s Set) {
	for _, i := range f.sparse {
		s.Add(int(i))
	}
	f.eachStretch(s, func(_ int, part, words Set) {
		if words == nil {
			part.fill()
		} else {
			part.Or(words)
		}
	})
}

// RemoveFrom removes the numbers from such a set.
func (f Frozen) RemoveFrom(s Set) {
	s.RemoveAll(f.sparse)
	f.eachStretch(s, func(_ int, part, words Set) {
		if words == nil {
			clear(part)
		} else {
			part.AndNot(words)
		}
	})
}

// Without returns the numbers that another set lacks, and f itself if those are all. Both were frozen with room for the numbers below n.
func (f Frozen) Without(other Frozen, a *Arena, n int) Frozen {
	const fewLookups = 256
	if f.sparse != nil && len(f.sparse) <= fewLookups {
		if !other.HasAny(f.sparse) {
			return f
		}
		return FreezeList(slices.DeleteFunc(slices.Clone(f.sparse), other.has))
	}
	defer a.Release(a.Mark())
	left := a.New(n)
	f.AddTo(left)
	other.RemoveFrom(left)
	if left.Count() == f.count {
		return f
	}
	return Freeze(left)
}

// Narrow removes all other numbers from such a set.
func (f Frozen) Narrow(s Set) {
	done := 0
	for rest := f.sparse; len(rest) > 0; {
		at, word := int(rest[0]>>6), uint64(0)
		for ; len(rest) > 0 && int(rest[0]>>6) == at; rest = rest[1:] {
			word |= 1 << (rest[0] & 63)
		}
		clear(s[done:at])
		s[at] &= word
		done = at + 1
	}
	f.eachStretch(s, func(from int, part, words Set) {
		clear(s[done:from])
		if words != nil {
			part.And(words)
		}
		done = from + len(part)
	})
	clear(s[done:])
}
