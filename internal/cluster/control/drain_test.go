package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func TestADrainWaitsForANodeThatLacksDeleteRecords(t *testing.T) {
	if !drainSwaps(t) {
		t.Fatal("a node with every record did not replace the draining one")
	}
	if drainSwaps(t, 4) {
		t.Error("a node that answers no search replaced one that does")
	}
	if !drainSwaps(t, 4, 1) {
		t.Error("a drain waited for records that the draining node lacks too")
	}
}

// drainSwaps reports whether a learner with a whole copy replaces a draining member within a minute. Node 1 drains, and 4 learns.
func drainSwaps(t *testing.T, fetching ...shardmap.NodeID) bool {
	m, r, planner := formedMap(t, 3), newRoster(), placement.NewPlanner(placement.DefaultPolicy)
	m.Nodes[0].State = shardmap.Draining
	m.Nodes = append(m.Nodes, shardmap.Node{ID: 4, Name: "new", Address: "new:7481", Machine: "new", Zone: "z0"})
	m.Shards = m.Shards[:1]
	shard := &m.Shards[0]
	shard.Learner = 4
	r.adopt(m)
	beats, conns := heartbeats(m, ""), make([]wire.Conn, len(m.Nodes))
	beats[3].Reports = []shardmap.Report{{Shard: shard.ID, Epoch: shard.Epoch, Incarnation: 1, Synced: true}}
	for _, n := range fetching {
		beats[n-1].Fetching = true
	}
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
