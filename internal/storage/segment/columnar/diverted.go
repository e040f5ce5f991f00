package columnar

import (
	"encoding/binary"
	"unsafe"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// This file implements table.Diverter. During an outage each gateway's list of batches to fold changes every
// second, but mostly not in what it says of one segment. So the cache keeps what finding their rows takes.

// keptAtOnce returns something small that is derived from the segment, and builds it even if the cache does not want it.
func keptAtOnce[T any](c *cursor, kind page.Kind, name string, bytes int, build func() (T, int)) T {
	thing, ok := page.DerivedByName(&c.file, kind, name, bytes, page.AtOnce, build)
	if !ok {
		thing, _ = build()
	}
	return thing
}

func (c *cursor) DivertedBatches() []table.DivertedBatch {
	info := &c.segment.info
	bytes := info.Diverted * int(unsafe.Sizeof(table.DivertedBatch{}))
	return keptAtOnce(c, page.DivertedBatches, "", bytes, func() ([]table.DivertedBatch, int) {
		batches, homes := make([]table.DivertedBatch, 0, info.Diverted), &c.batchCursor().home
		for number := range info.Batches() {
			if homes.Get(number)&1 != 0 {
				batches = append(batches, table.DivertedBatch{ID: c.BatchID(uint32(number)), Number: uint32(number)})
			}
		}
		c.file.Meter.Spend(info.Batches())
		return batches, bytes
	})
}

func (c *cursor) RowsOfDiverted(numbers []uint32) rowset.Frozen {
	if len(numbers) == 0 {
		return rowset.Frozen{}
	}
	name := make([]byte, 0, 4*len(numbers))
	for _, number := range numbers {
		name = binary.LittleEndian.AppendUint32(name, number)
	}
	const usualBytes = 4 << 10
	return keptAtOnce(c, page.BatchRows, intern.String(name), usualBytes, func() (rowset.Frozen, int) {
		defer c.sets.Release(c.sets.Mark())
		all, rows := c.sets.Full(c.lines), c.sets.New(c.lines)
		c.Diverted(all, rows)
		if len(numbers) < c.segment.info.Diverted {
			batches, ranks, diverted := c.sets.New(c.segment.info.Batches()), c.sets.New(c.lines), rows
			for _, number := range numbers {
				batches.Add(int(number))
			}
			c.batchCursor().batchOf.In(batches, all, ranks)
			rows = c.sets.New(c.lines)
			c.ranks.In(ranks, diverted, rows)
		}
		frozen := rowset.Freeze(rows)
		return frozen, frozen.Bytes()
	})
}
