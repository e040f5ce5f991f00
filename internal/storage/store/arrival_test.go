package store

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestReadingByArrival(t *testing.T) {
	s := openManual(t, vfs.NewMem())
	fill(t, s, 0, 300)
	settle(t, s)
	n, err := s.Snapshot()
	must(t, err)
	defer n.Release()
	var want int64
	for i := range 301 {
		arrival := testBatch(i).Arrival
		if lines, all, err := n.LinesBefore(0, arrival); lines != want || !all || err != nil {
			t.Fatalf("before batch %d: %d lines, not %d (all %t, %v)", i, lines, want, all, err)
		}
		want += int64(testBatch(i).Lines)

		// It stops at the start of the segment that holds batch i.
		holder := n.End()
		if i < 300 {
			holder = n.part(n.partAfter(line.Pos(i))).Info().First - 1
		}
		if got := n.SkipOlder(0, arrival); got != holder {
			t.Fatalf("for batch %d it skips to %d, not %d", i, got, holder)
		}
	}
}
