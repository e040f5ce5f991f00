package store

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Every second batch is restored, and has nine tenths of the retention behind it.
func TestLinesRestoredBesideLiveOnesExpireInTime(t *testing.T) {
	const batches, retention, now = 100, 1000, 2000
	s := openManual(t, vfs.NewMem())
	s.Expire(now - retention)
	for n := range batches {
		b := testBatch(n)
		b.Arrival = int64(now - n%2*retention*9/10)
		_, _, err := s.Append(b)
		must(t, err)
		settle(t, s)
	}
	s.Expire(now - retention/2)
	settle(t, s)
	if got := held(t, s); slices.ContainsFunc(got, func(n int) bool { return n%2 == 1 }) {
		t.Errorf("two fifths of the retention after the odd batches expired, the store has %v", got)
	} else if len(got) != batches/2 || len(s.view.files) > len(got)/2 {
		t.Errorf("%d files are left, with %d batches", len(s.view.files), len(got))
	}
}
