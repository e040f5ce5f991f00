package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func newReceipt(n int, at int64) *line.Batch {
	b := newBatch(n, []line.Record{{Time: at, Fields: []line.Field{{Name: deletion.TombstoneField, Value: fmt.Sprintf("%x", batchID(n))}}}})
	b.Dataset = line.Receipts
	return b
}

// storeWithReceipts has one segment of batches and their receipts, which arrived from 1000 to 1001.
func storeWithReceipts(t *testing.T) (s *Store, lines, receipts int64) {
	s = openManual(t, vfs.NewMem())
	for n := range 2 {
		b := newBatch(n, testRecords(n)[:1])
		receipt := newReceipt(100+n, b.MinTime)
		receipt.Arrival = b.Arrival
		for _, each := range []*line.Batch{receipt, b} {
			_, _, err := s.Append(each)
			must(t, err)
		}
	}
	s.freezeNow()
	settle(t, s)
	if s.Stats().Segments != 1 {
		t.Fatalf("got %+v", s.Stats())
	}
	return s, 2, 2
}

func expectHoldings(t *testing.T, s *Store, lines, receipts int64) {
	t.Helper()
	if held := s.Holdings(); held[0].Lines != lines || held[line.Receipts].Lines != receipts || s.Stats().Lines != lines {
		t.Fatalf("the store holds %v and counts %d lines, and should have %d lines and %d receipts", held, s.Stats().Lines, lines, receipts)
	}
}

func TestReceiptsOutliveExpiredLinesAndDoNotKeepThem(t *testing.T) {
	t.Parallel()
	s, lines, receipts := storeWithReceipts(t)
	later := newReceipt(200, 0) // It makes the retention look long, so that no line is overdue by a fifth of that.
	later.Arrival = 1_000_000
	_, _, err := s.Append(later)
	must(t, err)
	expectHoldings(t, s, lines, receipts+1)
	s.Expire(1002, line.Horizon{Dataset: line.Receipts, Arrival: 1})
	settle(t, s)
	expectHoldings(t, s, 0, receipts+1)
	s.Expire(0, line.Horizon{Dataset: line.Receipts, Arrival: 1002})
	settle(t, s)
	expectHoldings(t, s, 0, 1)
}

func TestReceiptsExpireBesideLinesThatAreKeptForGood(t *testing.T) {
	t.Parallel()
	s, lines, _ := storeWithReceipts(t)
	s.Expire(0, line.Horizon{Dataset: line.Receipts, Arrival: 1002})
	settle(t, s)
	expectHoldings(t, s, lines, 0)
}

func TestAFewExpiredReceiptsAreNotFoundAndCostNoRewrite(t *testing.T) {
	t.Parallel()
	s, receipt := openManual(t, vfs.NewMem()), newReceipt(100, 1)
	for _, b := range []*line.Batch{receipt, newBatch(0, slices.Repeat(testRecords(0)[:1], 300))} {
		_, _, err := s.Append(b)
		must(t, err)
	}
	settle(t, s)
	before := slices.Clone(s.view.files)
	s.Expire(0, line.Horizon{Dataset: line.Receipts, Arrival: receipt.Arrival + 1})
	settle(t, s)
	n, err := s.Snapshot()
	must(t, err)
	defer n.Release()
	if trace, err := n.TraceOf(receipt.BatchRef, true); err != nil || !trace.Expired || len(before) != 1 || !slices.Equal(before, s.view.files) {
		t.Errorf("got %+v, %v; the segments were %v, and are %v", trace, err, before, s.view.files)
	}
}

func TestReceiptsStayHotAndHoldNoEvictionBack(t *testing.T) {
	t.Parallel()
	s, _, receipts := storeWithReceipts(t)
	evictAll := func() (evictions int) {
		must(t, s.Evictions(int64(time.Hour)+2000, map[line.Dataset]time.Duration{0: time.Hour}, s.End(), func(e Eviction) error {
			evictions++
			_, err := s.Evict(e, &line.Boundary{Before: line.Horizons{{Arrival: 1002}}})
			return err
		}))
		return evictions
	}
	if first, second := evictAll(), evictAll(); first != 1 || second != 0 {
		t.Errorf("%d segments were due, and then %d", first, second)
	}
	expectHoldings(t, s, 0, receipts)
}

func TestReceiptsHaveNoFieldNames(t *testing.T) {
	t.Parallel()
	s, _, _ := storeWithReceipts(t)
	_, _, err := s.Append(newReceipt(200, 1))
	must(t, err)
	_, _, err = s.Append(testBatch(3))
	must(t, err)
	n, err := s.Snapshot()
	must(t, err)
	defer n.Release()
	n.Restrict(segment.Only(line.DefaultDataset))
	names := nameset.New(1000, "")
	finish(t, n.Fields(0, 1<<40, nil, names))
	if got, _ := names.List(); !slices.Equal(got, []string{"level"}) {
		t.Errorf("the names are %q", got)
	}
}

func TestNoQueryMatchesAReceipt(t *testing.T) {
	t.Parallel()
	for _, hasLookalike := range []bool{false, true} {
		s, lines, _ := storeWithReceipts(t)
		record := line.Record{Time: 1, Message: "in memory"}
		if hasLookalike {
			record.Fields = []line.Field{{Name: deletion.TombstoneField, Value: "x"}}
		}
		for _, b := range []*line.Batch{newReceipt(200, 1), newBatch(3, []line.Record{record})} {
			_, _, err := s.Append(b)
			must(t, err)
		}
		n, err := s.Snapshot()
		must(t, err)
		n.Restrict(segment.Only(line.DefaultDataset))
		for text, want := range map[string]int64{"*": lines + 1, "-absent": lines + 1, "-level:*": 1, fmt.Sprintf("%x", batchID(100)): 0} {
			var counts segment.Counts
			finish(t, n.Count(segment.NewPlan(syntax.MustParse(text).Plan), 0, 1<<40, &counts))
			if got := counts.Buckets[segment.Bucket{}]; int64(got) != want {
				t.Errorf("%s counts %d lines, and not %d", text, got, want)
			}
		}
		n.Release()
	}
}

func TestARareFieldIsFoundAmongReceipts(t *testing.T) {
	t.Parallel()
	s, _, _ := storeWithReceipts(t)
	rare := newBatch(3, []line.Record{{Time: 1, Fields: []line.Field{{Name: "seldom", Value: "needle"}}}})
	for i, b := range []*line.Batch{newReceipt(200, 1), rare, newReceipt(201, 1)} {
		_, _, err := s.Append(b)
		must(t, err)
		n, err := s.Snapshot()
		must(t, err)
		n.Restrict(segment.Only(line.DefaultDataset))
		for _, text := range []string{"*", "needle", "seldom:needle"} {
			counts := segment.Counts{By: "seldom"}
			finish(t, n.Count(segment.NewPlan(syntax.MustParse(text).Plan), 0, 1<<40, &counts))
			if got := counts.Buckets[segment.Bucket{Value: "needle"}]; got != uint64(min(i, 1)) {
				t.Errorf("after batch %d, %s counts %d lines", i, text, got)
			}
		}
		n.Release()
	}
}
