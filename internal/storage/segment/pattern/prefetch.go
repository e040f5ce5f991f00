package pattern

import (
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// PrefetchedEntries is about how many scattered entries a processor can have on their way.
const PrefetchedEntries = 32

// Prefetch has the processor start to load what AppendEntry needs for a few entries. Each code is an entry plus one, or 0. Ascending ones are the cheapest.
func (c *Cursor) Prefetch(groups Range, codes []uint32) {
	const maxBytes = 2 << 10
	var g group
	lastBlock := -1
	for _, code := range codes {
		if code == 0 || groups.Count == 0 {
			continue
		}
		entry := int(code - 1)
		if !g.holds(entry) {
			g, lastBlock = c.groups(groups).lastFrom(entry), -1
			if !g.holds(entry) {
				continue // It is a string of the text.
			}
			c.prefetchDescription(&g)
		}
		if block := (entry - g.first) / packed.LaneValues; block != lastBlock {
			lastBlock = block
			for area, width := range g.width {
				c.areas[area].Prefetch(g.blockOffset(area, block), min(8*width, maxBytes))
			}
		}
	}
}

// prefetchDescription has the processor start to load a group's pattern and slots.
func (c *Cursor) prefetchDescription(g *group) {
	const usualBytes = 128
	c.textWindow.Prefetch(c.store.Text+int64(g.text), min(g.textSize, usualBytes))
	c.slotWindow.Prefetch(c.store.Slots+int64(g.firstSlot)*slotBytes, usualBytes/2)
}

// prefetchLocated has the processor start to load what describes the first few of the located groups
// with from <= number < to. It returns the group after those.
func (m *Matcher) prefetchLocated(from, to int) (next int) {
	const mostGroups = 128
	var room [mostGroups]*[groupBytes]byte
	rows := room[:0]
	for next = from; next < to && len(rows) < mostGroups; next = m.located.Next(next+1, to) {
		row := m.groupWindow.Prefetch(m.store.Groups+int64(next)*groupBytes, groupBytes)
		if row == nil {
			return to
		}
		rows = append(rows, (*[groupBytes]byte)(row))
	}
	for i := 0; i < len(rows) && !m.settled; i++ {
		g := groupTable(rows[i][:]).at(0)
		if m.leaf.isOneVariable() {
			g.textSize = 0
		}
		m.prefetchDescription(&g)
	}
	return next
}

// scanDescriptions says whether most groups will be entered, in order.
func (c *Cursor) scanDescriptions(scanning bool) {
	c.groupWindow.Scanning, c.textWindow.Scanning, c.slotWindow.Scanning = scanning, scanning, scanning
}
