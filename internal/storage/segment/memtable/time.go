package memtable

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// laneSpan returns a span that has the times of a lane's rows.
func (c *cursor) laneSpan(lane int) table.Span {
	if lane < len(c.laneTimes) {
		return c.laneTimes[lane]
	}
	return spanOf(c.times[lane*packed.LaneValues:])
}

// laneDuring returns those of a lane's rows in the mask whose times lie in the span.
func (c *cursor) laneDuring(lane int, mask uint64, span table.Span) uint64 {
	times := c.laneSpan(lane)
	if _, overlaps := span.Clip(times); !overlaps {
		return 0
	}
	if span.Contains(times) {
		return mask
	}
	for rest := mask; rest != 0; rest &= rest - 1 {
		if time := c.times[lane*packed.LaneValues+bits.TrailingZeros64(rest)]; time < span.First || span.Last < time {
			mask &^= rest & -rest
		}
	}
	return mask
}

func (c *cursor) During(span table.Span, live, out rowset.Set) {
	for lane, mask := range live {
		if mask != 0 {
			out[lane] |= c.laneDuring(lane, mask, span)
		}
	}
}

func (c *cursor) FewDuring(span table.Span, out rowset.Set) bool {
	lanes := 0
	for lane := range out {
		if _, overlaps := span.Clip(c.laneSpan(lane)); overlaps {
			lanes++
		}
	}
	few := lanes <= len(out)/2
	if few {
		defer c.sets.Release(c.sets.Mark())
		c.During(span, c.sets.Full(c.lines), out)
	}
	return few
}

// steps numbers the steps as it meets them.
type steps struct {
	*cursor
	length  int64
	phase   int64
	starts  []int64
	numbers map[int64]int
	// latest is the number of the step that was met last, and span its times.
	latest int
	span   table.Span
}

func (c *cursor) Steps(_ table.Span, length, phase int64) table.Steps {
	s := &steps{cursor: c, length: length, phase: phase, numbers: map[int64]int{}}
	if s.Single() {
		s.enter(0)
	}
	return s
}

func (s *steps) Single() bool { return s.length == 0 }

func (s *steps) Start(step int) int64 { return s.starts[step] }

// enter makes the step of a time the latest.
func (s *steps) enter(time int64) {
	if len(s.starts) > 0 && s.span.First <= time && time <= s.span.Last {
		return
	}
	start := table.ShiftedStepStart(time, s.length, s.phase)
	number, known := s.numbers[start]
	if !known {
		number = len(s.starts)
		s.numbers[start], s.starts = number, append(s.starts, start)
	}
	s.latest, s.span = number, table.ShiftedStepOf(time, s.length, s.phase)
}

func (s *steps) Count(rows rowset.Set, add func(step int, lines uint32)) {
	table.CountBySplitting(s, rows, add)
}

func (s *steps) Split(dst []table.Part, lane int, mask uint64) []table.Part {
	if mask != 0 && len(s.starts) > 0 && s.span.Contains(s.laneSpan(lane)) { // Then no row's time is read.
		return append(dst, table.Part{Step: s.latest, Mask: mask})
	}
	for mask != 0 {
		s.enter(s.times[lane*packed.LaneValues+bits.TrailingZeros64(mask)])
		part := s.laneDuring(lane, mask, s.span)
		dst = append(dst, table.Part{Step: s.latest, Mask: part})
		mask &^= part
	}
	return dst
}

func (c *cursor) key(row uint32) line.Key {
	b := &c.batches[c.batchOf[row]]
	return line.Key{Time: c.times[row], ID: line.ID{Batch: b.ID, Index: row - b.firstRow}}
}

// laneReach is how far towards a scan's start the times of a lane go. That is its first
// time, or for a descending scan the complement of its last, so the least reaches furthest.
type laneReach struct {
	lane  int
	reach int64
}

// laneHeap has the least reach on top. A scan mostly needs a few of a thousand lanes, so it does not sort them.
type laneHeap []laneReach

var laneHeaps = sync.Pool{New: func() any { return new(laneHeap) }}

func (h laneHeap) siftDown(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].reach < h[child].reach {
			child++
		}
		if h[i].reach <= h[child].reach {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}

