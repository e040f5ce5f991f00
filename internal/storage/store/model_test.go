package store

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var testQueries = []string{"*", "failed", "level:error 88-1", "NOT level:info", "nothing", "*88-* OR warn"}

// Whatever mix of tables and segments a store is in, it answers as a list would.
func TestStoreAgainstList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		s := openManual(t, fs)
		var log []int
		snapshot := func() *Snapshot {
			n, err := s.Snapshot()
			must(t, err)
			return n
		}
		old, oldLog := snapshot(), log
		drawQuery := func() *syntax.Query { return syntax.MustParse(rapid.SampledFrom(testQueries).Draw(t, "query")) }
		drawKey := func() line.Key {
			if lines := filterAndSort(log, syntax.MustParse("*"), everything, false); len(lines) > 0 && rapid.Bool().Draw(t, "at a line") {
				return lines[rapid.IntRange(0, len(lines)-1).Draw(t, "line")].Key()
			}
			return line.FirstKey(rapid.Int64Range(-5, 1000).Draw(t, "time"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for _, n := range rapid.SliceOfN(rapid.IntRange(0, 300), 1, 30).Draw(t, "batches") {
					for s.Writable() != nil {
						_, err := s.Step()
						must(t, err)
					}
					pos, fresh, err := s.Append(testBatch(n))
					must(t, err)
					if fresh == slices.Contains(log, n) {
						t.Fatalf("batch %d: fresh = %v", n, fresh)
					}
					if fresh {
						log = append(log, n)
					}
					if want := slices.Index(log, n) + 1; int(pos) != want {
						t.Fatalf("batch %d is at %d, want %d", n, pos, want)
					}
				}
			},
			"settle": func(t *rapid.T) { settle(t, s) },
			"reopen": func(t *rapid.T) {
				must(t, s.Close())
				s = openManual(t, fs)
			},
			"old snapshot": func(t *rapid.T) {
				checkScan(t, old, oldLog, drawQuery(), everything, false)
				old.Release()
				old, oldLog = snapshot(), log
			},
			"scan": func(t *rapid.T) {
				n := snapshot()
				defer n.Release()
				checkScan(t, n, log, drawQuery(), segment.Range{After: drawKey(), Before: drawKey()}, rapid.Bool().Draw(t, "descending"))
			},
			"count": func(t *rapid.T) {
				n, q, from, to := snapshot(), drawQuery(), drawKey().Time, drawKey().Time
				defer n.Release()
				got, want := segment.Counts{Step: 50, By: "level"}, map[segment.Bucket]uint64{}
				c := n.Count(segment.NewPlan(q.Plan), from, to, &got)
				defer c.Close()
				for done := false; !done; {
					var err error
					done, err = c.Next()
					must(t, err)
				}
				for _, l := range filterAndSort(log, q, segment.Range{After: line.FirstKey(from), Before: line.FirstKey(to)}, false) {
					want[segment.Bucket{Time: l.Time / 50 * 50, Value: l.Fields[0].Value}]++
				}
				if !maps.Equal(got.Buckets, want) {
					t.Fatalf("got %v, want %v", got.Buckets, want)
				}
			},
			"read": func(t *rapid.T) {
				var refs []line.BatchRef
				for _, n := range rapid.SliceOfN(rapid.IntRange(0, 300), 1, 40).Draw(t, "batches") {
					refs = append(refs, testBatch(n).BatchRef)
				}
				maxBytes := rapid.IntRange(0, 5000).Draw(t, "maxBytes")
				batches, err := s.Read(refs, maxBytes)
				must(t, err)
				bytes := 0
				for i, b := range batches {
					n := batchNumber(refs[i].ID)
					if i > 0 && bytes >= maxBytes || (b != nil) != slices.Contains(log, n) {
						t.Fatalf("batch %d, after %d bytes: got %v", n, bytes, b)
					}
					if b != nil {
						bytes += len(b.Payload)
						records, err := segment.DecodeBatch(b.Payload)
						must(t, err)
						if !slices.EqualFunc(records, testRecords(n), func(a, b line.Record) bool {
							return show(line.Key{Time: a.Time}, &a) == show(line.Key{Time: b.Time}, &b)
						}) {
							t.Fatalf("batch %d came back as %v", n, records)
						}
					}
				}
				if len(batches) == 0 || len(batches) < len(refs) && bytes < maxBytes {
					t.Fatalf("stopped early, at %d batches and %d bytes", len(batches), bytes)
				}
			},
		})
		if got := held(t, s); !slices.Equal(got, log) {
			t.Fatalf("the log is %v, want %v", got, log)
		}
		checkHolds(t, s, log)
	})
}
