package fanout

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// ShowMarks makes every request carry the marks of the gateway's own writes. Call it before the first search.
func (c *Cluster) ShowMarks(saved *replica.SavedMarks) { c.saved = saved }

// addEvidence gives a request all that the gateway knows against a rollback of its shard's replicas.
func (c *Cluster) addEvidence(ask *msg.Ask) {
	shard := &c.topology.Load().Shards[ask.Shard]
	ask.Marks, ask.Seen = c.saved.Of(ask.Shard), shard.Seen
	if ask.Marks.Imply(ask.Seen) {
		ask.Seen = nil
	}
	ask.Seen = append(slices.Clip(ask.Seen), c.saved.WithEnded(shard)...)
}

// InDoubt reports whether a shard may lack lines of the times from `from` on: it has a loss that no operator has acknowledged, or awaits a restore.
func (f *Fanout) InDoubt(shard line.ShardID, from int64) bool {
	return f.loss(shard).Reason != "" || f.awaitedRestore(from) != ""
}

// awaitedRestore returns why a search of the times from `from` on may lack lines that are being restored, or "".
func (f *Fanout) awaitedRestore(from int64) string {
	for _, r := range f.restores {
		for name := range f.datasets.All {
			if from <= r.Latest && slices.Contains(r.Datasets, name) {
				return "the restore of a backup into the dataset " + name + " is unfinished: wait for it, or run it again"
			}
		}
	}
	return ""
}

// loss consults the replica and the map, since either may be the more recent.
func (f *Fanout) loss(shard line.ShardID) msg.Loss {
	s, heard := &f.cluster.Map().Shards[shard], f.shards[shard].loss
	if heard.Epoch < s.Acknowledged {
		heard.Reason = ""
	}
	return heard.Join(msg.LossOf(*s))
}

// acknowledgedLosses gathers the acknowledged losses that a search's range covers.
type acknowledgedLosses struct {
	shards int
	until  int64
}

func (a *acknowledgedLosses) add(loss msg.Loss, from int64) {
	if loss.Reason == "" && loss.Until != 0 && from < loss.Until {
		a.shards, a.until = a.shards+1, max(a.until, loss.Until)
	}
}

func (a *acknowledgedLosses) hints() []api.Hint {
	if a.shards == 0 {
		return nil
	}
	shards := "1 shard"
	if a.shards > 1 {
		shards = fmt.Sprint(a.shards, " shards")
	}
	until := time.Unix(0, a.until).UTC().Format(time.RFC3339)
	return []api.Hint{{Message: fmt.Sprintf("%s may lack lines saved before %s: an operator acknowledged a loss or a restore", shards, until)}}
}
