package backup

import (
	"testing"
	"time"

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

func TestABackupFitsItsOwnClusterThatHasMadeAGrowthAgain(t *testing.T) {
	started := time.Unix(1000, 0)
	// The backup began just after the first growth, or before the second.
	for from, moves := range map[time.Duration]bool{2 * time.Second: false, time.Minute: true} {
		m := &shardmap.Map{Cluster: "ours", Shards: make([]shardmap.Shard, 1)}
		m.BeginGrowth(make([]shardmap.Shard, 3))
		m.SearchNewShards()
		m.FenceOldShards(started.Add(from).UnixNano())
		m.OpenNewShards(nil)
		write, err := WriteFor(m, Origin{Cluster: "ours", Shards: 4, Started: started}, 3, &line.Batch{Home: 3}, 0)
		if err != nil || (write.Shard == 0) != moves {
			t.Errorf("with a growth %v after the backup: %+v, %v", from, write, err)
		}
	}
}

// A lost disk may bring back the batch as it was.
func TestARestoredBatchAndItsLostCopyAgreeOnTheirHomeAfterGrowths(t *testing.T) {
	m := &shardmap.Map{Cluster: "ours", Shards: make([]shardmap.Shard, 3)}
	for range 2 {
		m.BeginGrowth(make([]shardmap.Shard, 2))
		m.SearchNewShards()
		m.FenceOldShards(100)
		m.OpenNewShards(nil)
	}
	for n := range 360 {
		shard, home := line.ShardID(n%3), line.ShardID(n/3%3)
		lost := line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(n / 9)}, MinTime: 200}, Arrival: 10, Home: home, Diverted: home != shard}
		write, err := WriteFor(m, Origin{Cluster: "ours", Shards: 3}, shard, &lost, 0)
		if err != nil {
			t.Fatal(err)
		}
		if home == shardmap.Home(lost.ID, 3) && write.Shard != shardmap.Home(lost.ID, 7) {
			t.Errorf("%+v goes to shard %d, where no keyed retry would", lost, write.Shard)
		}
		(&shardmap.Strays{Shard: shard, Unsurveyed: 50, Growths: m.Growths}).Rehome(&lost)
		(&shardmap.Strays{Shard: write.Shard, Unsurveyed: 50, Growths: m.Growths}).Rehome(&write.Batch)
		if lost.Home != write.Batch.Home {
			t.Errorf("%+v is restored as %+v", lost, write.Batch)
		}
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
		for _, origin := range []Origin{{Cluster: "ours", Shards: 2}, {Cluster: "successor", Shards: 7}} {
			write, err := WriteFor(m, origin, original.Home, &original, 0)
			if err != nil || write.Shard != returned.Home || write.Batch.Home != returned.Home {
				t.Fatalf("a lost disk's copy has its home on shard %d, and %+v gives %+v: %v", returned.Home, origin, write, err)
			}
		}
	}
}
