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
	const shortList, longList = 48, 1 << 12
	digitBits := 8
	if len(items) >= longList {
		digitBits = maxDigitBits
	}
	if len(items) < shortList {
		insertionSort(s.from)
		varying = 0
	}
	for varying != 0 {
		shift := bits.TrailingZeros64(varying)
		s.sortByDigit(shift, 1<<digitBits-1)
		varying &^= (1<<digitBits - 1) << shift
	}
	for i := range s.from {
		items[i] = s.from[i].item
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

func (s *Sorter[T]) sortByDigit(shift int, mask uint64) {
	const digits = 1 << maxDigitBits
	s.to = intern.Resize(s.Arena, s.to, len(s.from))
	from, to := s.from, s.to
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
	s.from, s.to = to, from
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
