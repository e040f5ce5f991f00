package columnar

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// readOrigins returns every batch, the origin of each line, and the input number of each origin.
// The origins stay in the order of their inputs. A file has them sorted, so sorting them all seldom misses the cache.
func (b *builder) readOrigins() (batches []line.Batch, origins []table.Origin, numbers []uint32) {
	batches, origins, numbers = make([]line.Batch, 0, b.info.Batches()), intern.Make[table.Origin](b.arena, b.lines)[:0], b.newList()
	var room []uint32
	for _, in := range b.inputs {
		room = intern.Resize(b.arena, room, int(in.info.Lines))
		places := in.AllOrigins(room, func(some []table.Origin) {
			for _, o := range some {
				o.Batch += uint32(len(batches))
				origins = append(origins, o)
			}
		})
		own := in.part(numbers)
		for from, to := range b.pieces(len(places)) {
			for i, place := range places[from:to] {
				own[place] = uint32(in.first + from + i)
			}
		}
		for number := range in.info.Batches() {
			batches = append(batches, in.Batch(uint32(number)))
			b.meter.Spend(64)
		}
	}
	intern.Free(b.arena, room)
	return batches, origins, numbers
}

// sortByKey returns the origins' indexes in order of time and then of line ID, and the origins in that order.
func (b *builder) sortByKey(batches []line.Batch, origins []table.Origin) (order []uint32, sorted []table.Origin) {
	byID := packed.Sequence(len(batches))
	slices.SortFunc(byID, func(x, y uint32) int {
		b.meter.Spend(4)
		return bytes.Compare(batches[x].ID[:], batches[y].ID[:])
	})
	starts := make([]uint32, len(batches))
	var start uint32
	for _, number := range byID {
		starts[number] = start
		start += batches[number].Lines
	}
	// A radix sort takes a pass for every eleven bits. So it sorts by a rough time, which few lines share.
	order, rough, clock := b.newList(), b.newList(), newRoughClock(b.info.Spans.All())
	for from, to := range b.pieces(len(origins)) {
		for i, o := range origins[from:to] {
			order[starts[o.Batch]+o.Index], rough[from+i] = uint32(from+i), clock.of(o.Time)
		}
	}
	for from, to := 0, 0; from < len(byID); from = to {
		first, lines := byID[from], uint32(0)
		for ; to < len(byID) && batches[byID[to]].ID == batches[first].ID; to++ {
			lines += batches[byID[to]].Lines
		}
		if to-from > 1 { // The copies of one batch have the same line IDs, so their lines must alternate.
			b.meter.Spend(int(lines))
			slices.SortStableFunc(order[starts[first]:][:lines], func(x, y uint32) int { return cmp.Compare(origins[x].Index, origins[y].Index) })
		}
	}
	b.sorter.Sort(order, rough)
	intern.Free(b.arena, rough)
	sorted = packed.PickInto(intern.Make[table.Origin](b.arena, b.lines), origins, order, b.meter)
	exact := packed.Sorter[uint64]{Meter: b.meter, Arena: b.arena}
	for from, to := 0, 0; from < len(order); from = to {
		for to < len(order) && b.sorter.Key(to) == b.sorter.Key(from) {
			to++
		}
		b.meter.Spend(to - from)
		if to-from > 1 {
			b.sortByTime(order[from:to], sorted[from:to], &exact)
		}
	}
	exact.Free()
	return order, sorted
}

// roughClock turns the times within some spans into small numbers of the same order. It leaves out the gaps between the spans.
type roughClock struct {
	spans []table.Span
	// starts has the number of each span's first time.
	starts []uint32
	shift  uint
}

func newRoughClock(spans []table.Span) roughClock {
	const keyBits = 22
	if len(spans) == 0 {
		spans = []table.Span{table.StepOf(0, 0)}
	}
	c := roughClock{spans: spans}
	var covered uint64
	for _, span := range spans {
		covered += uint64(span.Last - span.First)
	}
	c.shift = uint(max(0, bits.Len64(covered)-keyBits))
	var next uint32
	for _, span := range spans {
		c.starts = append(c.starts, next)
		next += uint32(uint64(span.Last-span.First)>>c.shift) + 1
	}
	return c
}

