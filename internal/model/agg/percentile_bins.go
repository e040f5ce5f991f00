package agg

import (
	"cmp"
	"slices"
)

// binCounts counts numbers by bin. Most cells have a few numbers, which are only listed. A cell with many
// gets an array for the bins around their median, and lists those that lie too far from it.
type binCounts struct {
	// listed is in any order, and may have a bin more than once.
	listed []binCount
	// dense has the counts of the bins from first on.
	dense []uint64
	first int
}

type binCount struct {
	bin   int
	count uint64
}

const (
	// A list of denseFrom entries turns into an array. That has at most maxDenseBins, which span 16 powers of ten.
	denseFrom, maxDenseBins = 128, 2048
	// spareBins are added to an array that must grow, so that it seldom does.
	spareBins = 48
)

func (b *binCounts) add(bin int, count uint64) {
	if i := uint(bin - b.first); i < uint(len(b.dense)) {
		b.dense[i] += count
		return
	}
	if b.dense != nil && b.cover(bin-spareBins, bin+spareBins) {
		b.dense[bin-b.first] += count
		return
	}
	if len(b.listed) == cap(b.listed) {
		b.makeRoom()
	}
	b.listed = append(b.listed, binCount{bin, count})
}

// cover extends the array to some bins, unless it would be too long.
func (b *binCounts) cover(low, high int) bool {
	low, high = min(low, b.first), max(high, b.first+len(b.dense)-1)
	if high-low >= maxDenseBins {
		return false
	}
	dense := make([]uint64, high-low+1)
	copy(dense[b.first-low:], b.dense)
	b.dense, b.first = dense, low
	return true
}

func (b *binCounts) makeRoom() {
	if len(b.listed) < denseFrom {
		b.listed = append(make([]binCount, 0, max(8, 4*len(b.listed))), b.listed...)
		return
	}
	all := combined(b.listed)
	if b.dense != nil {
		b.listed = slices.Grow(all, len(all))
		return
	}
	b.listed, b.first = nil, all[len(all)/2].bin
	if !b.cover(all[0].bin-spareBins, all[len(all)-1].bin+spareBins) {
		b.cover(b.first, b.first)
	}
	for _, each := range all {
		b.add(each.bin, each.count)
	}
}

// combined sorts a list in place, and leaves each bin in it once.
func combined(list []binCount) []binCount {
	slices.SortFunc(list, func(a, b binCount) int { return cmp.Compare(a.bin, b.bin) })
	kept := list[:0]
	for _, each := range list {
		if last := len(kept) - 1; last >= 0 && kept[last].bin == each.bin {
			kept[last].count += each.count
		} else {
			kept = append(kept, each)
		}
	}
	return kept
}

// all yields the counts in any order. A bin may come more than once.
func (b *binCounts) all(yield func(binCount) bool) {
	for i, count := range b.dense {
		if count > 0 && !yield(binCount{b.first + i, count}) {
			return
		}
	}
	for _, each := range b.listed {
		if !yield(each) {
			return
		}
	}
}

func (b *binCounts) bytes() int { return 56 + 16*cap(b.listed) + 8*len(b.dense) }
