package memtable

import (
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// This file implements table.Whole.

func (c *cursor) Entries(column int, visit func(values []string)) {
	list := &c.columns[column].values
	ends := list.Ends
	if column == table.Message {
		ends = ends[:c.lines]
	}
	var values [table.EntriesAtOnce]string
	var start uint32
	for some := range slices.Chunk(ends, len(values)) {
		for i, end := range some {
			values[i], start = intern.String(list.Text[start:end]), end
		}
		visit(values[:len(some)])
	}
}

// EntryList returns a column's entries, without copying any. There may be some of later rows.
func (c *cursor) EntryList(column int) *intern.List { return &c.columns[column].values }

func (c *cursor) AllCodes(column int, room []uint32) []uint32 {
	codes := c.columns[column].codes
	if len(codes) == c.lines {
		return codes
	}
	clear(room[copy(room, codes):])
	return room
}

func (c *cursor) CodesByStream(int) []uint32 { return nil }

func (c *cursor) AllStreams([]uint32) []uint32 { return nil }

func (c *cursor) AllOrigins(room []uint32, visit func(origins []table.Origin)) []uint32 {
	for row := range room {
		room[row] = uint32(row)
	}
	var origins [1024]table.Origin
	for rows := range slices.Chunk(room, len(origins)) {
		c.meter.Spend(len(rows))
		c.Origins(rows, origins[:len(rows)])
		visit(origins[:len(rows)])
	}
	return room
}
