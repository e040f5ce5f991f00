package search

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// saveLongValues gives each of 40 shards more values than its credits, which together pass what a second pass may move.
// Ten others lead on no shard: they have a line on each of two, and one in a diverted batch that its home has too.
func saveLongValues(r *rig) (lines int) {
	long := strings.Repeat("x", 2000)
	record := func(value string) line.Record {
		lines++
		return line.Record{Time: at(lines % 3000), Fields: fieldsOf("id", value+long, "n", "1")}
	}
	spread := func() (records []line.Record) {
		for i := range 10 {
			records = append(records, record(fmt.Sprint("spread-", i)))
		}
		return records
	}
	for shard := range 40 {
		records := []line.Record{{Time: at(1), Message: "no value"}}
		lines++
		for i := range 700 {
			records = append(records, record(fmt.Sprintf("%d-%d-", shard, i)))
		}
		r.save(records, shard, shard)
	}
	r.save(spread(), 1, 1)
	r.save(spread(), 2, 2)
	r.save(spread(), 3, 3, 4)
	return lines
}

// Each node queues 13 large counts. On a real clock, whatever the timeout, a shard that waits 15 s for its turn would be given up.
func TestMoreValuesThanFitInMemoryAreRanked(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 40}, func(t *testing.T, r *rig) {
		lines := saveLongValues(r)
		for _, step := range []string{"", "1s"} {
			c, got := r.count("by", "id", "step", step, "timeout", "30m"), map[string]int64{}
			if c.Summary.Status != api.Complete || int(c.Total) != lines || c.UnlistedAtMost != 1 {
				t.Fatalf("a total of %d, want %d, with at most %d unlisted: %+v", c.Total, lines, c.UnlistedAtMost, c.Summary)
			}
			for _, b := range c.Buckets {
				if b.Value == nil {
					b.Value = new("")
				}
				got[strings.TrimRight(*b.Value, "x")] += b.Count
			}
			for i := range 10 {
				if value := fmt.Sprint("spread-", i); got[value] != 3 || got[""] != 40 || len(got) != sum.MaxValues+1 {
					t.Fatalf("of %d values, %s has %d lines, and %d lines have none", len(got), value, got[value], got[""])
				}
			}
		}
		for function, stages := range map[string]string{"count()": "count() by id | top 10", "sum(n)": "sum(n) by id, n | top 10"} {
			s := r.stats("q", "id:* | stats "+stages, "timeout", "30m")
			isSpread := func(row api.Row) bool { return strings.HasPrefix(row.By["id"], "spread") && *row.Values[function] == 3 }
			if s.Summary.Status != api.Complete || s.Truncated || len(s.Rows) != 10 || len(slices.DeleteFunc(s.Rows, isSpread)) != 0 {
				t.Errorf("%s has other rows than the highest, or is not whole: %+v", stages, s.Summary)
			}
		}
	})
}

func TestACountWhosePagesFailIsPartial(t *testing.T) {
	t.Parallel()
	config := rigConfig{shards: 2, wrap: onPages(func(m *msg.Count) { m.Plan = "not a plan" })}
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		saveSpreadValues(r)
		c := r.count("by", "id", "timeout", "30m")
		if missing := c.Summary.Missing; len(missing) != 2 || missing[0].Reason != sum.ReasonUnranked || len(c.Buckets) == 0 || c.Total != 480_030 {
			t.Errorf("with no value that is surely the largest, %d of %d lines are listed and %+v are missing", len(c.Buckets), c.Total, missing)
		}
	})
}
