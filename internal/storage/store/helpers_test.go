package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const testDir = "/data/shard"

// fataler is what *testing.T and *rapid.T have in common.
type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// testRecords returns the lines of batch n: a few, with ties and late times.
func testRecords(n int) []line.Record {
	rng := rand.New(rand.NewPCG(uint64(n), 1))
	base := int64(n) * 3
	if rng.IntN(5) == 0 {
		base = rng.Int64N(base + 1)
	}
	records := make([]line.Record, 1+rng.IntN(5))
	for i := range records {
		records[i] = line.Record{
			Time:    base + rng.Int64N(8),
			Message: fmt.Sprintf("batch %d %s order 88-%d", n, []string{"paid", "failed"}[rng.IntN(2)], rng.IntN(4)),
			Fields:  []line.Field{{Name: "level", Value: []string{"info", "warn", "error"}[rng.IntN(3)]}},
		}
	}
	return records
}

func batchID(n int) (id line.BatchID) {
	binary.BigEndian.PutUint32(id[:], uint32(n+1)*2654435761) // not in order of arrival
	binary.BigEndian.PutUint64(id[16:], uint64(n))
	return id
}

func batchNumber(id line.BatchID) int { return int(binary.BigEndian.Uint64(id[16:])) }

func newBatch(n int, records []line.Record) *line.Batch {
	b := &line.Batch{
		BatchRef: line.BatchRef{ID: batchID(n), MinTime: records[0].Time},
		Lines:    uint32(len(records)), Tag: uint32(n + 1), Arrival: int64(1000 + n), Payload: segment.EncodeBatch(records),
	}
	for _, r := range records {
		b.MinTime, b.MaxTime = min(b.MinTime, r.Time), max(b.MaxTime, r.Time)
	}
	return b
}

func testBatch(n int) *line.Batch { return newBatch(n, testRecords(n)) }

func openManual(t fataler, fs vfs.FS) *Store {
	t.Helper()
	s, err := NewShared(SharedConfig{FS: fs, Manual: true, SealLines: 8}).Open(testDir, nil)
	must(t, err)
	return s
}

func settle(t fataler, s *Store) {
	t.Helper()
	for {
		worked, err := s.Step()
		must(t, err)
		if !worked {
			return
		}
	}
}

// fill appends, syncs and seals the batches from <= n < to.
func fill(t fataler, s *Store, from, to int) {
	t.Helper()
	for n := from; n < to; n++ {
		_, _, err := s.Append(testBatch(n))
		must(t, err)
		_, err = s.Sync()
		must(t, err)
		settle(t, s)
	}
}

func upTo(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

// held lists the numbers of a store's batches, in log order, and checks that they have kept their tags.
func held(t fataler, s *Store) []int {
	t.Helper()
	return heldWithTags(t, s, func(n int) uint32 { return uint32(n + 1) })
}

func heldWithTags(t fataler, s *Store, tag func(n int) uint32) (numbers []int) {
	t.Helper()
	for after := line.Pos(0); after < s.End(); {
		entries, upTo, err := s.Refs(after, 7)
		must(t, err)
		for _, e := range entries {
			n := batchNumber(e.ID)
			if e.Tag != tag(n) {
				t.Fatalf("batch %d has tag %d", n, e.Tag)
			}
			numbers = append(numbers, n)
		}
		after = upTo
	}
	return numbers
}

func show(key line.Key, r *line.Record) string {
	return fmt.Sprint(key.Time, key.ID, r.Message, r.Fields)
}

var everything = segment.Range{After: line.MinKey, Before: line.MaxKey}

// filterAndSort is the plain way to answer a search over the given batches.
func filterAndSort(numbers []int, q *syntax.Query, r segment.Range, descending bool) (lines []line.Line) {
	for _, n := range numbers {
		for i, record := range testRecords(n) {
			l := line.Line{ID: line.ID{Batch: batchID(n), Index: uint32(i)}, Record: record}
			if q.Match(&record) && l.Key().Compare(r.After) > 0 && l.Key().Compare(r.Before) < 0 {
				lines = append(lines, l)
			}
		}
	}
	slices.SortFunc(lines, func(a, b line.Line) int { return a.Key().Compare(b.Key()) })
	if descending {
		slices.Reverse(lines)
	}
	return lines
}

// scan runs a search, and checks that no line comes at or behind a watermark.
func scan(n *Snapshot, q *syntax.Query, r segment.Range, descending bool) (lines []string, err error) {
	s := n.Scan(segment.NewPlan(q.Plan), r, descending)
	defer s.Close()
	mark, direction := r.After, 1
	if descending {
		mark, direction = r.Before, -1
	}
	var record line.Record
	for {
		step, err := s.Next()
		if err != nil || step == segment.Done {
			return lines, err
		}
		if c := s.Key().Compare(mark) * direction; c < 0 || c == 0 && step == segment.Found {
			return lines, fmt.Errorf("key %v is behind the watermark %v", s.Key(), mark)
		}
		mark = s.Key()
		if step == segment.Found {
			if err := s.Record(&record); err != nil {
				return lines, err
			}
			lines = append(lines, show(mark, &record))
		}
	}
}

func checkScan(t fataler, n *Snapshot, numbers []int, q *syntax.Query, r segment.Range, descending bool) {
	t.Helper()
	got, err := scan(n, q, r, descending)
	must(t, err)
	var want []string
	for _, l := range filterAndSort(numbers, q, r, descending) {
		want = append(want, show(l.Key(), &l.Record))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%s: got %d lines, want %d:\n%q\n%q", q.Source, len(got), len(want), got, want)
	}
}

// checkHolds checks that a store has exactly the lines of the given batches.
func checkHolds(t fataler, s *Store, numbers []int) {
	t.Helper()
	n, err := s.Snapshot()
	must(t, err)
	defer n.Release()
	checkScan(t, n, numbers, syntax.MustParse("*"), everything, false)
}