// pop moves the top to just past the end of the heap that it returns.
func (h laneHeap) pop() laneHeap {
	last := len(h) - 1
	h[0], h[last] = h[last], h[0]
	h[:last].siftDown(0)
	return h[:last]
}

// lanesByReach returns a heap of the lanes that may have matches in a span, in the memory of an old one.
func (c *cursor) lanesByReach(lanes laneHeap, matches rowset.Set, span table.Span, descending bool) laneHeap {
	lanes = lanes[:0]
	for lane, mask := range matches {
		if mask == 0 {
			continue
		}
		if times, overlaps := span.Clip(c.laneSpan(lane)); overlaps && descending {
			lanes = append(lanes, laneReach{lane, ^times.Last})
		} else if overlaps {
			lanes = append(lanes, laneReach{lane, times.First})
		}
	}
	if descending {
		slices.Reverse(lanes) // That is nearly a heap already.
	}
	for i := len(lanes)/2 - 1; i >= 0; i-- {
		lanes.siftDown(i)
	}
	return lanes
}

// Order takes the lanes that reach furthest towards the start. It sorts only
// those of their matches that lie beyond the reach of all the other lanes.
func (c *cursor) Order(matches rowset.Set, keys table.Range, descending bool, want int) (rows []uint32, all bool) {
	span, direction := table.Span{First: keys.After.Time, Last: keys.Before.Time}, 1
	if descending {
		direction = -1
	}
	lanes := laneHeaps.Get().(*laneHeap)
	defer laneHeaps.Put(lanes)
	*lanes = c.lanesByReach(*lanes, matches, span, descending)
	for left, most := *lanes, 0; len(rows) < (want+1)/2 && !all; {
		// Take lanes that could make up twice as many rows as were tried before.
		var reach int64
		for goal := max(want, 2*most); len(left) > 0 && (most < goal || left[0].reach == reach); left = left.pop() {
			most, reach = most+bits.OnesCount64(matches[left[0].lane]), left[0].reach
		}
		all = len(left) == 0
		window := span
		if !all && descending {
			window.First = ^left[0].reach + 1
		} else if !all {
			window.Last = left[0].reach - 1
		}
		rows = slices.Grow(rows[:0], min(most, 2*want))
		for _, l := range (*lanes)[len(left):] {
			rows = c.appendRows(rows, l.lane, c.laneDuring(l.lane, matches[l.lane], window), keys)
		}
	}
	found := len(rows)
	if found > 2*want {
		rows = c.keepNearest(rows, direction, want)
		all = all && len(rows) == found
	}
	slices.SortFunc(rows, func(a, b uint32) int {
		if c.times[a] != c.times[b] {
			return direction * cmp.Compare(c.times[a], c.times[b])
		}
		return direction * c.key(a).Compare(c.key(b))
	})
	return rows, all
}

// keepNearest keeps about want of the rows, those nearest to a scan's start, and at least one.
// A scan that starts among overlapping batches finds far more rows than it needs to have sorted.
// The cut is at a time, which a sample chooses, so rows with the same time stay together.
func (c *cursor) keepNearest(rows []uint32, direction, want int) []uint32 {
	var sample [64]int64
	for i := range sample {
		sample[i] = c.times[rows[i*len(rows)/len(sample)]]
	}
	slices.SortFunc(sample[:], func(a, b int64) int { return direction * cmp.Compare(a, b) })
	last := sample[want*len(sample)/len(rows)]
	return slices.DeleteFunc(rows, func(row uint32) bool { return direction*cmp.Compare(c.times[row], last) > 0 })
}

// appendRows appends those of a lane's rows in the mask whose keys are in the range, given that their times are.
func (c *cursor) appendRows(dst []uint32, lane int, mask uint64, keys table.Range) []uint32 {
	for ; mask != 0; mask &= mask - 1 {
		row := uint32(lane*packed.LaneValues + bits.TrailingZeros64(mask))
		atEdge := c.times[row] == keys.After.Time || c.times[row] == keys.Before.Time
		if !atEdge || keys.After.Compare(c.key(row)) < 0 && c.key(row).Compare(keys.Before) < 0 {
			dst = append(dst, row)
		}
	}
	return dst
}
