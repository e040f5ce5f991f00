package packed

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// foldedSet has the lowest few bits of each number of a set. The vector code can look in it
// where the set itself is too large, and so rule out most values. The zero value rules out none.
type foldedSet struct {
	width int
	// twice has the numbers again after the first 1<<width, since a base is added to the values' lowest bits.
	twice rowset.Set
}

// fold returns the zero value unless the set is too large for the vector code, and has few enough numbers.
func fold(set rowset.Set) foldedSet {
	// About one value in sparseness will pass.
	const minWidth, maxWidth, sparseness = 10, 14, 16
	if !hasVectors || len(set) <= maxPages*pageWords {
		return foldedSet{}
	}
	count := set.Count()
	if count > 1<<maxWidth/4 {
		return foldedSet{}
	}
	width := min(max(bits.Len(uint(count*sparseness)), minWidth), maxWidth)
	twice := rowset.New(2 << width)
	for number := range set.All {
		twice.Add(number % (1 << width))
	}
	copy(twice[len(twice)/2:], twice)
	return foldedSet{width, twice}
}

// keep keeps at least the values that are in the set once base is added.
func (f *foldedSet) keep(l Lanes, base uint64, masks []uint64) {
	if f.width > 0 {
		l.Width = min(l.Width, f.width)
		l.KeepIn(f.twice, base%(1<<f.width), masks)
	}
}
