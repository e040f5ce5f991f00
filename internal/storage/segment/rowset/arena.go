package rowset

// Arena hands out sets from memory that it reuses, as a stack. Evaluating one
// query on a million rows takes a dozen sets of 128 KiB, which would otherwise
// be most of a node's garbage. The zero value is ready to use.
type Arena struct {
	words []uint64
	used  int
}

// New returns an empty set with room for the numbers below n.
func (a *Arena) New(n int) Set {
	s := a.take(Words(n))
	clear(s)
	return s
}

// Full returns the set of all the numbers below n.
func (a *Arena) Full(n int) Set {
	s := a.take(Words(n))
	s.fill()
	if n&63 != 0 {
		s[len(s)-1] = Below(n & 63)
	}
	return s
}

// Clone returns a copy of s.
func (a *Arena) Clone(s Set) Set {
	c := a.take(len(s))
	copy(c, s)
	return c
}

func (a *Arena) take(words int) Set {
	end := a.used + words
	if end > len(a.words) {
		// The sets already handed out stay in the old memory, which they keep alive.
		a.words = make([]uint64, 2*end)
	}
	s := a.words[a.used:end:end]
	a.used = end
	return s
}

// Mark names the arena's present state, for Release.
func (a *Arena) Mark() int { return a.used }

// Release takes back every set that was handed out since the mark.
func (a *Arena) Release(mark int) { a.used = mark }
