package packed

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Tally adds to counts[value] how many of the indexes in live have each value.
func (c *Cursor) Tally(live rowset.Set, counts []uint32) {
	if isSparse(live) {
		c.tallySparse(live, counts)
		return
	}
	if hasVectors && len(counts) <= 1<<vectorBits {
		c.tallyByVectors(live, counts)
		return
	}
	var m Masks
	for number := c.nextBlock(live, 0, &m); number >= 0; number = c.nextBlock(live, number+1, &m) {
		c.tallyBlock(&m, counts)
	}
}

// tallyBlock tallies those of the current block's values that are in the masks.
func (c *Cursor) tallyBlock(m *Masks, counts []uint32) {
	// Halving the masks takes about this long for each distinct value, in units of one value counted by itself.
	const workPerValue = 4
	if c.width <= 2 || c.width < 8 && workPerValue<<c.width <= m.Count() {
		c.current().tally(c.width-1, m[0], m[1], m[2], m[3], counts[c.base:])
		return
	}
	var values Values
	for i, mask := range m {
		if mask == 0 {
			continue
		}
		c.Values(c.block*BlockLanes+i, mask, &values)
		for ; mask != 0; mask &= mask - 1 {
			counts[values[bits.TrailingZeros64(mask)&63]]++
		}
	}
}

// tallyByVectors lists the values of many blocks, and then counts them in one tight loop.
func (c *Cursor) tallyByVectors(live rowset.Set, counts []uint32) {
	var listed [16 * blockValues]uint16
	var m Masks
	defer c.beginPass(true)()
	p := pass{listed: &listed[0], full: len(listed) - blockValues}
	for number := c.nextBlock(live, 0, &m); number >= 0; number = c.nextBlock(live, number+1, &m) {
		if c.width <= 1 || c.width > vectorBits {
			c.tallyBlock(&m, counts)
			continue
		}
		p.count += listValues(&c.current()[0], c.width, 8*c.width, &m[0], BlockLanes, int(c.base), &listed[p.count])
		if c.prepare(&p, number+1, live, nil) {
			number += passList(&p)
		}
		if p.count > p.full {
			countEach(listed[:p.count], counts)
			p.count = 0
		}
	}
	countEach(listed[:p.count], counts)
}

// countEach adds one to counts[value] for each value.
func countEach(values []uint16, counts []uint32) {
	if len(counts) <= fewCounts {
		countFew(values, counts)
		return
	}
	// Neighbours are often equal, and then each addition waits for the last. Distant values seldom are.
	quarter := len(values) / 4
	a, b, c, d := values[:quarter], values[quarter:][:quarter], values[2*quarter:][:quarter], values[3*quarter:][:quarter]
	for i := range a {
		counts[a[i]]++
		counts[b[i]]++
		counts[c[i]]++
		counts[d[i]]++
	}
	for _, value := range values[4*quarter:] {
		counts[value]++
	}
}

// fewCounts is the most counts for countFew.
const fewCounts = 64

// countFew is countEach for values that come in long runs, as the intervals of rows do. It counts into four tables in turn.
func countFew(values []uint16, counts []uint32) {
	var tables [4][fewCounts]uint32
	for ; len(values) >= 4; values = values[4:] {
		tables[0][values[0]%fewCounts]++
		tables[1][values[1]%fewCounts]++
		tables[2][values[2]%fewCounts]++
		tables[3][values[3]%fewCounts]++
	}
	for _, value := range values {
		counts[value]++
	}
	for value := range counts {
		counts[value] += tables[0][value] + tables[1][value] + tables[2][value] + tables[3][value]
	}
}
