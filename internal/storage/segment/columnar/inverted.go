package columnar

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// inverted lists the rows that have each value of an array. The rows of a few
// values, such as a trace's ID or a host's streams, are then found without a pass over all rows.
type inverted struct {
	// The rows of value v are rows[starts[v]:starts[v+1]].
	starts, rows []uint32
}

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
	list, ok := page.DerivedWhen(&c.file, page.Inverted, column, bytes, when, func() (*inverted, int) { return c.invert(column, values), bytes })
	if !ok {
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

// invert is a counting sort of the rows.
func (c *cursor) invert(column, values int) *inverted {
	array, present := &c.streams, func(int) uint64 { return ^uint64(0) }
	if column != streamsColumn {
		codes := c.codesOf(&c.segment.columns[column])
		array, present = &codes.entries, codes.presentIn
	}
	var lane packed.Values
	read := func(first int) (mask uint64) {
		mask = present(first/packed.LaneValues) & rowset.Below(min(packed.LaneValues, c.lines-first))
		array.Values(first/packed.LaneValues, mask, &lane)
		c.file.Meter.Spend(packed.LaneValues / 4)
		return mask
	}
	// next[v+1] is where the next row of value v goes. In the end that is where those of v+1 start.
	next := make([]uint32, values+2)
	for first := 0; first < c.lines; first += packed.LaneValues {
		for mask := read(first); mask != 0; mask &= mask - 1 {
			next[lane[bits.TrailingZeros64(mask)&63]+2]++
		}
	}
	for v := range values + 1 {
		next[v+1] += next[v]
	}
	rows := make([]uint32, next[values+1])
	for first := 0; first < c.lines; first += packed.LaneValues {
		for mask := read(first); mask != 0; mask &= mask - 1 {
			i := bits.TrailingZeros64(mask) & 63
			at := &next[lane[i]+1]
			rows[*at] = uint32(first + i)
			*at++
		}
	}
	return &inverted{next[:values+1], rows}
}
