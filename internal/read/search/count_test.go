package search

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/short"
)

func (r *rig) saveValues(shard int, values []string) {
	for chunk := range slices.Chunk(values, 2000) {
		records := make([]line.Record, len(chunk))
		for i, value := range chunk {
			records[i] = line.Record{Time: at(len(r.lines) + i), Message: "m", Fields: []line.Field{{Name: "v", Value: value}}}
		}
		r.save(records, shard, shard)
	}
}

func (r *rig) checkByValue(c api.Count) (listed map[cell]int64) {
	r.t.Helper()
	want, listed := map[cell]int64{}, cells(c)
	for _, l := range r.lines {
		value, present := l.Field("v")
		want[cell{value: value, present: present}]++
	}
	for key, count := range want {
		if got, ok := listed[key]; ok && got != count || !ok && count > c.UnlistedAtMost {
			r.t.Fatalf("%.30q has %d lines, and is listed with %d; unlisted ones have at most %d", key.value, count, got, c.UnlistedAtMost)
		}
	}
	if c.Summary.Status != api.Complete || c.Total != int64(len(r.lines)) || c.Truncated != (len(listed) < len(want)) {
		r.t.Fatalf("total %d, truncated %v, %d of %d values: %+v", c.Total, c.Truncated, len(listed), len(want), c.Summary)
	}
	return listed
}

// The values outgrow the first credit. With memory to spare the shards send
// them all. Without, they count the leaders again.
func TestCountByManyValues(t *testing.T) {
	t.Parallel()
	for _, memory := range []int{DefaultMemoryBytes, firstCountBytes} {
		r := newRig(t, rigConfig{shards: 4, config: Config{MemoryBytes: memory}})
		for shard := range r.stores {
			// "spread" is among the rarest on three shards, and common on one.
			values := append(slices.Repeat([]string{"spread"}, 1+shard/3*50), slices.Repeat([]string{"common"}, 30)...)
			for i := range 6000 {
				values = append(values, fmt.Sprint(shard, i, strings.Repeat("x", 250)))
			}
			r.saveValues(shard, values)
		}
		r.save([]line.Record{{Time: at(1), Message: "no value"}, {Time: at(1), Fields: []line.Field{{Name: "v", Value: "common"}}}}, 0, 0, 1)
		c := r.count("by", "v")
		listed := r.checkByValue(c)
		if *c.Buckets[0].Value != "common" || *c.Buckets[1].Value != "spread" || listed[cell{}] != 1 {
			t.Errorf("memory %d: the largest are %+v", memory, c.Buckets[:2])
		}
		if exact := len(listed) == sum.MaxValues+1 && c.UnlistedAtMost == 1; exact != (memory == DefaultMemoryBytes) {
			t.Errorf("memory %d: %d values, and unlisted ones have at most %d", memory, len(listed), c.UnlistedAtMost)
		}
	}
}

func TestCountWithMoreCellsThanANodeHolds(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	values := make([]string, 3*msg.MaxCountSteps)
	for i := range values {
		values[i] = fmt.Sprint(i)
		if i%1000 == 0 {
			values[i] = "z common"
		}
	}
	r.saveValues(0, values)
	c := r.count("by", "v")
	r.checkByValue(c)
	if *c.Buckets[0].Value != "z common" {
		t.Errorf("the largest is %+v", c.Buckets[0])
	}
	if status, body := r.get("count", "step", "1ms"); status != http.StatusBadRequest || !strings.Contains(string(body), "longer step") {
		t.Errorf("too many steps: %d %.200s", status, body)
	}
}

// A node would have to hold 60 MB of values, and could not send 30.
func TestCountByLongValues(t *testing.T) {
	t.Parallel()
	for _, n := range []int{3000, 6000} {
		r := newRig(t, rigConfig{shards: 1})
		values := make([]string, n)
		for i := range values {
			values[i] = fmt.Sprint(i)
			if i%100 == 0 {
				values[i] = "z common"
			}
			values[i] += strings.Repeat(" long", 2000)
		}
		for chunk := range slices.Chunk(values, 100) {
			r.saveValues(0, chunk)
		}
		c := r.count("by", "v")
		r.checkByValue(c)
		if *c.Buckets[0].Value != values[0] {
			t.Errorf("the largest of %d has %d lines", n, c.Buckets[0].Count)
		}
	}
}

func TestDivertedBatchCountsWhileItsHomeIsMissing(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3}, func(t *testing.T, r *rig) {
		r.save([]line.Record{{Time: at(1), Message: "a"}, {Time: at(2), Message: "b"}}, 0, 0, 1, 2)
		r.setBarrier(silence(0))
		if c := r.count("timeout", "5s"); c.Total != 2 || !slices.Equal(missingShards(c.Summary), []int{0}) {
			t.Errorf("%+v", c)
		}
	})
}

func TestDivertedBatchCountsWhenItsHomeFallsSilentBetweenPasses(t *testing.T) {
	t.Parallel()
	for _, holders := range [][]int{{1}, {0, 1}} {
		onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
			r.save([]line.Record{{Time: at(1), Message: "a"}, {Time: at(2), Message: "b"}}, 0, holders...)
			var asked atomic.Int32
			r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
				if shard != 0 || asked.Add(1) == 1 {
					pass(replica.Verdict{})
				}
			})
			if c := r.count("timeout", "5s"); c.Total != 2 || !slices.Equal(missingShards(c.Summary), []int{0}) {
				t.Errorf("on shards %v: %+v", holders, c)
			}
		})
	}
}

// The second pass over many values begins while one shard has yet to answer the first.
func TestSecondPassDoesNotWaitForASilentShard(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 4, config: Config{MemoryBytes: firstCountBytes}}, func(t *testing.T, r *rig) {
		for shard := 1; shard < 4; shard++ {
			values := slices.Repeat([]string{"common"}, 30)
			for i := range 6000 {
				values = append(values, fmt.Sprint(shard, i, strings.Repeat("x", 250)))
			}
			r.saveValues(shard, values)
		}
		r.setBarrier(silence(0))
		c := r.count("by", "v", "timeout", "20s", "trace", true)
		if !slices.Equal(missingShards(c.Summary), []int{0}) || len(c.Buckets) == 0 || c.Buckets[0].Count != 90 {
			t.Fatalf("missing %v, and the largest is %+v", c.Summary.Missing, c.Buckets[:min(1, len(c.Buckets))])
		}
		for _, shard := range c.Summary.Stats.Shards[1:] {
			if givenUp := c.Summary.Stats.Shards[0].ElapsedMS; len(shard.Attempts) < 2 || shard.ElapsedMS >= givenUp {
				t.Errorf("shard 0 was given up at %v ms, and another had %+v", givenUp, shard)
			}
		}
	})
}

// The lines with no value and those of each value have over half the limit of steps each.
func TestACountByValueWithManySteps(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const steps = msg.MaxCountSteps * 3 / 4
	r := newRig(t, rigConfig{shards: 1})
	var records []line.Record
	for step := range steps {
		records = append(records, line.Record{Time: at(step)})
		for _, value := range []string{"a", "b"} {
			records = append(records, line.Record{Time: at(step), Fields: []line.Field{{Name: "v", Value: value}}})
		}
	}
	for chunk := range slices.Chunk(records, 4000) {
		r.save(chunk, 0, 0)
	}
	c := r.count("by", "v", "step", "1ms", "timeout", "10m")
	if c.Total != 3*steps || len(c.Buckets) != 2*steps || !c.Truncated {
		t.Errorf("%d lines in %d buckets", c.Total, len(c.Buckets))
	}
}
