package search

import (
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
)

func TestOnlyAFieldInDoubtIsProbed(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 3})
	r.save([]line.Record{{Time: at(1), Message: "failed", Fields: []line.Field{{Name: "level", Value: "error"}}}}, 0, 0)
	// f returns when a probe last saw the field, or 0.
	f := func(q string) int64 {
		_, summary := r.search("q", q, "timeout", "1m")
		if summary.Status != api.Complete || summary.Hints != nil {
			t.Fatalf("%s: %+v", q, summary)
		}
		seen, _ := r.service.sightings.of(line.DefaultDataset).recall(subject{field: "level"}, at(0), at(9))
		return int64(seen.noted)
	}
	if f("level:error failed") != 0 {
		t.Error("a field that the answer shows was probed")
	}
	first := f("level:error 88-4123")
	if first == 0 || f("level:error 88-4124") != first || f("-level:info") != first {
		t.Error("a field in doubt was not probed exactly once")
	}
}

func TestAProbeThatStallsGivesNoHint(t *testing.T) {
	r := newRig(t, rigConfig{shards: 2})
	r.fill(1, "failed")
	var stalled atomic.Bool
	// Shard 0 answers until it has given the answer itself.
	r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		if shard != 0 || len(r.service.probers) == 0 {
			pass(replica.Verdict{})
		} else {
			stalled.Store(true)
		}
	})
	if _, summary := r.search("q", "servce:payments", "timeout", "8s"); summary.Status != api.Complete || summary.Hints != nil || !stalled.Load() {
		t.Errorf("stalled: %t, %+v", stalled.Load(), summary)
	}
}
