package backup

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Origin is the cluster that a backup was taken from, and its number of shards then.
type Origin struct {
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	// Started is the backup's.
	Started time.Time `json:"started,omitzero"`
}

// growthLead is more than a growth's From lies ahead of the moment at which it opens.
const growthLead = 3 * time.Second

// hasLostGrowth reports whether the backup has shards from a growth that its own cluster no longer knows.
// The cluster then has fewer, or has added them only after the backup began.
func (o Origin) hasLostGrowth(m *shardmap.Map) bool {
	return o.Shards > len(m.Shards) || !o.Started.IsZero() && slices.ContainsFunc(m.Growths, func(g shardmap.Growth) bool {
		return g.Before < o.Shards && g.From > o.Started.Add(growthLead).UnixNano()
	})
}

var errGrowing = errors.New("the cluster is adding shards")

// WriteFor returns the write that restores a batch, which the backup has under that shard.
// A batch that has expired arrives anew, at now, since the operator has asked to have it back.
// A copy that the cluster has keeps its age, unless that has expired or is earlier than the backup's.
//
// In its own cluster, a batch goes back to where it was, since it may still be there. In any
// other it goes where a keyed retry would, whichever backup and shard it comes from. So it
// does in its own, if it may be keyed, and a later growth found it gone, and gave its times
// to the new shards, or if the cluster has gone back to before a growth.
func WriteFor(m *shardmap.Map, origin Origin, shard line.ShardID, b *line.Batch, now int64) (*msg.Write, error) {
	homes, decided := m.HomesFor(b.MinTime)
	if !decided {
		return nil, errGrowing
	}
	write := &msg.Write{Shard: shard, Batch: *b, Since: max(b.Arrival, m.HorizonOf(b.Dataset)), GrowthStep: m.GrowthStep()}
	write.Batch.Arrival = m.Unexpired(b, now)
	if origin.Cluster != m.Cluster || homes > origin.Shards && m.MayBeKeyed(b) || origin.hasLostGrowth(m) {
		write.Shard = shardmap.Home(b.ID, homes)
		write.Batch.Home, write.Batch.Diverted = write.Shard, false
	}
	if int(write.Shard) >= m.Written() {
		return nil, errGrowing
	}
	return write, nil
}
