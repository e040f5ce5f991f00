package diagnose

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestEachShardsColdLinesCountOnce(t *testing.T) {
	first := msg.Archived{Shard: 0, ColdLines: []msg.Holding{{Lines: 300}}}
	second := msg.Archived{Shard: 1, ColdLines: []msg.Holding{{Lines: 20}, {Dataset: 7, Lines: 4}}}
	beat := func(shards ...msg.Archived) *msg.Heartbeat {
		return &msg.Heartbeat{Archiving: msg.Archiving{Shards: shards}}
	}
	if got := coldLines([]*msg.Heartbeat{beat(first, second), beat(first, second), beat(first)}); got[0] != 320 || got[7] != 4 {
		t.Errorf("got %v", got)
	}
}
