package block

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/line"
)

// Rows is each line's time and number. Its exported fields are read-only.
type Rows struct {
	Times []int64  // by place
	Row   []uint16 // by place
	Place []uint16 // by row

	sorted atomic.Pointer[[]uint16]
	spent  atomic.Int64
}

func newRows(lines int) *Rows {
	both := make([]uint16, 2*lines)
	return &Rows{Times: make([]int64, lines), Row: both[:lines], Place: both[lines:]}
}

func (r *Rows) timeRange() (least, most int64) {
	if len(r.Times) == 0 {
		return 0, 0
	}
	return slices.Min(r.Times), slices.Max(r.Times)
}

// HasRows reports whether the rows are loaded.
func (b *Block) HasRows() bool { return b.rows.Load() != nil }

// Key returns the key of the line at place.
func (b *Block) Key(r *Rows, place int) line.Key {
	row := int(r.Row[place])
	batch := b.BatchOf(row)
	return line.Key{Time: r.Times[place], ID: line.ID{Batch: b.Headers[batch].ID, Index: uint32(row) - b.Spans[batch].Row}}
}

// Sort puts places in the order of their keys.
func (b *Block) Sort(r *Rows, places []uint16) {
	slices.SortFunc(places, func(x, y uint16) int {
		if r.Times[x] != r.Times[y] {
			return cmp.Compare(r.Times[x], r.Times[y])
		}
		return b.Key(r, int(x)).Compare(b.Key(r, int(y)))
	})
}

// Sorted returns every place in the order of their keys, or nil if it is not
// yet worth sorting them. The caller says what doing without would cost it, in
// units of what the sort costs for one line. Once such costs add up to the
// price of the sort, it is done and kept.
func (b *Block) Sorted(r *Rows, costWithout int) []uint16 {
	if sorted := r.sorted.Load(); sorted != nil {
		return *sorted
	}
	if r.spent.Add(int64(costWithout)) < int64(b.Lines) {
		return nil
	}
	sorted := b.sortAll(r)
	if r.sorted.CompareAndSwap(nil, &sorted) {
		b.loaded(sortedBytes * b.Lines)
	}
	return sorted
}

// sortAll lists the places in the order of their IDs, and then sorts them by
// time with a radix sort, which keeps that order among ties.
func (b *Block) sortAll(r *Rows) []uint16 {
	batches := make([]uint16, len(b.Headers))
	for i := range batches {
		batches[i] = uint16(i)
	}
	slices.SortFunc(batches, func(x, y uint16) int { return bytes.Compare(b.Headers[x].ID[:], b.Headers[y].ID[:]) })
	places, spare := make([]uint16, 0, b.Lines), make([]uint16, b.Lines)
	for _, batch := range batches {
		places = append(places, r.Place[b.Spans[batch].Row:b.Spans[batch+1].Row]...)
	}
	const maxDigitBits = 11
	var table [1 << maxDigitBits]uint32
	digitBits := min(maxDigitBits, bits.Len(uint(b.Lines)))
	starts, mask := table[:1<<digitBits], uint64(1)<<digitBits-1
	least, times := b.MinTime, r.Times
	for shift := 0; shift < bits.Len64(uint64(b.MaxTime-least)); shift += digitBits {
		clear(starts)
		for _, t := range times {
			starts[uint64(t-least)>>(shift&63)&mask]++
		}
		total := uint32(0)
		for digit, n := range starts {
			starts[digit], total = total, total+n
		}
		for _, place := range places {
			next := &starts[uint64(times[place]-least)>>(shift&63)&mask]
			spare[*next] = place
			*next++
		}
		places, spare = spare, places
	}
	return places
}
