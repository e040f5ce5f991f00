package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// HashVisitor takes the time and the HashLine of the line at an index of the batch at a position.
type HashVisitor = func(pos line.Pos, index int, time int64, hash uint64)

// HashLine returns a hash of a line's message and fields. Their order does not count.
func HashLine(r *line.Record) uint64 { return table.HashLine(r) }

// EachHash visits the lines of some batches in no particular order. It reads all of the source, a column at a time.
func EachHash(s Source, positions []line.Pos, pause query.Pause, visit HashVisitor) error {
	switch s := s.(type) {
	case segment:
		return table.EachHash(s.table, positions, pause, visit)
	case source:
		return table.EachHash(s.table, positions, pause, visit)
	}
	return s.(batchReader).readBatches(positions, pause, func(pos line.Pos, _ *line.Batch, records []line.Record) error {
		for i := range records {
			visit(pos, i, records[i].Time, HashLine(&records[i]))
		}
		return nil
	})
}

// EachBatch is Source.Batches for any number of batches, until visit returns an error.
// It reads up to 64 MiB of them at once, which is far cheaper than a few at a time.
func EachBatch(s Source, positions []line.Pos, pause query.Pause, visit func(*line.Batch) error) error {
	return s.(batchReader).readBatches(positions, pause, func(_ line.Pos, header *line.Batch, records []line.Record) error {
		b := *header
		b.Payload = EncodeBatch(records)
		return visit(&b)
	})
}
