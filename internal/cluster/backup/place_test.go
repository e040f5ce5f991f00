package backup

import (
	"encoding/hex"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestABackupFitsItsOwnClusterFromBeforeAGrowth(t *testing.T) {
	m := &shardmap.Map{Cluster: "ours", Shards: make([]shardmap.Shard, 2)}
	for shard := range line.ShardID(4) {
		b := &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(shard)}}, Home: shard}
		write, err := WriteFor(m, b, 0)
		if err != nil || write.Shard != shardmap.Home(b.ID, 2) {
			t.Errorf("from shard %d: %+v, %v", shard, write, err)
		}
	}
}

// A restore that another release finishes must write the same batches.
func TestACopysIDNeverChanges(t *testing.T) {
	b := copyInto(line.DatasetNamed("old"), line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{1, 15: 2, 23: 3}}})
	if got := hex.EncodeToString(b.ID[:]); got != "01000000000000000000000000000002f61fec266fdc2f9d" {
		t.Errorf("got %s", got)
	}
}

// Counts tell copies apart only by their homes. So every copy must have the same one, whichever backup it came from.
func TestEveryRestoreAgreesOnTheHomeOfABatch(t *testing.T) {
	m := &shardmap.Map{Cluster: "ours", Shards: make([]shardmap.Shard, 2)}
	m.BeginGrowth(make([]shardmap.Shard, 3))
	m.SearchNewShards()
	m.FenceOldShards(100)
	m.OpenNewShards(nil)
	m.Shards[0].Strayed = 100
	strays := m.StraysToCount()
	for n := range 80 {
		// Half are dated ahead, and were lost when the shards were added.
		original := line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(n)}, MinTime: int64(50 + n%2*150)}, Arrival: 10}
		original.Home = shardmap.Home(original.ID, 2)
		returned := original
		strays.Shard = original.Home
		strays.Rehome(&returned)
		for _, shards := range []int{2, 7} {
			original.Home = shardmap.Home(original.ID, shards)
			write, err := WriteFor(m, &original, 0)
			if err != nil || write.Shard != returned.Home || write.Batch.Home != returned.Home {
				t.Fatalf("a lost disk's copy has its home on shard %d, and a backup of %d shards gives %+v: %v", returned.Home, shards, write, err)
			}
		}
	}
}
