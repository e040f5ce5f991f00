package block

import (
	"hash/maphash"
	"slices"
)

// interner numbers distinct strings in order of first appearance.
type interner struct {
	Strings
	seed  maphash.Seed
	table []uint64 // a hash's high half, then the string's number plus 1
}

func (t *interner) reset() {
	if t.table == nil {
		t.seed = maphash.MakeSeed()
	}
	t.text, t.ends = t.text[:0], append(t.ends[:0], 0)
	t.table = zeroed(t.table, 128)
}

// intern returns the number of s, and keeps no reference to it.
func (t *interner) intern(s string) uint32 {
	hash := maphash.String(t.seed, s) >> 32
	mask := uint64(len(t.table) - 1)
	at := hash & mask
	for ; t.table[at] != 0; at = (at + 1) & mask {
		if entry := t.table[at]; entry>>32 == hash && t.At(uint32(entry)-1) == s {
			return uint32(entry) - 1
		}
	}
	t.add(s)
	if t.table[at] = hash<<32 | uint64(t.Len()); 2*t.Len() > len(t.table) {
		t.grow()
	}
	return uint32(t.Len() - 1)
}

// grow quadruples the table in place, with the old entries parked behind it.
func (t *interner) grow() {
	n := len(t.table)
	all := slices.Grow(t.table, 4*n)[:5*n]
	old := all[4*n:]
	copy(old, all)
	t.table = zeroed(all, 4*n)
	mask := uint64(len(t.table) - 1)
	for _, entry := range old {
		if entry != 0 {
			at := entry >> 32 & mask
			for t.table[at] != 0 {
				at = (at + 1) & mask
			}
			t.table[at] = entry
		}
	}
}

func (t *interner) clone() Strings { return Strings{slices.Clone(t.text), slices.Clone(t.ends)} }

// sized returns s with length n and any contents.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

func zeroed[T any](s []T, n int) []T {
	s = sized(s, n)
	clear(s)
	return s
}
