package packed

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// A value that lies by itself waits for memory twice, for its header and then for its lane, and that
// takes ten times as long as the work. So the lanes of many such values are asked for before any is used.

// lanesAtOnce is about how many loads a processor can have under way.
const lanesAtOnce = 32

// prefetch has the processor start to load some lanes, if they are cached.
func (c *Cursor) prefetch(lanes []uint32) {
	if len(lanes) < 2 {
		return
	}
	var headers [lanesAtOnce]*[headerBytes]byte
	for i, lane := range lanes {
		if header := c.headers.Prefetch(c.array.Headers+int64(lane/BlockLanes)*headerBytes, headerBytes); header != nil {
			headers[i] = (*[headerBytes]byte)(header)
		}
	}
	for i, lane := range lanes {
		if headers[i] != nil {
			width, offset := c.placeOf(headers[i][:])
			c.lanes.Prefetch(offset+int64(int(lane%BlockLanes)*8*width), 8*width)
		}
	}
}

// SeemsCached reports whether the cache has the middle of the array.
func (c *Cursor) SeemsCached() bool {
	return c.lanes.Prefetch((c.array.Lanes+c.array.Headers)/2, 1) != nil
}

// isSparse reports whether a set has so few indexes that they are best read a lane at a time.
func isSparse(live rowset.Set) bool { return live.Count() <= len(live)/2 }

// eachLane calls visit with each lane in which live has an index, and the mask of those.
func (c *Cursor) eachLane(live rowset.Set, visit func(lane int, mask uint64)) {
	var room [lanesAtOnce]uint32
	for next := live.NextWord(0); next < len(live); {
		lanes := room[:0]
		for ; next < len(live) && len(lanes) < len(room); next = live.NextWord(next + 1) {
			lanes = append(lanes, uint32(next))
		}
		c.prefetch(lanes)
		for _, lane := range lanes {
			visit(int(lane), live[lane])
		}
	}
}

// betweenSparse is Between for few indexes.
func (c *Cursor) betweenSparse(low, high uint64, live, out rowset.Set) {
	var values Values
	c.eachLane(live, func(lane int, mask uint64) {
		c.Values(lane, mask, &values)
		for ; mask != 0; mask &= mask - 1 {
			if x := values[bits.TrailingZeros64(mask)&63]; low <= x && x <= high {
				out[lane] |= mask & -mask
			}
		}
	})
}

// tallySparse is Tally for few indexes.
func (c *Cursor) tallySparse(live rowset.Set, counts []uint32) {
	var values Values
	var listed [LaneValues]uint16
	c.eachLane(live, func(number int, mask uint64) {
		lane, base := c.Lane(number)
		if hasVectors && uint(lane.Width()-1) < vectorBits {
			for _, x := range listed[:listValues(&lane[0], lane.Width(), 0, &mask, 1, 0, &listed[0])] {
				counts[base+uint64(x)]++
			}
			return
		}
		lane.Some(mask, base, &values)
		for ; mask != 0; mask &= mask - 1 {
			counts[values[bits.TrailingZeros64(mask)&63]]++
		}
	})
}

// Gather sets out[k] to the value at indexes[k]. Ascending indexes are the cheapest. The two lists may be the same.
func Gather[T uint32 | uint64](c *Cursor, indexes []uint32, out []T) {
	var values Values
	for k, asked := 0, 0; k < len(indexes); {
		if k >= asked {
			asked = k + c.Prefetch(indexes[k:])
		}
		lane, mask, n := NextLane(indexes[k:])
		c.Values(lane, mask, &values)
		for end := k + n; k < end; k++ {
			out[k] = T(values[indexes[k]%LaneValues])
		}
	}
}

// Prefetch has the processor start to load the values at the first few indexes, and returns how many those are.
func (c *Cursor) Prefetch(indexes []uint32) (count int) {
	const maxIndexes = 4 * lanesAtOnce
	var room [lanesAtOnce]uint32
	lanes := room[:0]
	for ; count < min(len(indexes), maxIndexes) && len(lanes) < len(room); count++ {
		if lane := indexes[count] / LaneValues; count == 0 || lane != lanes[len(lanes)-1] {
			lanes = append(lanes, lane)
		}
	}
	if count == maxIndexes && len(lanes) < len(room)/4 { // The processor foresees such a run by itself.
		return min(len(indexes), 16*maxIndexes)
	}
	c.prefetch(lanes)
	return count
}
