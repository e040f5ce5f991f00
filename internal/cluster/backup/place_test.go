package backup

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestABackupFitsItsOwnClusterFromBeforeAGrowth(t *testing.T) {
	m := &shardmap.Map{Cluster: "ours", Shards: make([]shardmap.Shard, 2)}
	for shard := range line.ShardID(4) {
		b := &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(shard)}}, Home: shard}
		write, err := WriteFor(m, Origin{Cluster: "ours", Shards: 4}, shard, b, 0)
		if err != nil || write.Shard != shardmap.Home(b.ID, 2) {
			t.Errorf("from shard %d: %+v, %v", shard, write, err)
		}
	}
}
