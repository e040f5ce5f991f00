package backup

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// Commit a6ec326 gave each of these batches the home of its ID.
func TestARestoredBatchAndAnEarlierReleasesCopyAgreeOnTheirHome(t *testing.T) {
	known.Bug(t, "bug-unmarked-copy-doubles-a-count.md", func(t *testing.T) {
		m := &shardmap.Map{Cluster: "ours", Shards: make([]shardmap.Shard, 2)}
		m.BeginGrowth(make([]shardmap.Shard, 3))
		m.SearchNewShards()
		m.FenceOldShards(100)
		m.OpenNewShards(nil)
		m.Shards[0].Strayed = 100
		strays := m.StraysToCount()
		for n := range 40 {
			earlier := line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(n)}, MinTime: 200}, Arrival: 10}
			write, err := WriteFor(m, Origin{Cluster: "ours", Shards: 2}, 0, &earlier, 0)
			if err != nil {
				t.Fatal(err)
			}
			earlier.Home = shardmap.Home(earlier.ID, 5)
			strays.Shard = earlier.Home
			strays.Rehome(&earlier)
			strays.Shard = write.Shard
			strays.Rehome(&write.Batch)
			if earlier.Home != write.Batch.Home {
				t.Fatalf("the copies have their homes on shards %d and %d", earlier.Home, write.Batch.Home)
			}
		}
	})
}
