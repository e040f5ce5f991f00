package columnar

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func (c *cursor) ByStream(column int) bool { return c.segment.columns[column].byStream }

// streamGroup divides maxStreams.
const streamGroup = 8

// streamCounts has arrays of maxStreams counts, which are all 0.
var streamCounts = sync.Pool{New: func() any { return new([maxStreams]uint32) }}

// AppendStreams looks up few rows one by one, which spares a pass over all the streams.
func (c *cursor) AppendStreams(dst []table.StreamCount, rows rowset.Frozen) []table.StreamCount {
	listed := rows.Listed()
	var plain []uint16
	if listed != nil {
		plain = unpacked[uint16](c, page.RowStreams, &c.streams, 2)
	}
	switch {
	case listed != nil && len(listed) < c.segment.streamCount/2:
		dst = slices.Grow(dst, len(listed))
		eachValue(c, &c.streams, plain, listed, func(_, streams []uint32) {
			added := dst[len(dst):][:len(streams)]
			for i, stream := range streams {
				added[i] = table.StreamCount{Stream: stream, Rows: 1}
			}
			dst = dst[:len(dst)+len(added)]
		})
		return dst
	case plain != nil:
		return c.appendCounted(dst, func(counts []uint32) {
			eachValue(c, &c.streams, plain, listed, func(_, streams []uint32) {
				for _, stream := range streams {
					counts[stream]++
				}
			})
		})
	}
	defer c.sets.Release(c.sets.Mark())
	return c.appendTallied(dst, rows.Thaw(c.sets, c.lines), rows.Count())
}

func (c *cursor) TallyStreams(rows rowset.Set) []table.StreamCount {
	return slices.Clone(c.appendTallied(nil, rows, rows.Count()))
}

// appendTallied appends each stream that has some of so many rows, in ascending order.
func (c *cursor) appendTallied(dst []table.StreamCount, rows rowset.Set, count int) []table.StreamCount {
	return c.appendCounted(dst, func(counts []uint32) { c.tallyStreams(rows, count, counts) })
}

// appendCounted is appendTallied for the rows that tally adds to their streams' counts.
func (c *cursor) appendCounted(dst []table.StreamCount, tally func(counts []uint32)) []table.StreamCount {
	pooled := streamCounts.Get().(*[maxStreams]uint32)
	counts, used := pooled[:c.segment.streamCount], len(dst)
	tally(counts)
	dst = slices.Grow(dst, len(counts)+streamGroup)[:used+len(counts)+streamGroup]
	// Streams are sorted by service, so most matches have none of most groups.
	for first := 0; first < len(counts); first += streamGroup {
		g := (*[streamGroup]uint32)(pooled[first:])
		if g[0]|g[1]|g[2]|g[3]|g[4]|g[5]|g[6]|g[7] == 0 {
			continue
		}
		for i, n := range g {
			dst[used] = table.StreamCount{Stream: uint32(first + i), Rows: n}
			used += int(min(n, 1))
		}
		*g = [streamGroup]uint32{}
	}
	streamCounts.Put(pooled) // It is not deferred, since a read that fails leaves some counts.
	return dst[:used]
}

// tallyStreams fills in counts, which are 0, with how many of the rows each stream has. If they are most of
// the segment, it counts the other rows, and takes those from the stored totals.
func (c *cursor) tallyStreams(rows rowset.Set, count int, counts []uint32) []uint32 {
	if count <= c.lines/2 {
		c.streams.Tally(rows, counts)
		return counts
	}
	defer c.sets.Release(c.sets.Mark())
	others := c.sets.Full(c.lines)
	others.AndNot(rows)
	c.streams.Tally(others, counts)
	totals := c.segment.streamRows.Open(&c.file)
	defer totals.Close()
	var values packed.Values
	for from := 0; from < len(counts); from += packed.LaneValues {
		totals.Values(from/packed.LaneValues, ^uint64(0), &values)
		for i, total := range values[:min(packed.LaneValues, len(counts)-from)] {
			counts[from+i] = uint32(total) - counts[from+i]
		}
	}
	return counts
}

func (c *cursor) LaneStreams(lane int, mask uint64, out *packed.Values) {
	c.streams.Values(lane, mask, out)
}

func (c *cursor) StreamCodes(column int, streams []table.StreamCount) []uint32 {
	codes := make([]uint32, len(streams))
	for i, s := range streams {
		codes[i] = s.Stream
	}
	c.codesOfStreams(column, codes, codes)
	return codes
}

// codesOfStreams sets out[i] to the code of streams[i]. The two lists may be the same.
func (c *cursor) codesOfStreams(column int, streams, out []uint32) {
	switch col := &c.segment.columns[column]; {
	case col.Entries <= math.MaxUint8 && pickKept[uint8](c, column, streams, out):
	case col.Entries > math.MaxUint8 && col.Entries <= math.MaxUint16 && pickKept[uint16](c, column, streams, out):
	case len(streams) < c.segment.streamCount/8:
		c.codesOf(col).gather(streams, out)
	default:
		pick(c.allStreamCodes(column), streams, out)
	}
}

// pickKept is codesOfStreams, if the cache has the column's codes or wants them. It reports whether that is so.
// Lines need those of dozens of columns in every segment, so they are kept as narrow as they can be.
func pickKept[T uint8 | uint16](c *cursor, column int, streams, out []uint32) bool {
	bytes := int(unsafe.Sizeof(T(0))) * c.segment.streamCount
	codes, ok := page.Derived(&c.file, page.StreamCodes, column, bytes, func() ([]T, int) {
		return readStreamCodes[T](c, column), bytes
	})
	if ok {
		pick(codes, streams, out)
	}
	return ok
}

func pick[T uint8 | uint16 | uint32](codes []T, streams, out []uint32) {
	for i, stream := range streams {
		out[i] = uint32(codes[stream])
	}
}

// allStreamCodes returns a column's code for each stream. The caller must not change them.
func (c *cursor) allStreamCodes(column int) []uint32 {
	c.codesOf(&c.segment.columns[column]) // This drops those of another column.
	if c.streamCodes == nil {
		c.streamCodes = readStreamCodes[uint32](c, column)
	}
	return c.streamCodes
}

func readStreamCodes[T uint8 | uint16 | uint32](c *cursor, column int) []T {
	codes, all := c.codesOf(&c.segment.columns[column]), make([]T, c.segment.streamCount)
	var values packed.Values
	for from := 0; from < len(all); from += packed.LaneValues {
		lane := all[from:min(from+packed.LaneValues, len(all))]
		same := codes.lane(from/packed.LaneValues, rowset.Below(len(lane)), &values)
		for i := range lane {
			if same {
				lane[i] = T(values[0])
			} else {
				lane[i] = T(values[i])
			}
		}
	}
	return all
}
