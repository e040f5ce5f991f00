package pattern

import (
	"sort"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// Prefetch has the processor start to load the slots of a page's few entries, which lie far apart. Each code is an entry plus one, or 0.
func (c *Cursor) Prefetch(groups Range, codes []uint32) {
	const fewEntries, maxBytes = 32, 1 << 10
	if len(codes) > fewEntries || groups.Count == 0 {
		return
	}
	var table groupTable
	for _, code := range codes {
		if code == 0 {
			continue
		}
		if table == nil {
			table = c.groups(groups)
		}
		entry := int(code - 1)
		g := table.at(max(sort.Search(table.len(), func(i int) bool { return table.first(i) > entry })-1, 0))
		if uint(entry-g.first) >= uint(g.entries) {
			continue // It is a string of the text.
		}
		for area, width := range g.width {
			c.areas[area].Prefetch(g.blockOffset(area, (entry-g.first)/packed.LaneValues), min(8*width, maxBytes))
		}
	}
}

// prefetchLocated has the processor start to load what describes the first of the located groups among these.
func (m *Matcher) prefetchLocated(groups Range) {
	const mostGroups, usualBytes = 256, 128
	if groups.Count <= fewGroups {
		return
	}
	var room [mostGroups]*[groupBytes]byte
	rows, end := room[:0], groups.First+groups.Count
	for i := m.located.Next(groups.First, end); i < end && len(rows) < mostGroups; i = m.located.Next(i+1, end) {
		row := m.groupWindow.Prefetch(m.store.Groups+int64(i)*groupBytes, groupBytes)
		if row == nil {
			break
		}
		rows = append(rows, (*[groupBytes]byte)(row))
	}
	for i := 0; i < len(rows) && !m.settled; i++ {
		g := groupTable(rows[i][:]).at(0)
		m.textWindow.Prefetch(m.store.Text+int64(g.text), min(g.textSize, usualBytes))
		m.slotWindow.Prefetch(m.store.Slots+int64(g.firstSlot)*slotBytes, usualBytes/2)
	}
}
