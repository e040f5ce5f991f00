package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestADrainWaitsForANodeThatLacksDeleteRecords(t *testing.T) {
	known.Bug(t, "bug-drain-outruns-delete-records.md", func(t *testing.T) {
		if !drainSwaps(t, false) {
			t.Fatal("a node with every record did not replace the draining one")
		}
		if drainSwaps(t, true) {
			t.Error("a node that answers no search replaced one that does")
		}
	})
}

// drainSwaps reports whether a learner with a whole copy replaces a draining member within a minute.
func drainSwaps(t *testing.T, fetching bool) bool {
	m, r, planner := formedMap(t, 3), newRoster(), placement.NewPlanner(placement.DefaultPolicy)
	m.Nodes[0].State = shardmap.Draining
	m.Nodes = append(m.Nodes, shardmap.Node{ID: 4, Name: "new", Address: "new:7481", Machine: "new", Zone: "z0"})
	m.Shards = m.Shards[:1]
	shard := &m.Shards[0]
	shard.Learner = 4
	r.adopt(m)
	beats, conns := heartbeats(m, ""), make([]wire.Conn, len(m.Nodes))
	beats[3].Reports = []shardmap.Report{{Shard: shard.ID, Epoch: shard.Epoch, Incarnation: 1, Synced: true}}
	beats[3].Fetching = fetching
	for range time.Minute / tickInterval {
		for i, beat := range beats {
			r.record(&conns[i], beat)
		}
		r.advance(tickInterval)
		for _, next := range planner.Plan(r.view(), r.calm) {
			if next.IsMember(4) && !next.IsMember(1) {
				return true
			}
		}
	}
	return false
}
