package fanout

import (
	"slices"

	"github.com/shardlight/shardlight/internal/read/scatter"
)

// A gateway that hears neither control nor every node cannot tell two histories apart. Either those members are down,
// and its answers are whole. Or it is beyond a cut, and they have given up its nodes and gone on saving lines.

const cutOffNotice = "this gateway reaches neither control nor every node, so it cannot see lines that those have saved after an accepted loss"

// FailWhenCutOff makes such a gateway's answers partial, in place of complete with a hint. Call it before the first search.
func (c *Cluster) FailWhenCutOff(on bool) { c.failWhenCutOff = on }

func (c *Cluster) isCutOff() bool {
	unreached := func(n *scatter.Node) bool { return !link(n).Up() }
	return c.informed != nil && !c.informed() && slices.ContainsFunc(c.topology.Load().nodes, unreached)
}
