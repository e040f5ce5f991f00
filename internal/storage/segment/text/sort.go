package text

import (
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// Sorter sorts strings, seven bytes at a time. It keeps its memory from one call to the next.
type Sorter struct {
	radix packed.Sorter[uint64]
	order []uint32
	keys  []uint64
}

// NewSorter returns a Sorter that tells the meter of its work.
func NewSorter(meter *query.Meter) *Sorter {
	return &Sorter{radix: packed.Sorter[uint64]{Meter: meter}}
}

const bytesAtOnce = 7

// Order returns the numbers of a list's strings in the order of their bytes, with
// equal strings in the order of their numbers. It is valid until the next call.
func (s *Sorter) Order(list *intern.List) []uint32 {
	n := list.Len()
	s.order, s.keys = slices.Grow(s.order[:0], n)[:n], slices.Grow(s.keys[:0], n)[:n]
	for i := range s.order {
		s.order[i] = uint32(i)
	}
	// A stretch of the order has strings that agree in their first depth bytes.
	type stretch struct{ from, to, depth int }
	for unsorted := []stretch{{0, n, 0}}; len(unsorted) > 0; {
		next := unsorted[len(unsorted)-1]
		unsorted = unsorted[:len(unsorted)-1]
		numbers := s.order[next.from:next.to]
		for _, number := range numbers {
			s.keys[number] = keyAt(list, int(number), next.depth)
			s.radix.Meter.Spend(2)
		}
		s.radix.Sort(numbers, s.keys)
		for from, to := 0, 0; from < len(numbers); from = to {
			key := s.radix.Key(from)
			for to < len(numbers) && s.radix.Key(to) == key {
				to++
			}
			if to-from > 1 && key&0xff == bytesAtOnce {
				unsorted = append(unsorted, stretch{next.from + from, next.from + to, next.depth + bytesAtOnce})
			}
		}
	}
	return s.order
}

// keyAt returns up to bytesAtOnce of a string, from an offset on, above how many of them there are.
func keyAt(list *intern.List, number, offset int) uint64 {
	start := list.Start(number) + offset
	size := min(int(list.Ends[number])-start, bytesAtOnce)
	if start+8 > len(list.Text) {
		return sortKey(intern.String(list.Text[start:][:size])) | uint64(size)
	}
	return binary.BigEndian.Uint64(list.Text[start:])&^(^uint64(0)>>(8*size&63)) | uint64(size)
}
