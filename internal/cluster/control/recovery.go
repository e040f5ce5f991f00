package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A recovered map is only as new as the members heard so far. Most of what
// control does with it can be mended when a later one turns up. Deleting lines
// and giving out node IDs cannot, so those two wait.

// stragglerPatience is how long new nodes wait for the last of the old ones,
// once most have reported. A new node may be what replaces a dead one.
const stragglerPatience = 30 * time.Second

// followRecovery notes each node that has reported, and knows nothing more.
func (c *controller) followRecovery(d *draft) {
	c.heardMost = c.heardMost || !c.roster.mostlySilent
	for _, n := range d.base.Nodes {
		s := c.roster.nodes[n.Name]
		if !n.Unheard && c.caughtUpWith[n.ID] || s == nil || !s.up || s.node != n.ID || c.knowsMore(s.beat) {
			continue
		}
		if c.caughtUpWith == nil {
			c.caughtUpWith = map[shardmap.NodeID]bool{}
		}
		c.caughtUpWith[n.ID] = true
		if n.Unheard {
			d.edit().Nodes[n.ID-1].Unheard = false
		}
	}
}

// mayKnowMore lists the nodes that may know of epochs that m lacks. The map cannot vouch for a
// node: an operator can end a recovery, and control's disks can go back with no sign of it.
func (c *controller) mayKnowMore(m *shardmap.Map) (nodes []shardmap.NodeID) {
	for _, n := range m.Nodes {
		if !c.caughtUpWith[n.ID] && !slices.Contains(c.knownEpochs, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// mayAddNodes reports whether the IDs past the end of m can be taken to be unused.
func (c *controller) mayAddNodes(m *shardmap.Map) bool {
	if c.isBehind() {
		// The member's map is on its way, and may have more nodes.
		return false
	}
	unheard, waited := len(m.Unheard()), c.roster.now-c.recoveredAt >= stragglerPatience
	if unheard == 0 {
		// A control whose disks went back to an old copy has no sign of that at first.
		return c.heardMost || waited
	}
	return 2*unheard < len(c.roster.ids) && waited
}

// timeForDeleting returns the nodes' time, unless control may be behind without
// knowing it yet, as it is after its disks went back to an old copy.
func (c *controller) timeForDeleting() (told nodesTime, ok bool) {
	if c.roster.mostlySilent || c.isBehind() {
		return told, false
	}
	median := c.roster.median
	if namesOneMachine(c.current) { // No second machine can be waited for. The retention clock keeps a jump of one clock from deleting early.
		median = c.roster.nodeMedian
	}
	told.counted, _ = median(func(s *session) int64 { return s.beat.Counted })
	clock, ok := median(c.roster.clockOf)
	told.agreed = min(time.Now().UnixNano(), clock)
	return told, ok
}

// namesOneMachine reports whether all of a cluster's nodes, up or down, have the same --machine.
func namesOneMachine(m *shardmap.Map) bool {
	machines := map[string]bool{}
	for _, n := range m.Nodes {
		if n.State != shardmap.Removed {
			machines[cmp.Or(n.Machine, n.Name)] = true
		}
	}
	return len(machines) == 1
}

// isBehind reports whether a member that is up knows more than control does.
func (c *controller) isBehind() bool {
	for _, s := range c.roster.byConn {
		if s.up && c.knowsMore(s.beat) {
			return true
		}
	}
	return false
}

// mayHaveForgotten reports whether some member, heard or not, could know of a delete that control's map lacks.
func (c *controller) mayHaveForgotten() bool {
	return c.current == nil || c.offered != nil || !c.heardMost && !c.vouchedFor || c.isBehind() || len(c.current.Unheard()) > 0
}

// endRecovery gives up on the nodes that have not reported.
func endRecovery(_ *controller, d *draft, request api.AdminRequest) (string, error) {
	m := d.read()
	unheard := m.Unheard()
	if len(unheard) == 0 {
		return "Control is not waiting for any node. Nothing was changed.", nil
	}
	retention := "Nothing is deleted, since the retention is off."
	if shortest := m.Retentions().Shortest; shortest > 0 && m.Settings.HasOtherDatasets() {
		retention = fmt.Sprintf("Lines are deleted by their datasets' retentions, of which the shortest is %s.", shortest)
	} else if shortest > 0 {
		retention = fmt.Sprintf("Lines are deleted %s after they arrive.", shortest)
	}
	if !request.Confirm {
		return "", unconfirmed("%s may know of a later retention, or of nodes that this map lacks. Check both in `shardlight status`. "+
			"Without waiting, new nodes join, and this holds: %s", diagnose.Subject("node", unheard), retention[:len(retention)-1])
	}
	for i := range m.Nodes {
		d.edit().Nodes[i].Unheard = false
	}
	return "Control has stopped waiting. " + retention, nil
}
