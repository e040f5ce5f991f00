package fanout

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const reasonCutOff = "this gateway reaches neither control nor every node, and cannot tell whether those have accepted a loss and saved more lines"

// SetStanding gives the cluster what reports that the gateway has missed no accepted loss.
// Without it, none is taken to be missed. Call it before the first search.
func (c *Cluster) SetStanding(hasStanding func() bool) { c.hasStanding = hasStanding }

// cutOff reports whether the gateway lacked its standing when the search began, and still does.
func (f *Fanout) cutOff() bool { return !f.stood && !f.cluster.hasStanding() }

// term is as in msg.Ask. The map must be read after the standing: one that is regained later says nothing of an earlier map.
func (f *Fanout) term(shard line.ShardID) shardmap.Epoch {
	if f.cutOff() {
		return 0
	}
	return f.cluster.Map().Shards[shard].Arbitration.StandingTerm()
}
