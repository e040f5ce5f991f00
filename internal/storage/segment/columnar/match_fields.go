package columnar

import (
	"math"
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// extent sums up some columns. A leaf with no field tests over a hundred, and mostly has no candidate in any but the message.
type extent struct {
	groups pattern.Range
	// Their strings lie from firstText up to endText, in so many runs.
	firstText, endText, strings, runs int
}

func extentOf(columns []column) extent {
	e, firstGroup, endGroup := extent{firstText: math.MaxInt}, math.MaxInt, 0
	for i := range columns {
		if groups := columns[i].groups; groups.Count > 0 {
			firstGroup, endGroup = min(firstGroup, groups.First), max(endGroup, groups.First+groups.Count)
		}
		for _, r := range columns[i].runs {
			e.firstText, e.endText = min(e.firstText, r.text), max(e.endText, r.text+r.count)
			e.strings, e.runs = e.strings+r.count, e.runs+1
		}
	}
	e.groups = pattern.Range{First: min(firstGroup, endGroup), Count: max(endGroup-firstGroup, 0)}
	return e
}

// columnsInQuestion returns the end of the columns in which the leaf may have a match.
func (m *leafMatch) columnsInQuestion() int {
	fields := &m.segment.fields
	if m.leaf.Field != "" || m.patterns.MayMatch(fields.groups) {
		return len(m.segment.columns)
	}
	if fields.strings > 0 {
		if found := m.textCandidates(); found.All || found.Set != nil && found.Set.AnyIn(fields.firstText, fields.endText) {
			return len(m.segment.columns)
		}
	}
	return table.FirstField
}

// withOrderedEntries is withEntries for an ordered column.
func (c *cursor) withOrderedEntries(column int, entries, live, out rowset.Set) {
	codes := c.codesOf(&c.segment.columns[column])
	rows, ok := page.Derived(&c.file, page.Present, column, 8*len(live), func() (presentRows, int) {
		rows, count := presentRows{Set: rowset.New(c.lines)}, 0
		for lane := range rows.Set {
			if lane%lanesPerCount == 0 {
				rows.before = append(rows.before, uint32(count))
			}
			rows.Set[lane] = codes.presentIn(lane) & rowset.Below(min(packed.LaneValues, c.lines-lane*packed.LaneValues))
			count += bits.OnesCount64(rows.Set[lane])
		}
		return rows, 8*len(rows.Set) + 4*cap(rows.before)
	})
	if !ok {
		codes.withOrderedEntries(entries, live, out)
		c.file.Meter.Spend(4 * len(live))
		return
	}
	first, end, present := 0, 64*len(entries), rows.Set // first is the entry of the lane's first row with a value.
	for lane, next := 0, entries.Next(0, end); next < end && lane < len(present); lane++ {
		for at := lane/lanesPerCount + 1; at < len(rows.before) && int(rows.before[at]) <= next; at++ {
			lane, first = at*lanesPerCount, int(rows.before[at])
		}
		count := bits.OnesCount64(present[lane])
		if next < first+count {
			out[lane] |= live[lane] & deposit(entries.WordAt(first)&rowset.Below(count), present[lane])
			next = entries.Next(first+count, end)
		}
		first += count
	}
	c.file.Meter.Spend(len(live))
}

// presentRows is the rows that have a value in a column. before has how many of them lie before each lanesPerCount lanes.
type presentRows struct {
	rowset.Set
	before []uint32
}

const lanesPerCount = 16

// withOrderedEntries needs no cache. It counts the rows with a value, and reads a code only after it has skipped some.
func (c *codesCursor) withOrderedEntries(entries, live, out rowset.Set) {
	const unknown = -1
	first := unknown // the entry of the lane's first row with a value
	for lane, mask := range live {
		if mask == 0 {
			first = unknown
			continue
		}
		present := c.presentIn(lane)
		if present == 0 {
			continue
		}
		if first == unknown {
			first = int(c.entries.Get(lane*packed.LaneValues + bits.TrailingZeros64(present)))
		}
		count := bits.OnesCount64(present)
		out[lane] |= mask & deposit(entries.WordAt(first)&rowset.Below(count), present)
		first += count
	}
}

// deposit moves bit i of x to the place of the i-th set bit of the mask.
func deposit(x, mask uint64) (moved uint64) {
	for ; x != 0; x, mask = x>>1, mask&(mask-1) {
		moved |= mask & -mask & -(x & 1)
	}
	return moved
}
