package columnar

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// inverted lists the rows that have each value of an array. The rows of a few
// values, such as a trace's ID or a host's streams, are then found without a pass over all rows.
//
// Making one takes ten times as long as a search. So it is cached unfinished, and each search that would gain by it does one step.
type inverted struct {
	// Once ready is set, the rows of value v are rows[starts[v]:starts[v+1]], and nothing changes.
	ready        atomic.Bool
	starts, rows []uint32

	// mu is held during a step. The rows below counted have had the first pass of a counting sort, and those below placed the second.
	mu              sync.Mutex
	counted, placed int
}

// stepRows is how many rows a step of making an inverted list takes, in a millisecond or less.
const stepRows = 64 << 10

// These are about nanoseconds. A pass waits for memory at each live row that is by itself, and otherwise takes 64 rows at a time.
const costOfLoneRow, costOfLane, costOfValue, costOfListedRow = 50, 12, 60, 2

// streamsColumn stands for the rows' streams in place of a column's number.
const streamsColumn = -1

// withInverted adds to out the rows of live whose entry in a column, or whose stream,
// is in the set, if an inverted list is cached and is the quicker way. It reports whether it has.
func (c *cursor) withInverted(column int, set, live, out rowset.Set) bool {
	values, rows := c.segment.streamCount, c.lines
	if column != streamsColumn {
		values, rows = c.segment.columns[column].Entries, c.segment.columns[column].Rows
	}
	byList := set.Count() * (costOfValue + costOfListedRow*rows/values)
	byPass := min(live.Count()*costOfLoneRow, len(live)*costOfLane)
	if byList >= byPass {
		return false
	}
	// Making the list takes as long as some tens of passes, so only a large gain counts towards that.
	const largeGain = 8
	when, bytes := page.Never, 4*(values+rows)
	if largeGain*byList < byPass && 2*byPass > len(live)*costOfLane {
		when = page.VeryLate
	}
	list, ok := page.DerivedWhen(&c.file, page.Inverted, column, bytes, when, func() (*inverted, int) { return newInverted(values), bytes })
	if ok && when != page.Never && !c.helpedInvert && !list.ready.Load() {
		c.helpedInvert = true
		list.step(c.lines, stepRows, c.laneReaderOf(column))
	}
	if !ok || !list.ready.Load() {
		return false
	}
	for value := range set.All {
		rows := list.rows[list.starts[value]:list.starts[value+1]]
		for _, row := range rows {
			out[row>>6] |= live[row>>6] & (1 << (row & 63))
		}
		c.file.Meter.Spend(len(rows) / 4)
	}
	return true
}

// laneReader reads the values of the lane of rows from first on, and returns the mask of the rows that have one.
type laneReader func(first int, lane *packed.Values) (mask uint64)

func (c *cursor) laneReaderOf(column int) laneReader {
	array, present := &c.streams, func(int) uint64 { return ^uint64(0) }
	if column != streamsColumn {
		codes := c.codesOf(&c.segment.columns[column])
		array, present = &codes.entries, codes.presentIn
	}
	return func(first int, lane *packed.Values) (mask uint64) {
		mask = present(first/packed.LaneValues) & rowset.Below(min(packed.LaneValues, c.lines-first))
		array.Values(first/packed.LaneValues, mask, lane)
		c.file.Meter.Spend(packed.LaneValues / 4)
		return mask
	}
}

func newInverted(values int) *inverted { return &inverted{starts: make([]uint32, values+2)} }

// step takes the sort of so many lines about so many rows further, unless another search is doing that.
// If read panics, as it does when a search is cancelled, the next step goes on from that lane.
func (l *inverted) step(lines, rows int, read laneReader) {
	if !l.mu.TryLock() {
		return
	}
	defer l.mu.Unlock()
	var lane packed.Values
	// In the second pass, next[v+1] is where the next row of value v goes. In the end that is where those of v+1 start.
	next := l.starts
	for ; l.counted < lines && rows > 0; rows -= packed.LaneValues {
		for mask := read(l.counted, &lane); mask != 0; mask &= mask - 1 {
			next[lane[bits.TrailingZeros64(mask)&63]+2]++
		}
		l.counted += packed.LaneValues
	}
	if l.counted >= lines && l.rows == nil {
		for v := range len(next) - 1 {
			next[v+1] += next[v]
		}
		l.rows = make([]uint32, next[len(next)-1])
	}
	for ; l.placed < lines && rows > 0; rows -= packed.LaneValues {
		for mask := read(l.placed, &lane); mask != 0; mask &= mask - 1 {
			i := bits.TrailingZeros64(mask) & 63
			at := &next[lane[i]+1]
			l.rows[*at] = uint32(l.placed + i)
			*at++
		}
		l.placed += packed.LaneValues
	}
	l.ready.Store(l.placed >= lines)
}
