package search

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// Among far more IDs than a shard keeps, the commonest are found with all their lines: in columns, among rare fields and in diverted batches.
func TestTheCommonestOfVeryManyValues(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	want, total := map[string]int{}, 0
	save := func(values []string, home int, shards ...int) {
		records := make([]line.Record, len(values))
		for i, value := range values {
			records[i] = line.Record{Time: at(i % 3000)}
			if value != "" {
				records[i].Fields = fieldsOf("id", value)
			}
			want[value]++
			total++
		}
		r.save(records, home, shards...)
	}
	for batch := range 45 {
		values := make([]string, 4000)
		for i := range values {
			values[i] = fmt.Sprintf("%012x", (4000*batch+i)*7919)
			if i%100 == 0 {
				values[i] = fmt.Sprint("busy-", i/100%(1+batch%7))
			}
		}
		save(values, 0, 0)
	}
	save(append(make([]string, 3000), "busy-0", "lone"), 0, 0)
	save([]string{"busy-1", "busy-6", "other"}, 1, 1)
	save([]string{"busy-2"}, 0, 0, 1)

	top := r.stats("q", "id:* | stats count() by id | top 7")
	if len(top.Rows) != 7 || top.Truncated {
		t.Fatalf("%+v", top)
	}
	for _, row := range top.Rows {
		if id := row.By["id"]; id[:4] != "busy" || int(*row.Values["count()"]) != want[id] {
			t.Errorf("%s has %v lines, want %d", id, *row.Values["count()"], want[id])
		}
	}
	counted, got := r.count("by", "id", "step", "1s"), map[string]int{}
	for _, b := range counted.Buckets {
		if b.Value == nil {
			b.Value = new("")
		}
		got[*b.Value] += int(b.Count)
	}
	for id, lines := range want {
		if got[id] != lines && (got[id] > 0 || lines > int(counted.UnlistedAtMost)) {
			t.Fatalf("%q has %d lines, want %d, with at most %d unlisted", id, got[id], lines, counted.UnlistedAtMost)
		}
	}
	if int(counted.Total) != total || !counted.Truncated || got["busy-6"] == 0 {
		t.Errorf("a total of %d, want %d; truncated is %v", counted.Total, total, counted.Truncated)
	}
}

// saveSpreadValues gives each of two shards 160,000 values of one or two lines, which are more than its sieve passes.
// Ten other values have three lines, but only one or two on either shard.
func saveSpreadValues(r *rig) {
	for shard := range 2 {
		var records []line.Record
		add := func(value string, lines int) {
			for range lines {
				records = append(records, line.Record{Time: at(1), Fields: fieldsOf("id", value)})
			}
		}
		for i := range 10 {
			add(fmt.Sprint("spread-", i), 1+(i+shard)%2)
		}
		for i := range 160_000 {
			add(fmt.Sprintf("%d-%x", shard, i), 1+i%2)
		}
		for batch := range slices.Chunk(records, 4000) {
			r.save(batch, shard, shard)
		}
	}
}

func expectSpreadValues(t *testing.T, s api.Statistics) {
	t.Helper()
	if s.Summary.Status != api.Complete || len(s.Rows) < 10 {
		t.Fatalf("%d rows: %+v", len(s.Rows), s.Summary)
	}
	for _, row := range s.Rows[:10] {
		if lines := *row.Values["count()"]; lines != 3 {
			t.Fatalf("%s, with %v lines, is among the highest", row.By["id"], lines)
		}
	}
}

func TestTheHighestRowsAreFoundThoughTheyLeadOnNoShard(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	saveSpreadValues(r)
	top := r.stats("q", "* | stats count() by id | top 10", "timeout", "30m")
	if expectSpreadValues(t, top); top.Truncated {
		t.Error("the top is truncated")
	}
	expectSpreadValues(t, r.stats("q", "* | stats count() by id", "timeout", "30m"))
}

// All groups are read after the shards' leading ones, and that may run out of time.
func TestRowsThatMayNotBeTheHighestAreNotComplete(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	saveSpreadValues(r)
	for _, stages := range []string{"count() by id | top 10", "count() by id", "count(), distinct(id) by id | top 10"} {
		if s := r.stats("q", "* | stats "+stages, "timeout", "7s"); s.Summary.Status != api.Partial {
			expectSpreadValues(t, s)
		}
	}
}

func TestACompleteCountListsOnlyTheLargestValues(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	saveSpreadValues(r)
	c := r.count("by", "id", "timeout", "30m")
	if c.Summary.Status != api.Complete || c.Total != 480_030 || len(c.Buckets) != sum.MaxValues || c.UnlistedAtMost != 2 {
		t.Fatalf("%d values of %d lines are listed, with at most %d unlisted: %+v", len(c.Buckets), c.Total, c.UnlistedAtMost, c.Summary)
	}
	for i, b := range c.Buckets {
		if spread := strings.HasPrefix(*b.Value, "spread"); spread != (i < 10) || spread != (b.Count == 3) || b.Count < 2 {
			t.Fatalf("value %d is %s, with %d lines", i, *b.Value, b.Count)
		}
	}

	r.save(slices.Repeat([]line.Record{{Time: at(1), Fields: fieldsOf("id", "busy")}}, 100), 0, 0)
	c = r.count("by", "id", "timeout", "30m")
	if c.Summary.Status != api.Complete || !c.Truncated || *c.Buckets[0].Value != "busy" {
		t.Fatalf("%+v", c.Summary)
	}
	if last := c.Buckets[len(c.Buckets)-1]; last.Count < c.UnlistedAtMost {
		t.Errorf("%s is listed with %d lines, and one that is left out may have %d", *last.Value, last.Count, c.UnlistedAtMost)
	}
}
