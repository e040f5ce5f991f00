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
	if b.dense == nil && b.moveToArray() {
		return
	}
	all := combined(b.listed)
	if b.dense != nil {
		b.listed = slices.Grow(all, len(all))
		return
	}
	b.listed, b.first = nil, all[len(all)/2].bin
	b.cover(b.first, b.first)
	for _, each := range all {
		b.add(each.bin, each.count)
	}
}

// moveToArray makes the first array, if one has room for all the listed bins, and reports whether it has.
func (b *binCounts) moveToArray() bool {
	low, high := spanOf(b.listed)
	b.first = low
	if !b.cover(low-spareBins, high+spareBins) {
		return false
	}
	for _, each := range b.listed {
		b.dense[each.bin-b.first] += each.count
	}
	b.listed = nil
	return true
}

// spanOf returns the lowest and the highest bin of a list that is not empty.
func spanOf(list []binCount) (low, high int) {
	low, high = list[0].bin, list[0].bin
	for _, each := range list {
		low, high = min(low, each.bin), max(high, each.bin)
	}
	return low, high
}

// binAt returns the bin of the number with a rank from 1, or the last bin if there are too few. It reorders the list, which is not empty.
func binAt(list []binCount, rank uint64) int {
	for { // Each turn halves the span of bins, so no order of the list is slow.
		low, high := spanOf(list)
		if low == high {
			return low
		}
		middle, lower, below := low+(high-low)/2, 0, uint64(0)
		for i, each := range list {
			if each.bin <= middle {
				list[i], list[lower] = list[lower], each
				lower, below = lower+1, below+each.count
			}
		}
		if rank <= below {
			list = list[:lower]
		} else {
			list, rank = list[lower:], rank-below
		}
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
