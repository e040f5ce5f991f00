package shardmap

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

func TestARecordThatIsSuppliedAgainNeedsANewFence(t *testing.T) {
	r, err := deletion.Decode(deletion.Encode([]line.Key{{Time: 1}}))
	if err != nil {
		t.Fatal(err)
	}
	for horizon, add := range map[int64]func(*Map, *deletion.Record, int64){50: (*Map).AddDeletion, 0: (*Map).AdoptDeletion} {
		m := &Map{Shards: []Shard{NewShard(0, []NodeID{1, 2, 3})}}
		m.AddDeletion(r, 1)
		m.FenceDeletions()
		m.SetLost(true, r.ID())
		m.Horizon = 50
		add(m, r, 2)
		add(m, r, 3)
		if !m.InForce(r.ID()) || m.DeletionsFenced() || len(m.Deletions) != 2 || m.DeletedBefore() != horizon {
			t.Errorf("the deletes are %+v", m.Deletions)
		}
	}
}
