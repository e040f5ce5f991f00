package ingest

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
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
		for part, start := uint16(0), 0; start < len(req.Records); part++ {
			end := req.batchEnd(start)
			binary.BigEndian.PutUint16(id[14:], part)
			if req.Digest == nil && req.Attempt != nil {
				id = req.Attempt.pastFence(id)
			}
			b := newBatch(id, req.Records[start:end])
			b.Dataset = req.Dataset
			if !yield(b) {
				return
			}
			start = end
		}
	}
}

// batchEnd returns the end of the batch that starts at the given record.
func (r *Request) batchEnd(start int) int {
	end, size := start, 0
	for ; end < len(r.Records) && end-start < line.MaxBatchLines && size < line.MaxBatchBytes; end++ {
		if r.Sizes != nil {
			size += r.Sizes[end]
		} else {
			size += r.Records[end].Size()
		}
	}
	return end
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
