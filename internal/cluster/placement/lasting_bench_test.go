package placement

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkRefusedCopies times half a second of planning, with a zone of 2,001 nodes gone and no disk that would last.
func BenchmarkRefusedCopies(b *testing.B) {
	w := worldOf(2001, 3)
	w.planner.policy.ReplaceAfter, w.planner.policy.OutageReplaceAfter = time.Second, time.Second
	w.ReplicaBytes, w.ShardGrowth = 100, slices.Repeat([]uint64{900}, len(w.Map.Shards))
	for n := range w.Nodes {
		w.Nodes[n].SpareBytes, w.Nodes[n].ReplicaRoomBytes = 3000, 3500
	}
	w.setUp(false, inZone("z2"))
	for len(w.Map.Shards[0].Members) == 3 || w.Map.Shards[0].Leaving != 0 {
		w.run(copyInterval)
	}
	for b.Loop() {
		w.run(copyInterval)
	}
	b.ReportMetric(float64(w.refusedCopies()), "refused")
}
