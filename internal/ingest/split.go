package ingest

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment"
)

// Batches splits a request into encoded batches, with all but Home and Arrival
// set. A request without a Digest takes its IDs from fresh, which must differ
// for every call.
//
// A retry of a keyed request may reach any later release, and must come out as
// the same batches. So this function's splitting and IDs never change.
func Batches(req Request, fresh line.BatchID) iter.Seq[*line.Batch] {
	id := fresh
	if req.Digest != nil {
		id = line.BatchID(req.Digest[:])
	}
	if req.Stream != "" {
		stream := sha256.Sum256([]byte(req.Stream))
		copy(id[:8], stream[:])
		binary.BigEndian.PutUint64(id[8:], req.Sequence<<16)
	}
	return func(yield func(*line.Batch) bool) {
		for part, rest := uint16(0), req.Records; len(rest) > 0; part++ {
			n := batchLength(rest)
			binary.BigEndian.PutUint16(id[14:], part)
			if !yield(newBatch(id, rest[:n])) {
				return
			}
			rest = rest[n:]
		}
	}
}

// batchLength returns how many records the next batch takes.
func batchLength(records []line.Record) int {
	n, size := 0, 0
	for n < len(records) && n < line.MaxBatchLines && size < line.MaxBatchBytes {
		size += records[n].Size()
		n++
	}
	return n
}

func newBatch(id line.BatchID, records []line.Record) *line.Batch {
	b := &line.Batch{
		BatchRef: line.BatchRef{ID: id, MinTime: records[0].Time},
		MaxTime:  records[0].Time,
		Lines:    uint32(len(records)),
		Payload:  segment.EncodeBatch(records),
	}
	for i := range records {
		b.MinTime, b.MaxTime = min(b.MinTime, records[i].Time), max(b.MaxTime, records[i].Time)
	}
	return b
}

// homeShard is where a keyed batch belongs. Like its ID, it never changes.
func homeShard(id line.BatchID, shards int) line.ShardID {
	sum := sha256.Sum256(id[:])
	return line.ShardID(binary.BigEndian.Uint64(sum[:]) % uint64(shards))
}
