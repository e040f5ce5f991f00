package packed

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// SortBy sorts items by keys[item], and keeps equal ones in their order.
func SortBy[T uint32 | uint64](items []uint32, keys []T) { new(Sorter[T]).Sort(items, keys) }

// Sorter is a radix sort, which on a million items takes a tenth of a comparison
// sort's time. It keeps its memory from one call to the next.
type Sorter[T uint32 | uint64] struct {
	// Meter, which may be nil, is told of the work.
	Meter *query.Meter
	// Arena, which may be nil, holds that memory.
	Arena    *intern.Arena
	from, to []keyed[T]
}

type keyed[T uint32 | uint64] struct {
	key  T
	item uint32
}

// sortedAtOnce is how many items are moved between two reports to the Meter.
const sortedAtOnce = 1 << 12

// Sort sorts items by keys[item], and keeps equal ones in their order.
func (s *Sorter[T]) Sort(items []uint32, keys []T) {
	s.from = intern.Resize(s.Arena, s.from, len(items))
	from := s.from
	var varying uint64
	for first := 0; first < len(items); first += sortedAtOnce {
		some := items[first:min(first+sortedAtOnce, len(items))]
		s.Meter.Spend(2 * len(some))
		firstKey := keys[items[0]]
		for i, item := range some {
			from[first+i] = keyed[T]{keys[item], item}
			varying |= uint64(keys[item] ^ firstKey)
		}
	}
	if len(items) >= shortList && varying != 0 {
		s.to = intern.Resize(s.Arena, s.to, len(items))
	}
	if s.sort(s.from, s.to, varying) {
		s.from, s.to = s.to, s.from
	}
	for i := range s.from {
		items[i] = s.from[i].item
	}
}

const shortList, longList = 32, 1 << 11

// sort sorts a list whose keys differ only in the varying bits, and reports whether it has left the result in spare.
//
// From the lowest digit up, it takes a pass for each. If the keys have far more digits than it takes to tell so many
// items apart, as random IDs do, it divides the list by the highest digit instead, and soon has only short lists.
func (s *Sorter[T]) sort(list, spare []keyed[T], varying uint64) (inSpare bool) {
	if len(list) < shortList {
		insertionSort(list)
		return false
	}
	digitBits := 8
	if len(list) >= longList {
		digitBits = maxDigitBits
	}
	const mostPasses = 3
	if bits.Len64(varying)-bits.TrailingZeros64(varying) > mostPasses*digitBits {
		s.divide(list, spare, bits.Len64(varying)-digitBits, 1<<digitBits-1)
		return true
	}
	for varying != 0 {
		shift := bits.TrailingZeros64(varying)
		s.sortByDigit(list, spare, shift, 1<<digitBits-1)
		list, spare, inSpare = spare, list, !inSpare
		varying &^= (1<<digitBits - 1) << shift
	}
	return inSpare
}

// divide sorts a list into another: by its highest digit, and then each stretch that shares that.
func (s *Sorter[T]) divide(list, sorted []keyed[T], shift int, mask uint64) {
	s.sortByDigit(list, sorted, shift, mask)
	for from, to := 0, 0; from < len(sorted); from = to {
		first, varying := sorted[from].key, T(0)
		for ; to < len(sorted) && (sorted[to].key^first)>>shift == 0; to++ {
			varying |= sorted[to].key ^ first
		}
		s.Meter.Spend(2 * (to - from))
		if varying != 0 && s.sort(sorted[from:to], list[from:to], uint64(varying)) {
			copy(sorted[from:to], list[from:to])
		}
	}
}

// Free gives back the memory.
func (s *Sorter[T]) Free() {
	intern.Free(s.Arena, s.from)
	intern.Free(s.Arena, s.to)
	s.from, s.to = nil, nil
}

// Key returns the key of the item that the last Sort put at index i.
func (s *Sorter[T]) Key(i int) T { return s.from[i].key }

const maxDigitBits = 11

func (s *Sorter[T]) sortByDigit(from, to []keyed[T], shift int, mask uint64) {
	const digits = 1 << maxDigitBits
	var next [digits]uint32
	for i := range from {
		next[uint64(from[i].key)>>(shift&63)&mask%digits]++
	}
	s.Meter.Spend(len(from) / 2)
	var start uint32
	for d, count := range next[:mask+1] {
		next[d] = start
		start += count
	}
	for first := 0; first < len(from); first += sortedAtOnce {
		some := from[first:min(first+sortedAtOnce, len(from))]
		s.Meter.Spend(2 * len(some))
		for _, p := range some {
			d := uint64(p.key) >> (shift & 63) & mask % digits
			to[next[d]] = p
			next[d]++
		}
	}
}

func insertionSort[T uint32 | uint64](list []keyed[T]) {
	for i, p := range list {
		for ; i > 0 && list[i-1].key > p.key; i-- {
			list[i] = list[i-1]
		}
		list[i] = p
	}
}

// Sequence returns the numbers from 0 to n-1.
func Sequence(n int) []uint32 {
	items := make([]uint32, n)
	for i := range items {
		items[i] = uint32(i)
	}
	return items
}

// Inverse returns, for each item of a permutation, its index there.
func Inverse(items []uint32) []uint32 {
	indexes := make([]uint32, len(items))
	for i, item := range items {
		indexes[item] = uint32(i)
	}
	return indexes
}

// Pick returns values[item] for each item.
func Pick[T any](values []T, items []uint32) []T {
	picked := make([]T, len(items))
	for i, item := range items {
		picked[i] = values[item]
	}
	return picked
}

// PickInto sets picked[i] to values[items[i]], and tells the meter. picked may be items.
func PickInto[T any](picked, values []T, items []uint32, meter *query.Meter) []T {
	for first := 0; first < len(items); first += sortedAtOnce {
		some := items[first:min(first+sortedAtOnce, len(items))]
		meter.Spend(len(some))
		out := picked[first:][:len(some)]
		for i, item := range some {
			out[i] = values[item]
		}
	}
	return picked[:len(items)]
}
