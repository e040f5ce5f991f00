package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

func TestMergesIndexGramsFromTheThirdClusterVersion(t *testing.T) {
	const leastIndexBytes = 64 << 10
	first, second := mergedBytesAt(t, shardmap.FirstClusterVersion), mergedBytesAt(t, shardmap.SecondClusterVersion)
	third := mergedBytesAt(t, shardmap.ThirdClusterVersion)
	if second != first || third < second+leastIndexBytes {
		t.Errorf("merges at versions 1, 2 and 3 wrote %d, %d and %d bytes, and only the last should have an index", first, second, third)
	}
}

// mergedBytesAt returns the size of the segment into which a node merges some fixed IDs.
func mergedBytesAt(t *testing.T, version shardmap.ClusterVersion) int64 {
	const batches, lines = 12, 600
	n := &Node{stores: store.NewShared(store.SharedConfig{Manual: true, SealLines: lines})}
	defer n.stores.Close()
	n.allowFormats(&shardmap.Map{ClusterVersion: version})
	s, err := n.stores.Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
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
	if err := errors.Join(err, s.Close()); err != nil || merged.Last != batches {
		t.Fatalf("the first segment is %+v: %v", merged, err)
	}
	return merged.Bytes
}
