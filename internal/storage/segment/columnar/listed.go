package columnar

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// This file implements table.Lister. A row's interval mostly settles where it lies in time, so few ranks are read.

// listedAtOnce is how many rows are looked up together.
const listedAtOnce = 512

// unpacked returns an array as plain numbers, or nil if the cache lacks those. A scattered value then takes one load, and no branch.
func unpacked[T uint8 | uint16](c *cursor, kind page.Kind, array *packed.Cursor, valueBytes int) []T {
	bytes := valueBytes * array.Len()
	plain, _ := page.DerivedWhen(&c.file, kind, 0, bytes, page.VeryLate, func() ([]T, int) {
		all := make([]T, array.Len())
		var values packed.Values
		for from := 0; from < len(all); from += packed.LaneValues {
			array.Values(from/packed.LaneValues, ^uint64(0), &values)
			lane := all[from:min(from+packed.LaneValues, len(all))]
			for i := range lane {
				lane[i] = T(values[i&63])
			}
			c.file.Meter.Spend(packed.LaneValues / 8)
		}
		return all, bytes
	})
	return plain
}

// eachInterval calls visit with some of the rows at a time, and the interval of each.
func (c *cursor) eachInterval(rows []uint32, visit func(rows, intervals []uint32)) {
	eachValue(c, &c.intervalOf, unpacked[uint8](c, page.RowIntervals, &c.intervalOf, 1), rows, visit)
}

// eachValue is eachInterval for any array. plain is that array unpacked, or nil. visit may change the values.
func eachValue[T uint8 | uint16](c *cursor, array *packed.Cursor, plain []T, rows []uint32, visit func(rows, values []uint32)) {
	room := listedRooms.Get().(*[listedAtOnce]uint32)
	defer listedRooms.Put(room)
	for some := range slices.Chunk(rows, listedAtOnce) {
		values := room[:len(some)]
		if plain == nil {
			packed.Gather(array, some, values)
		} else {
			for i, row := range some {
				values[i] = uint32(plain[row])
			}
		}
		visit(some, values)
		c.file.Meter.Spend(len(some))
	}
}

var listedRooms = sync.Pool{New: func() any { return new([listedAtOnce]uint32) }}

// inIntervals returns the rows whose intervals have a bit in the mask.
func (c *cursor) inIntervals(rows []uint32, mask uint64) (found []uint32) {
	c.eachInterval(rows, func(rows, intervals []uint32) {
		kept := 0
		for i, interval := range intervals {
			intervals[kept] = rows[i]
			kept += int(mask >> (interval & 63) & 1)
		}
		found = append(found, intervals[:kept]...)
	})
	return found
}

func (c *cursor) tallyIntervals(rows []uint32) (lines [maxIntervals]uint32) {
	c.eachInterval(rows, func(_, intervals []uint32) {
		for _, interval := range intervals {
			lines[interval%maxIntervals]++
		}
	})
	return lines
}

func (c *cursor) ranksOf(rows []uint32) []uint32 {
	ranks := make([]uint32, len(rows))
	packed.Gather(&c.ranks, rows, ranks)
	return ranks
}

// within reports whether all of an interval's lines have from <= rank < to, and whether any have.
func (d *directory) within(interval, from, to int) (all, some bool) {
	first, end := d.firstRank(interval), d.intervals[interval].end
	return from <= first && end <= to, max(from, first) < min(end, to)
}

func (c *cursor) ListOutside(span table.Span, rows []uint32) []uint32 {
	from, to := c.ranksDuring(span)
	var beyond, cut uint64
	for interval := range c.segment.intervals {
		if all, some := c.segment.within(interval, from, to); !some {
			beyond |= 1 << interval
		} else if !all {
			cut |= 1 << interval
		}
	}
	if beyond|cut == 0 {
		return nil
	}
	outside := c.inIntervals(rows, beyond|cut)
	if cut == 0 || len(outside) == 0 {
		return outside
	}
	unsure := c.inIntervals(outside, cut)
	ranks := c.ranksOf(unsure)
	kept := outside[:0]
	for _, row := range outside {
		during := false
		if len(unsure) > 0 && unsure[0] == row {
			during = from <= int(ranks[0]) && int(ranks[0]) < to
			unsure, ranks = unsure[1:], ranks[1:]
		}
		if !during {
			kept = append(kept, row)
		}
	}
	return kept
}

func (c *cursor) CountListed(of table.Steps, rows []uint32, add func(step int, lines uint32)) {
	s := of.(*steps)
	if s.Single() {
		add(0, uint32(len(rows)))
		return
	}
	lines := c.tallyIntervals(rows)
	if cut := s.addIntervals(&lines, add); cut != 0 {
		for _, rank := range c.ranksOf(c.inIntervals(rows, cut)) {
			add(s.stepOf(uint64(rank)), 1)
		}
	}
}

// OrderListed takes whole intervals from the starting end, until they surely have enough rows.
func (c *cursor) OrderListed(rows []uint32, keys table.Range, descending bool, want int) (_ []uint32, all bool) {
	from, to := c.linesBefore(keys.After, true), c.linesBefore(keys.Before, false)
	if from >= to {
		return nil, true
	}
	if len(rows) <= want {
		return c.inOrder(slices.Clone(rows), from, to, descending), true
	}
	lines, count := c.tallyIntervals(rows), len(c.segment.intervals)
	var taken uint64
	all = true
	for i := range count {
		if descending {
			i = count - 1 - i
		}
		switch whole, some := c.segment.within(i, from, to); {
		case !some || lines[i] == 0:
		case want <= 0:
			all = false
		case whole:
			want -= int(lines[i])
			fallthrough
		default:
			taken |= 1 << i
		}
	}
	return c.inOrder(c.inIntervals(rows, taken), from, to, descending), all
}
