package fanout

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A node with an old disk may have an old map too, so only the request can bring it control's evidence.
func TestARequestCarriesControlsMarksForItsShard(t *testing.T) {
	seen := shardmap.Marks{{Node: 2, Incarnation: 7, Epoch: 4}}
	var c Cluster
	c.topology.Store(&topology{Map: &shardmap.Map{Shards: []shardmap.Shard{{ID: 0}, {ID: 1, Seen: seen}}}})

	var ask msg.Ask
	ask.Shard = 1
	c.addEvidence(&ask)
	if !slices.Equal(ask.Seen, seen) {
		t.Errorf("the request carries %+v, and the map has %+v", ask.Seen, seen)
	}
}
