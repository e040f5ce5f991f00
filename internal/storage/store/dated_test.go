package store

import (
	"maps"

	"github.com/shardlight/shardlight/internal/model/line"
)

// checkDated requires ShownBetween to name, once each, just those of some batches that lie between the times.
func checkDated(t fataler, n *Snapshot, shown []int, first, last int64) {
	got, want := map[line.BatchRef]int{}, map[line.BatchRef]int{}
	for _, number := range shown {
		if ref := testBatch(number).BatchRef; first <= ref.MinTime && ref.MinTime <= last {
			want[ref] = 1
		}
	}
	all, err := n.ShownBetween(first, last, func(ref line.BatchRef) { got[ref]++ })
	if !all || err != nil || !maps.Equal(got, want) {
		t.Fatalf("from %d to %d, the batches are %v (%v, %v), want %v", first, last, got, all, err, want)
	}
}
