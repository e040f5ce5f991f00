package store

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// manySegments returns a store whose segment i has batch i, with a line at hour i and another a year later.
func manySegments(t fataler, fs vfs.FS, segments int) *Store {
	s := openManual(t, fs)
	for i := range segments {
		at := int64(i) * int64(time.Hour)
		_, _, err := s.Append(newBatch(i, []line.Record{{Time: at, Message: "now"}, {Time: at + year, Message: "ahead"}}))
		must(t, err)
		must(t, s.Flush())
	}
	return s
}

const year = int64(365 * 24 * time.Hour)

func TestSummariesFollowTheSegments(t *testing.T) {
	const segments = 3*groupFiles + 5
	fs := vfs.NewMem()
	s := manySegments(t, fs, segments)
	check := func(when string, first int) {
		n, err := s.Snapshot()
		must(t, err)
		defer n.Release()
		for i := range segments {
			at := int64(i) * int64(time.Hour)
			pos, err := n.Find(line.BatchRef{ID: batchID(i), MinTime: at})
			sources := len(n.union(at+year, at+year, coldUse{}).Sources)
			if kept := i >= first; err != nil || kept != (pos == line.Pos(i+1)) || kept != (sources == 1) {
				t.Fatalf("%s: batch %d is at %d, and in %d sources: %v", when, i, pos, sources, err)
			}
		}
		if slices.ContainsFunc(n.view.summaries, func(sum *summary) bool { return sum.Spans.Overlaps(year/2, year/2) }) {
			t.Errorf("%s: a summary covers the year between the clocks", when)
		}
		if got := s.Stats(); got.Lines != int64(2*(segments-first)) || n.LinesAfter(0) != got.Lines {
			t.Errorf("%s: %d lines, and %d past the start", when, got.Lines, n.LinesAfter(0))
		}
	}
	check("at first", 0)
	s.Expire(1000 + 70)
	_, err := s.expire()
	must(t, err)
	check("after expiry", 70)
	must(t, s.Close())
	s = openManual(t, fs)
	defer s.Close()
	check("after a restart", 70)
}

// BenchmarkManySegments times what a replica does all the time, beside two weeks of segments.
func BenchmarkManySegments(b *testing.B) {
	const segments = 3000
	s := manySegments(b, vfs.NewMem(), segments)
	defer s.Close()
	n, err := s.Snapshot()
	must(b, err)
	defer n.Release()
	now := segments * int64(time.Hour)
	for _, work := range []struct {
		name string
		do   func()
	}{
		{"find", func() { _, _ = n.Find(line.BatchRef{MinTime: now}) }},
		{"search", func() { n.Count(nil, now-int64(time.Hour), now, new(segment.Counts)) }},
		{"heartbeat", func() { s.Stats() }},
		{"horizon", func() { s.horizon = 0; s.Expire(1) }},
		{"publish", func() { s.setView(slices.Clone(s.view.files), nil) }},
		{"manifest", func() { s.changeSince(true).appendTo(nil) }},
	} {
		b.Run(work.name, func(b *testing.B) {
			for b.Loop() {
				work.do()
			}
		})
	}
}
