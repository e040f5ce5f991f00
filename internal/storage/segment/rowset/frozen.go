package rowset

import "slices"

// Frozen is an immutable copy of a set, which takes little memory if its numbers are few or lie close together.
type Frozen struct {
	// The numbers are listed in sparse. Or words has the set's stretches end to end, or all of it if there are no stretches.
	sparse    []uint32
	words     Set
	stretches []stretch
	count     int
}

// stretch is the words with from <= index < to.
type stretch struct{ from, to int32 }

// A stretch is whole groups of words.
const groupWords = 16

// Freeze copies s.
func Freeze(s Set) Frozen {
	f := Frozen{count: s.Count()}
	if f.count < len(s)/32 || f.count == 0 {
		f.sparse = s.AppendTo(make([]uint32, 0, f.count))
		return f
	}
	words := 0
	for i := s.NextWord(0); i < len(s); {
		from := i - i%groupWords
		to := min(from+groupWords, len(s))
		words += to - from
		if last := len(f.stretches) - 1; last >= 0 && int(f.stretches[last].to) == from {
			f.stretches[last].to = int32(to)
		} else {
			f.stretches = append(f.stretches, stretch{int32(from), int32(to)})
		}
		i = s.NextWord(to)
	}
	switch {
	case f.count < words/2:
		f.sparse, f.stretches = s.AppendTo(make([]uint32, 0, f.count)), nil
	case words > len(s)*3/4:
		f.words, f.stretches = slices.Clone(s), nil
	default:
		f.words = make(Set, 0, words)
		for _, t := range f.stretches {
			f.words = append(f.words, s[t.from:t.to]...)
		}
	}
	return f
}

// Count returns how many numbers the set has.
func (f Frozen) Count() int { return f.count }

// Listed returns the numbers in ascending order if they are so few that the copy is a list, and otherwise nil. The caller must not change them.
func (f Frozen) Listed() []uint32 { return f.sparse }

// SameCopy reports whether both come from one call of Freeze, which shows that they are equal. It is false for empty sets.
func (f Frozen) SameCopy(other Frozen) bool {
	return len(f.sparse) > 0 && len(other.sparse) > 0 && &f.sparse[0] == &other.sparse[0] ||
		len(f.words) > 0 && len(other.words) > 0 && &f.words[0] == &other.words[0]
}

// Bytes returns the memory that the copy takes.
func (f Frozen) Bytes() int { return 8*(len(f.words)+cap(f.stretches)) + 4*len(f.sparse) }

// Thaw returns the set, with room for the numbers below n. The caller must not change it.
func (f Frozen) Thaw(a *Arena, n int) Set {
	if f.words != nil && f.stretches == nil {
		return f.words
	}
	s := a.New(n)
	f.AddTo(s)
	return s
}

// AddTo adds the numbers to a set that has at least the room of the one that was frozen.
func (f Frozen) AddTo(s Set) {
	for _, i := range f.sparse {
		s.Add(int(i))
	}
	if f.stretches == nil {
		s[:len(f.words)].Or(f.words)
	}
	words := f.words
	for _, t := range f.stretches {
		s[t.from:t.to].Or(words)
		words = words[t.to-t.from:]
	}
}
