package fanout

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A gateway that hears neither control nor every node cannot tell two histories apart. Either those members are down,
// and its answers are whole. Or it is beyond a cut, and they have given up its nodes and gone on saving lines.

const cutOffNotice = "this gateway reaches neither control nor every node, so it cannot see lines that those have saved after an accepted loss"

// FailWhenCutOff makes such a gateway's answers partial, in place of complete with a hint. Call it before the first search.
func (c *Cluster) FailWhenCutOff(on bool) { c.failWhenCutOff = on }

func (c *Cluster) isCutOff() bool {
	if c.informed == nil || c.informed() {
		return false
	}
	v := c.topology.Load()
	return slices.ContainsFunc(v.Nodes, func(n shardmap.Node) bool {
		// The gateway has no link to a node that is in no shard, as a silent one is within seconds.
		return n.State != shardmap.Removed && (v.byID[n.ID] == nil || !link(v.byID[n.ID]).Up())
	})
}
