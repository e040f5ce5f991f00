package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

func TestAMergeWritesTheIndexOfGrams(t *testing.T) {
	t.Parallel()
	const batches, lines, leastIndexBytes = 12, 600, 64 << 10
	shared := NewShared(SharedConfig{Manual: true, SealLines: lines})
	defer shared.Close()
	s, err := shared.Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for batch := byte(1); batch <= batches && err == nil; batch++ {
		records := make([]line.Record, lines)
		for i := range records {
			records[i].Message = fmt.Sprintf("layer %x", sha256.Sum256(fmt.Append(nil, batch, i)))
		}
		_, _, err = s.Append(&line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{batch}}, Lines: lines, Arrival: 1, Payload: segment.EncodeBatch(records)})
		for worked := true; worked && err == nil; {
			worked, err = s.Step()
		}
	}
	merged, _ := s.SegmentAfter(0)
	if err != nil || merged.Last != batches {
		t.Fatalf("the first segment is %+v: %v", merged, err)
	}
	snapshot, err := s.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Release()
	var plain bytes.Buffer
	if err := segment.Write(&plain, nil, snapshot.view.files[0].source); err != nil || merged.Bytes < int64(plain.Len())+leastIndexBytes {
		t.Errorf("the merge wrote %d bytes, and with no index its lines take %d: %v", merged.Bytes, plain.Len(), err)
	}
}
