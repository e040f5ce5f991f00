package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Snapshots of different ages take turns at one Watch, while batches arrive and expire.
func TestAWatchNamesEveryBatchThatASnapshotHolds(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := openManual(t, vfs.NewMem())
		defer s.Close()
		var refs []line.BatchRef
		for n := 0; n < 300; n += 2 {
			refs = append(refs, testBatch(n).BatchRef)
		}
		watch, filled := NewWatch(refs), 0
		var snapshots []*Snapshot
		for range 8 {
			more := rapid.IntRange(0, 30).Draw(t, "batches")
			fill(t, s, filled, filled+more)
			filled += more
			if rapid.Bool().Draw(t, "expire") {
				s.Expire(int64(1000 + rapid.IntRange(0, filled).Draw(t, "horizon")))
				settle(t, s)
			}
			snapshot, err := s.Snapshot()
			must(t, err)
			defer snapshot.Release()
			snapshots = append(snapshots, snapshot)
			for range rapid.IntRange(0, 4).Draw(t, "steps") {
				stepWatch(t, watch, snapshots[rapid.IntRange(0, len(snapshots)-1).Draw(t, "snapshot")])
			}
		}
		for _, snapshot := range slices.Backward(snapshots) {
			for !stepWatch(t, watch, snapshot) {
			}
		}
	})
}

// stepWatch reports whether the Watch is done, and if so checks its candidates.
func stepWatch(t fataler, w *Watch, snapshot *Snapshot) bool {
	candidates, done, err := w.Step(snapshot)
	must(t, err)
	for i := 0; done && i < len(w.refs); i++ {
		pos, err := snapshot.Find(w.refs[i])
		must(t, err)
		if pos != 0 && !slices.Contains(candidates, i) {
			t.Fatalf("batch %d is at position %d, and is no candidate", batchNumber(w.refs[i].ID), pos)
		}
	}
	return done
}
