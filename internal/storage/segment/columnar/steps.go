package columnar

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// steps has the steps in which the segment has lines. Step i is the ranks from bounds[i] up to bounds[i+1].
type steps struct {
	*cursor
	bounds []uint64
	starts []int64
	// ofInterval has each interval's step, or -1 if the edge of a step cuts it. It is nil until Fill needs it.
	ofInterval []int
	// nearest has the step of each rank that is a multiple of 1<<shift. It is nil until splitByRow needs it.
	nearest []int32
	shift   uint
	// room holds the steps of a half hour's histogram that one segment usually has.
	room struct {
		bounds [20]uint64
		starts [19]int64
	}
}

func (c *cursor) Steps(span table.Span, length, phase int64) table.Steps {
	from, to := c.ranksDuring(span)
	s := &steps{cursor: c}
	s.bounds, s.starts = append(s.room.bounds[:0], uint64(from)), s.room.starts[:0]
	for rank := from; rank < to; {
		interval := c.segment.intervalAt(rank)
		time := c.segment.intervals[interval].First
		if rank > c.segment.firstRank(interval) {
			time = c.segment.timeOf(c.times.Get(rank))
		}
		rank = min(to, c.rankAfter(table.ShiftedStepOf(time, length, phase).Last))
		s.starts, s.bounds = append(s.starts, table.ShiftedStepStart(time, length, phase)), append(s.bounds, uint64(rank))
		c.file.Meter.Spend(packed.LaneValues)
	}
	return s
}

func (s *steps) Single() bool { return len(s.starts) == 1 }

func (s *steps) Start(step int) int64 { return s.starts[step] }

// stepOf returns the step of a rank, or the nearest step if it is in none.
func (s *steps) stepOf(rank uint64) int {
	step, n := 0, len(s.starts)-1
	for n > 0 {
		half := (n + 1) / 2
		if s.bounds[step+half] <= rank {
			step += half
			n -= half
		} else {
			n = half - 1
		}
	}
	return step
}

// Count tallies the rows by interval. Only those of an interval that is cut by the edge of a step are split by rank.
func (s *steps) Count(rows rowset.Set, add func(step int, lines uint32)) {
	if s.Single() {
		add(0, uint32(rows.Count()))
		return
	}
	var lines [maxIntervals]uint32
	s.intervalOf.Tally(rows, lines[:])
	if cut := s.addIntervals(&lines, add); cut != 0 {
		defer s.sets.Release(s.sets.Mark())
		rest := s.sets.New(s.lines)
		s.intervalOf.In(rowset.Set{cut}, rows, rest)
		table.CountBySplitting(s, rest, add)
	}
}

// addIntervals adds the lines of each interval that lies within one step, and returns a bit for each other one that has lines.
func (s *steps) addIntervals(lines *[maxIntervals]uint32, add func(step int, lines uint32)) (cut uint64) {
	for number := range s.segment.intervals {
		if lines[number] == 0 {
			continue
		}
		if step := s.stepOfInterval(number); step >= 0 {
			add(step, lines[number])
		} else {
			cut |= 1 << number
		}
	}
	return cut
}

// stepOfInterval returns -1 unless the interval lies within one step.
func (s *steps) stepOfInterval(number int) int {
	step := s.stepOf(uint64(s.segment.firstRank(number)))
	if step != s.stepOf(uint64(s.segment.intervals[number].end-1)) {
		return -1
	}
	return step
}

// Fill implements table.StepFiller, for the rows whose intervals lie within one step.
func (s *steps) Fill(lane int, mask uint64, out *[64]uint16) (left uint64) {
	for number := len(s.ofInterval); number < len(s.segment.intervals); number++ {
		s.ofInterval = append(s.ofInterval, s.stepOfInterval(number))
	}
	s.intervalOf.Values(lane, mask, &s.values)
	for ofInterval, intervals := s.ofInterval, &s.values; mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask) & 63
		step := ofInterval[intervals[i]]
		out[i] = uint16(step)
		left |= mask & -mask & uint64(int64(step)>>63)
	}
	return left
}

// fewStepsInLane are quicker to find by comparing all of a lane's ranks with each bound than by looking each rank up.
const fewStepsInLane = 3

// splitByRow is Split for a lane whose rows may lie in many steps. Neighbouring rows often share one.
func (s *steps) splitByRow(dst []table.Part, lane int, mask uint64) []table.Part {
	if s.nearest == nil {
		s.findNearest()
	}
	s.ranks.Values(lane, mask, &s.values)
	used, previous := len(dst)-1, -1
	dst = slices.Grow(dst, packed.LaneValues)
	parts, later := dst[:cap(dst)], s.bounds[1:len(s.starts)]
	for rows := uint64(0); mask != 0; mask &= mask - 1 {
		rank := s.values[bits.TrailingZeros64(mask)&63]
		step := int(s.nearest[rank>>s.shift])
		for step < len(later) && later[step] <= rank {
			step++
		}
		if step != previous {
			used, previous, rows = used+1, step, 0
		}
		rows |= mask & -mask
		parts[used] = table.Part{Step: step, Mask: rows}
	}
	return parts[:used+1]
}

func (s *steps) findNearest() {
	const placeBits = 9
	s.shift = uint(max(0, bits.Len(uint(s.lines))-placeBits))
	s.nearest = make([]int32, s.lines>>s.shift+1)
	step := 0
	for place := range s.nearest {
		for step+1 < len(s.starts) && s.bounds[step+1] <= uint64(place)<<s.shift {
			step++
		}
		s.nearest[place] = int32(step)
	}
}

func (s *steps) Split(dst []table.Part, lane int, mask uint64) []table.Part {
	add := func(step int, mask uint64) {
		if mask != 0 {
			dst = append(dst, table.Part{Step: step, Mask: mask})
		}
	}
	if s.Single() {
		add(0, mask)
		return dst
	}
	least, greatest := s.ranks.Bounds(lane)
	first, last := s.stepOf(least), s.stepOf(greatest)
	switch {
	case first == last:
		add(first, mask)
	case last-first > fewStepsInLane || bits.OnesCount64(mask) <= last-first:
		return s.splitByRow(dst, lane, mask)
	default:
		ranks, base := s.ranks.Lane(lane)
		step := first
		for ; step < last && mask != 0; step++ {
			before := mask & ranks.Less(s.bounds[step+1]-base)
			add(step, before)
			mask &^= before
		}
		add(step, mask)
	}
	return dst
}
