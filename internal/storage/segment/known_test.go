package segment

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// A match pauses after a fixed amount of work, of up to a millisecond. So pauses measure work on any machine.
func TestAnExpressionOverTwelveHoursFitsItsDeadline(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-long-searches-run-out-of-time.md", func(t *testing.T) {
		const sample, searched = 10 * time.Second, 12 * time.Hour
		// Two cores for 2 s, even if each piece of work took only 50 µs.
		const mostPauses = int(2 * 2 * time.Second / (50 * time.Microsecond))
		g, err := gen.Shard(gen.Untidy)
		if err != nil {
			t.Fatal(err)
		}
		from := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
		var batches []*line.Batch
		for batch := range g.Batches(from, from.Add(sample)) {
			batches = append(batches, newBatch(uint64(len(batches)), batch.Records))
		}
		s, pauses := segmentOf(t, memtableOf(t, 1, batches).Snapshot()), 0
		plan := NewPlan(syntax.MustParse(`/[0-9a-f]{8}-[0-9a-f]{4}.*\d{3}/`).Plan).Pausing(func() error { pauses++; return nil })
		if err := finish(s.Count(plan, 0, from.Add(time.Hour).UnixNano(), new(Counts))); err != nil {
			t.Fatal(err)
		}
		if work := pauses * int(searched/sample); work > mostPauses {
			t.Errorf("%v of one shard takes %d pieces of work, and there is time for %d", searched, work, mostPauses)
		}
	})
}
