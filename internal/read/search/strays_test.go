package search

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestStraysAfterAGrowthAreCountedOnce(t *testing.T) {
	const batches = 60
	r := newRig(t, rigConfig{shards: 3, editMap: func(m *shardmap.Map) {
		added := m.Shards[1:]
		m.Shards = m.Shards[:1]
		m.BeginGrowth(added)
		m.SearchNewShards()
		m.FenceOldShards(at(0))
		m.OpenNewShards(nil)
		m.Shards[0].Strayed = at(1000)
	}})
	for range batches {
		r.save([]line.Record{{Time: at(1), Message: "a"}}, 0, 0, 1)
	}
	if c := r.count("timeout", "1m"); c.Total != batches || len(c.Summary.Missing) > 0 {
		t.Errorf("%d lines of %d: %+v", c.Total, batches, c.Summary)
	}
}

// lostBeforeAGrowth gives shard 0 a loss at at(10), and adds the other shards from at(20) on.
func lostBeforeAGrowth(m *shardmap.Map) {
	added := m.Shards[1:]
	m.Shards = m.Shards[:1]
	m.Shards[0].Doubts, m.Shards[0].Acknowledged = []shardmap.Doubt{{Until: at(10)}}, 1
	m.BeginGrowth(added)
	m.SearchNewShards()
	m.FenceOldShards(at(20))
	m.OpenNewShards(nil)
}

// Nodes have by then found no stray in the very tables that gain them.
func TestLostBatchesThatComeBackBetweenCountsAreCountedOnce(t *testing.T) {
	const shards, batches = 3, 30
	r := newRig(t, rigConfig{shards: shards, editMap: lostBeforeAGrowth})
	var lost []line.Batch
	for range batches {
		b := r.save([]line.Record{{Time: at(30), Message: "a"}}, 0)
		b.Arrival = at(5)
		lost = append(lost, b)
		b.Arrival, b.Home = at(25), shardmap.Home(b.ID, shards)
		r.store(b, int(b.Home))
	}
	for back, b := range lost {
		if c := r.count("timeout", "1m"); c.Total != batches || len(c.Summary.Missing) > 0 {
			t.Fatalf("with %d batches back, %d lines of %d: %+v", back, c.Total, batches, c.Summary)
		}
		r.store(b, 0)
	}
}

func TestALossBeforeAGrowthLeavesCountsComplete(t *testing.T) {
	r := newRig(t, rigConfig{shards: 3, editMap: lostBeforeAGrowth})
	const batches = 30
	for range batches {
		b := r.save([]line.Record{{Time: at(30), Message: "a"}}, 0)
		b.Arrival = at(25)
		r.store(b, 0)
		r.store(b, 1)
	}
	if c := r.count("timeout", "1m"); c.Total != batches || len(c.Summary.Missing) > 0 {
		t.Errorf("%d lines of %d: %+v", c.Total, batches, c.Summary)
	}
}