func (c *roughClock) of(time int64) uint32 {
	at := 0
	for at+1 < len(c.spans) && c.spans[at+1].First <= time {
		at++
	}
	span := c.spans[at]
	return c.starts[at] + uint32(uint64(min(max(time, span.First), span.Last)-span.First)>>c.shift)
}

// sortByTime sorts lines and their origins, and keeps those of one time in their order.
func (b *builder) sortByTime(numbers []uint32, origins []table.Origin, sorter *packed.Sorter[uint64]) {
	const fewLines = 32
	if len(numbers) <= fewLines {
		for i := range origins {
			number, o := numbers[i], origins[i]
			for ; i > 0 && origins[i-1].Time > o.Time; i-- {
				numbers[i], origins[i] = numbers[i-1], origins[i-1]
			}
			numbers[i], origins[i] = number, o
		}
		return
	}
	if slices.IsSortedFunc(origins, func(x, y table.Origin) int { return cmp.Compare(x.Time, y.Time) }) {
		return
	}
	order, times := packed.Sequence(len(numbers)), make([]uint64, len(numbers))
	for i, o := range origins {
		times[i] = unsigned(o.Time)
	}
	sorter.Sort(order, times)
	copy(origins, packed.PickInto(make([]table.Origin, len(order)), origins, order, b.meter))
	copy(numbers, packed.PickInto(order, numbers, order, b.meter))
}

// writeOrigins writes the time, batch and index of each rank, and returns the interval of each.
func (b *builder) writeOrigins(origins []table.Origin) (intervalByRank []uint32) {
	b.timeUnit = 1e9
	if len(origins) > 0 {
		b.timeBase = origins[0].Time
	}
	for rank := 0; rank < len(origins) && b.timeUnit > 1; rank++ {
		b.meter.Spend(1)
		for uint64(origins[rank].Time-b.timeBase)%b.timeUnit != 0 {
			b.timeUnit /= 1000
		}
	}
	b.times = packed.WriteEach(b.out, len(origins), func(from int, times []uint64) {
		for i := range times {
			times[i] = uint64(origins[from+i].Time - b.timeBase)
		}
		for i := 0; i < len(times) && b.timeUnit > 1; i++ {
			times[i] /= b.timeUnit
		}
	})
	b.batchOf = packed.WriteEach(b.out, len(origins), func(from int, batches []uint64) {
		for i := range batches {
			batches[i] = uint64(origins[from+i].Batch)
		}
	})
	b.indexOf = packed.WriteEach(b.out, len(origins), func(from int, indexes []uint64) {
		for i := range indexes {
			indexes[i] = uint64(origins[from+i].Index)
		}
	})
	b.intervals = intervalsOf(origins)
	intervalByRank = b.newList()[:0]
	for number, i := range b.intervals {
		b.meter.Spend(i.end - len(intervalByRank))
		for len(intervalByRank) < i.end {
			intervalByRank = append(intervalByRank, uint32(number))
		}
	}
	return intervalByRank
}

// maxIntervals keeps a row's interval within six bits.
const maxIntervals = 64

// intervalsOf divides lines in order of time by the shortest round length that
// makes few enough intervals. The half minute is the step of a half hour's histogram.
func intervalsOf(origins []table.Origin) (intervals []interval) {
	for _, length := range [...]time.Duration{30 * time.Second, 5 * time.Minute, time.Hour, 24 * time.Hour, 0} {
		intervals = intervals[:0]
		for from := 0; from < len(origins) && len(intervals) <= maxIntervals; {
			last := table.StepOf(origins[from].Time, int64(length)).Last
			end := sort.Search(len(origins), func(rank int) bool { return origins[rank].Time > last })
			intervals = append(intervals, interval{table.Span{First: origins[from].Time, Last: origins[end-1].Time}, end})
			from = end
		}
		if len(intervals) <= maxIntervals {
			break
		}
	}
	return intervals
}
