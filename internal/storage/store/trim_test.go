package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Batches 0 to 9 share a table, and batch 6 arrived out of turn.
func storeWithExpiredCopies(t *testing.T, fs vfs.FS) *Store {
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
	must(t, err)
	for n := range 10 {
		b := testBatch(n)
		if n == 6 {
			b.Arrival = 1
		}
		_, _, err := s.Append(b)
		must(t, err)
	}
	s.Expire(testBatch(3).Arrival)
	return s
}

func TestAnExpiredCopyMakesWay(t *testing.T) {
	fs := vfs.NewMem()
	s := storeWithExpiredCopies(t, fs)
	for _, n := range []int{1, 4} { // an expired batch, and a retry of a live one
		if pos, fresh, err := s.Append(testBatch(n)); pos != line.Pos(n+1) || fresh || err != nil {
			t.Fatalf("batch %d: position %d, fresh %t, %v", n, pos, fresh, err)
		}
	}
	before, err := s.Snapshot()
	must(t, err)
	defer before.Release()

	again := testBatch(1)
	again.Arrival = 2000
	if _, _, err := s.Append(again); !errors.Is(err, ErrBusy) {
		t.Fatalf("beside its expired copy, a batch got %v", err)
	}
	settle(t, s)
	if pos, fresh, err := s.Append(again); pos != 11 || !fresh || err != nil {
		t.Fatalf("after the trim: position %d, fresh %t, %v", pos, fresh, err)
	}
	_, err = s.Sync()
	must(t, err)

	s = openManual(t, fs.Crash(nil))
	checkHolds(t, s, []int{3, 4, 5, 7, 8, 9, 1})
	if s.Horizon() != testBatch(3).Arrival {
		t.Errorf("after a crash the horizon is %d", s.Horizon())
	}
	if entries, _, err := before.Refs(0, 100); len(entries) != 10 || err != nil {
		t.Errorf("an earlier snapshot has %d batches: %v", len(entries), err)
	}
	s.Expire(2000)
	settle(t, s)
	if got := held(t, s); !slices.Equal(got, []int{1}) {
		t.Errorf("at last the store has %v", got)
	}
}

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
		if lines, all, err := n.LinesBefore(arrival); lines != want || !all || err != nil {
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
