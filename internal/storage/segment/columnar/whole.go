package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// This file implements table.Whole.

func (c *cursor) Entries(column int, visit func(values []string)) {
	c.eachPart(column, func(s *pattern.Speller, group int) int { return s.Spell(group, visit) }, visit)
}

// eachPart goes through a dictionary in order. It calls onGroup for each group, which returns how many entries that has, and onText with the other entries.
func (c *cursor) eachPart(column int, onGroup func(s *pattern.Speller, group int) int, onText func(values []string)) {
	col, atOnce := &c.segment.columns[column], c.segment.info.AtOnce(table.EntriesAtOnce)
	speller, group, runs := c.groups.NewSpeller(atOnce), col.groups.First, col.runs
	var list intern.List
	var values []string
	for entry := 0; entry < col.Entries; {
		if len(runs) == 0 || runs[0].entry != entry {
			if group >= col.groups.First+col.groups.Count {
				page.Fail(codec.Unreadable("a dictionary"))
			}
			entry += onGroup(speller, group)
			group++
			continue
		}
		for i := range runs[0].count {
			value := c.texts.Get(runs[0].text + i)
			c.file.Meter.Spend(8 + len(value)/4)
			list.Append(value)
			if list.Len() == atOnce || i == runs[0].count-1 {
				values = list.Strings(values[:0])
				onText(values)
				list.Reset()
			}
		}
		entry, runs = entry+runs[0].count, runs[1:]
	}
}

func (c *cursor) AllCodes(column int, room []uint32) []uint32 {
	col := &c.segment.columns[column]
	if col.byStream {
		return packed.PickInto(room, c.allStreamCodes(column), c.AllStreams(room), c.file.Meter)
	}
	if col.codes.entries.Len == 0 {
		clear(room)
		return room
	}
	codes := c.codesOf(col)
	packed.ReadRange(&codes.entries, 0, 1, room, c.file.Meter)
	for from := 0; from < codes.present.Len(); from += packed.LaneValues {
		lane, present := room[from:min(from+packed.LaneValues, len(room))], codes.presentIn(from/packed.LaneValues)
		c.file.Meter.Spend(len(lane) / 4)
		for i := range lane {
			lane[i] &= -uint32(present >> (i & 63) & 1)
		}
	}
	return room
}

func (c *cursor) CodesByStream(column int) []uint32 {
	if !c.segment.columns[column].byStream {
		return nil
	}
	return c.allStreamCodes(column)
}

func (c *cursor) AllStreams(room []uint32) []uint32 {
	return packed.ReadRange(&c.streams, 0, 0, room, c.file.Meter)
}

func (c *cursor) AllOrigins(room []uint32, visit func(origins []table.Origin)) []uint32 {
	const atOnce = 1024
	var origins [atOnce]table.Origin
	var times [atOnce]uint64
	var numbers, indexes [atOnce]uint32
	batches, meter := c.batchCursor(), c.file.Meter
	for from := 0; from < c.lines; from += atOnce {
		n := min(atOnce, c.lines-from)
		packed.ReadRange(&c.times, from, 0, times[:n], meter)
		packed.ReadRange(&batches.batchOf, from, 0, numbers[:n], meter)
		packed.ReadRange(&batches.indexOf, from, 0, indexes[:n], meter)
		for i := range n {
			origins[i] = table.Origin{Time: c.segment.timeOf(times[i]), Batch: numbers[i], Index: indexes[i]}
		}
		visit(origins[:n])
	}
	return packed.ReadRange(&c.ranks, 0, 0, room, meter)
}
