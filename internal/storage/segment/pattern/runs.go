package pattern

import (
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// runMasks has a mask for each block of a run: consecutive blocks of the current group.
type runMasks [64]uint64

// eachRun is eachBlock for a test that narrows the masks of a run of blocks, from first on.
// In the areas that the test reads throughout, a run lies within one read.
func (m *Matcher) eachRun(read [areas]bool, test func(first int, masks []uint64)) {
	m.eachRunBetween(0, m.group.blocks(), read, test)
}

// eachRunBetween is eachRun for the blocks with from <= number < to.
func (m *Matcher) eachRunBetween(from, to int, read [areas]bool, test func(first int, masks []uint64)) {
	g, wanted := &m.group, m.wanted()
	end := g.first + min(g.entries, to*packed.LaneValues)
	m.areas[near].Scanning, m.areas[far].Scanning = true, read[far]
	defer func() { m.areas[near].Scanning, m.areas[far].Scanning = false, false }()
	for next := wanted.Next(g.first+from*packed.LaneValues, end); next < end; {
		first := (next - g.first) / packed.LaneValues
		blocks := min(len(m.masks), to-first)
		for area, isRead := range read {
			if isRead && blocks > 1 {
				blocks = min(blocks, len(m.blocksFrom(area, first))/(8*g.width[area]))
			}
		}
		start, masks := g.first+first*packed.LaneValues, m.masks[:blocks]
		for i := range masks {
			masks[i] = wanted.WordAt(start + i*packed.LaneValues)
		}
		masks[blocks-1] &= rowset.Below(min(packed.LaneValues, end-start-(blocks-1)*packed.LaneValues))
		test(first, masks)
		for i, mask := range masks {
			if mask != 0 {
				m.found.AddWordAt(start+i*packed.LaneValues, mask)
			}
		}
		m.file.Meter.Spend(blocks)
		next = wanted.Next(start+blocks*packed.LaneValues, end)
	}
}

// blocksFrom returns one area's bytes from a block on, as far as they are at hand. They are valid until others of that area are read.
func (c *Cursor) blocksFrom(area, block int) []byte {
	return c.areas[area].From(c.group.blockOffset(area, block), 8*c.group.width[area])
}

// lanesFrom returns a limb's lanes from a block on, and how many are at hand. They are valid as the bytes of blocksFrom are.
func (c *Cursor) lanesFrom(l limb, block int) (_ packed.Lanes, count int) {
	data, stride := c.blocksFrom(l.area, block), 8*c.group.width[l.area]
	return packed.Lanes{Data: data[8*l.bit:], Width: l.width, Stride: stride}, len(data) / stride
}

// narrow calls keep with a limb's lanes and their masks, for at least the blocks of a run whose masks are not empty.
func (c *Cursor) narrow(l limb, first int, masks rowset.Set, keep func(lanes packed.Lanes, masks []uint64)) {
	for i := masks.NextWord(0); i < len(masks); {
		lanes, count := c.lanesFrom(l, first+i)
		end := min(len(masks), i+count)
		prefetch(lanes, masks[i:end])
		keep(lanes, masks[i:end])
		i = masks.NextWord(end)
	}
}

// narrowIDs is narrow for at least so many of the first digits of a slot of IDs, and for no more unless some are in the near area.
func (c *Cursor) narrowIDs(s *slot, digits, first int, masks rowset.Set, keep func(ids packed.IDs, masks []uint64)) {
	for i := masks.NextWord(0); i < len(masks); {
		head, heads := c.lanesFrom(limb{far, s.bit[far], packed.DigitBits * min(digits, s.farDigits())}, first+i)
		ids, end := packed.IDs{Head: head}, min(len(masks), i+heads)
		if digits > s.farDigits() {
			tail, tails := c.lanesFrom(limb{near, s.bit[near], s.width}, first+i)
			ids.Tail, end = tail, min(end, i+tails)
		}
		prefetch(ids.Head, masks[i:end])
		prefetch(ids.Tail, masks[i:end])
		keep(ids, masks[i:end])
		i = masks.NextWord(end)
	}
}

// prefetch has the processor start to load the lanes whose masks are not empty. A block's other lanes are mostly not needed.
func prefetch(lanes packed.Lanes, masks []uint64) {
	if lanes.Width > 0 {
		page.PrefetchEach(lanes.Data, 8*lanes.Width, lanes.Stride, masks)
	}
}
