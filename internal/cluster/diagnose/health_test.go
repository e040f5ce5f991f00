package diagnose

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestWhatStatusSaysOfOneShard(t *testing.T) {
	slow := func(b *msg.Heartbeat) { b.SlowDisk, b.Reports[0].Slow = true, true }
	full := func(b *msg.Heartbeat) { b.Reports[0].Failing = true }
	unreached := func(b *msg.Heartbeat) { b.Reports[0].Unreached = true }
	fetching := func(b *msg.Heartbeat) { b.Fetching = true }
	moved := func(b *msg.Heartbeat) { b.Machine = "m3" }
	for _, c := range []struct {
		troubles           []func(*msg.Heartbeat) // of the first nodes
		healthy, available bool
		says               string
	}{
		{[]func(*msg.Heartbeat){slow}, false, true, "Node n1 has a slow disk"},
		{[]func(*msg.Heartbeat){slow, slow, slow}, true, true, "have slow disks"},
		{[]func(*msg.Heartbeat){unreached}, false, true, "a peer has yet to reach n1"},
		{[]func(*msg.Heartbeat){fetching}, false, true, "n1 lacks the record of a delete"},
		{[]func(*msg.Heartbeat){fetching, fetching}, false, false, "n2 lacks the record of a delete"},
		{[]func(*msg.Heartbeat){full, full}, false, false, "disks are full or failing"},
		{[]func(*msg.Heartbeat){moved}, false, true, "has two replicas on one machine"},
		{[]func(*msg.Heartbeat){moved, full}, false, false, "working replicas are on one machine"},
	} {
		facts := Facts{Controller: "c0", Map: &shardmap.Map{Cluster: "ours", Shards: []shardmap.Shard{{Epoch: 2, Members: []shardmap.NodeID{1, 2, 3}}}}}
		for i := range 3 {
			beat := &msg.Heartbeat{Name: fmt.Sprint("n", i+1), Machine: fmt.Sprint("m", i+1), Reports: []shardmap.Report{{Epoch: 2, Proven: true, Synced: true}}}
			if i < len(c.troubles) {
				c.troubles[i](beat)
			}
			facts.Heard = append(facts.Heard, beat)
			facts.Map.Nodes = append(facts.Map.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: beat.Name, Machine: beat.Machine})
		}
		got := Describe(facts)
		if got.Healthy != c.healthy || got.Shards[0].Available != c.available || !strings.Contains(fmt.Sprint(got.Problems, got.Shards), c.says) {
			t.Errorf("want %q, got %+v and %+v", c.says, got.Problems, got.Shards)
		}
	}
}
