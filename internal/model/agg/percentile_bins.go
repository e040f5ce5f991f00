package agg

import (
	"cmp"
	"math"
	"slices"
)

// binCounts counts numbers by bin. Most cells have a few numbers, which are only listed. A cell with many
// gets an array for the bins around their median, and lists those that lie too far from it.
type binCounts struct {
	// listed is in any order, and may have a bin more than once.
	listed []binCount
	// dense has the counts of the bins from first on. One that outgrows its 32 bits moves to the list.
	dense []uint32
	first int
}

type binCount struct {
	bin   int
	count uint64
}

const (
	// A list of denseFrom entries turns into an array. That has at most maxDenseBins, which span 16 powers of ten.
	denseFrom, maxDenseBins = 64, 2048
	// spareBins are added to an array that must grow, so that it seldom does.
	spareBins = 48
)

// addToArray reports whether the array had room for the count.
func (b *binCounts) addToArray(bin int, count uint64) bool {
	i := uint(bin - b.first)
	if i >= uint(len(b.dense)) || count > uint64(math.MaxUint32-b.dense[i]) {
		return false
	}
	b.dense[i] += uint32(count)
	return true
}

func (b *binCounts) add(bin int, count uint64) {
	if b.addToArray(bin, count) {
		return
	}
	if i := uint(bin - b.first); i < uint(len(b.dense)) {
		count += uint64(b.dense[i])
		b.dense[i] = 0
	} else if b.dense != nil && b.cover(bin-spareBins, bin+spareBins) && b.addToArray(bin, count) {
		return
	}
	if len(b.listed) == cap(b.listed) {
		b.makeRoom()
		if b.addToArray(bin, count) {
			return
		}
	}
	b.listed = append(b.listed, binCount{bin, count})
}

// addAll is add for each of some counts. It makes room for them all at once.
func (b *binCounts) addAll(list []binCount) {
	if b.dense == nil && len(b.listed)+len(list) <= denseFrom {
		b.listed = append(b.listed, list...)
		return
	}
	if b.dense == nil {
		b.moveToArray(spanOf(list))
	}
	for _, each := range list {
		if !b.addToArray(each.bin, each.count) {
			b.add(each.bin, each.count)
		}
	}
}

// fetch reads each cache line of the array, and the start of the list, so that the processor waits for them side by side.
//
//go:noinline
func (b *binCounts) fetch() (sum uint32) {
	const countsInALine = 16
	for i := 0; i < len(b.dense); i += countsInALine {
		sum += b.dense[i]
	}
	if len(b.listed) > 0 {
		sum += uint32(b.listed[0].count)
	}
	return sum
}

// usedFrom has a bit for each of up to 64 counts of the array, which is set unless that is 0. A branch for each would often be mispredicted.
func (b *binCounts) usedFrom(from int) (used uint64) {
	counts := b.dense[from:min(from+64, len(b.dense))]
	for i := len(counts) - 1; i >= 0; i-- {
		used = 2*used + -uint64(counts[i])>>63
	}
	return used
}

// cover extends the array to some bins, unless it would be too long.
func (b *binCounts) cover(low, high int) bool {
	low, high = min(low, b.first), max(high, b.first+len(b.dense)-1)
	if high-low >= maxDenseBins {
		return false
	}
	dense := make([]uint32, high-low+1)
	copy(dense[b.first-low:], b.dense)
	b.dense, b.first = dense, low
	return true
}

func (b *binCounts) makeRoom() {
	if len(b.listed) < denseFrom {
		b.listed = append(make([]binCount, 0, min(max(8, 4*len(b.listed)), denseFrom)), b.listed...)
		return
	}
	if b.dense == nil && b.moveToArray(spanOf(nil)) {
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

// moveToArray makes the first array, if one has room for all the listed bins and some that are coming, and reports whether it has.
func (b *binCounts) moveToArray(comingLow, comingHigh int) bool {
	low, high := spanOf(b.listed)
	b.first = min(low, comingLow)
	if !b.cover(b.first-spareBins/2, max(high, comingHigh)+spareBins/2) {
		return false
	}
	listed := b.listed
	b.listed = nil
	b.addAll(listed)
	return true
}

func (b *binCounts) total() (total uint64) {
	for _, count := range b.dense {
		total += uint64(count)
	}
	for _, each := range b.listed {
		total += each.count
	}
	return total
}

// at returns the bin of the number with a rank from 1 to the total.
func (b *binCounts) at(rank uint64) int {
	if len(b.listed) > 0 {
		list := make([]binCount, 0, denseFrom)
		for each := range b.all {
			list = append(list, each)
		}
		return binAt(list, rank)
	}
	i := 0
	for ; rank > uint64(b.dense[i]); i++ {
		rank -= uint64(b.dense[i])
	}
	return b.first + i
}

// spanOf returns the lowest and the highest bin of a list.
func spanOf(list []binCount) (low, high int) {
	low, high = math.MaxInt, math.MinInt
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
		if count > 0 && !yield(binCount{b.first + i, uint64(count)}) {
			return
		}
	}
	for _, each := range b.listed {
		if !yield(each) {
			return
		}
	}
}

func (b *binCounts) bytes() int { return 56 + 16*cap(b.listed) + 4*len(b.dense) }
