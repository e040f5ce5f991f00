package packed

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// AppendShort appends, in order, the values of the indexes in live with from <= index < to. It adds plus to each, and the sums must fit 16 bits.
func (c *Cursor) AppendShort(dst []uint16, live rowset.Set, from, to, plus int) []uint16 {
	for number := from / blockValues; number*blockValues < to; number++ {
		var m Masks
		for i := range m {
			lane := number*BlockLanes + i
			if first := lane * LaneValues; first < to && first+LaneValues > from {
				m[i] = live[lane] & rowset.Below(min(to-first, LaneValues)) &^ rowset.Below(max(from-first, 0))
			}
		}
		if m == (Masks{}) {
			continue
		}
		c.load(number)
		if hasVectors && c.width > 1 && c.width <= vectorBits {
			dst = slices.Grow(dst, 2*blockValues) // The vectors write past the last value.
			dst = dst[:len(dst)+listValues(&c.current()[0], c.width, 8*c.width, &m[0], BlockLanes, int(c.base)+plus, &dst[:len(dst)+1][len(dst)])]
		} else {
			dst = c.appendOneByOne(dst, &m, plus)
		}
	}
	return dst
}

// appendOneByOne is AppendShort for those of the current block's values that are in the masks.
func (c *Cursor) appendOneByOne(dst []uint16, m *Masks, plus int) []uint16 {
	var values Values
	for i, mask := range m {
		if mask != 0 {
			c.Values(c.block*BlockLanes+i, mask, &values)
		}
		for ; mask != 0; mask &= mask - 1 {
			dst = append(dst, uint16(int(values[bits.TrailingZeros64(mask)&63])+plus))
		}
	}
	return dst
}
