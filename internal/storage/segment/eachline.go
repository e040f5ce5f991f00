package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// LineVisitor takes the line at an index of the batch at a position. The record is valid only during the call.
type LineVisitor = func(pos line.Pos, index int, r *line.Record)

// EachLine visits the lines of some batches in no particular order. It passes over a segment once, where Batches does so for each 16 MiB.
func EachLine(s Source, positions []line.Pos, pause query.Pause, visit LineVisitor) error {
	current, ok := s.(segment)
	if !ok {
		return s.(batchReader).readBatches(positions, pause, func(pos line.Pos, _ *line.Batch, records []line.Record) error {
			for i := range records {
				visit(pos, i, &records[i])
			}
			return nil
		})
	}
	return table.Use(current.table, pause, func(c table.Cursor, sets *rowset.Arena) {
		// So few rows are bounded in bytes, however long their lines.
		const rowsAtOnce = 256
		var chunk table.Records
		var origins [rowsAtOnce]table.Origin
		var record line.Record
		for rows := range slices.Chunk(rowsOf(c, sets, s.Info(), positions).AppendTo(nil), rowsAtOnce) {
			c.Origins(rows, origins[:len(rows)])
			chunk.Read(c, rows)
			for i, o := range origins[:len(rows)] {
				record = line.Record{Time: o.Time, Fields: record.Fields[:0]}
				chunk.Get(i, &record)
				visit(c.Position(o.Batch), int(o.Index), &record)
			}
		}
	})
}
