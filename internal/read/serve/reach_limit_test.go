package serve

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

func TestDeliveryIsKnownDespiteStragglersAndSeals(t *testing.T) {
	const second, lines = int64(time.Second), 500
	r := newValuesRig(t, 0) // It seals every six batches.
	for n := range 2 * store.MaxRecentBatches {
		start, records := int64(100+n)*second, make([]line.Record, lines)
		for i := range records {
			records[i].Time = start + int64(i+1)*second/lines
		}
		records[r.rng.IntN(lines-1)].Time = start - 40*second
		b := line.Batch{Lines: lines, MaxTime: start + second, Arrival: start + second, Payload: segment.EncodeBatch(records)}
		b.MinTime = start - 40*second
		copy(b.ID[:], fmt.Sprint(n))
		_, _, err := r.store.Append(&b)
		must(0, err)
		must(r.store.Sync())
		for must(r.store.Step()) {
			continue
		}
		snapshot := must(r.store.Snapshot())
		recent := snapshot.RecentBatches()
		snapshot.Release()
		if span := time.Duration(deliveryOf(recent).span); len(recent) != min(n+1, store.MaxRecentBatches) || (span-time.Second).Abs() > time.Second/4 {
			t.Fatalf("after %d batches, %d are known, which span %v", n+1, len(recent), span)
		}
	}
}
