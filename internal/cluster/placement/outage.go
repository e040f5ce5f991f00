package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// outage tracks a time when so many nodes are down that they must share a cause.
//
// Such nodes never return at one instant. Were the outage over once few were
// left, those few would be long past their grace, and all be replaced seconds
// before they came back. So it lasts for as long as nodes keep returning.
type outage struct {
	on bool
	// fewest is the least number of nodes that have been down during the outage.
	fewest int
	since  time.Duration
}

func (o *outage) observe(v View, now, patience time.Duration) {
	down, total := v.holdersDown()
	switch {
	case many(down, total), o.on && down < o.fewest:
		*o = outage{on: down > 0, fewest: down, since: now}
	case now-o.since >= patience:
		o.on = false
	}
}

// Outage reports whether copies are held back, since many nodes went down together.
func (p *Planner) Outage() bool { return p.outage.on }

// repairInSpareZone starts a copy during an outage, if it can go to a zone in which the shard has had no member.
// Such a copy need not be undone when the others return. They go at the pace of planned moves, since the survivors are already busy.
func (c *copier) repairInSpareZone(shard int) {
	s, l := &c.Map.Shards[shard], c.intended()
	if l.allZones <= shardmap.Copies || c.total >= c.maxMoves() || !c.free(shard, movesPerNode) {
		return
	}
	to := c.target(shard, 0, movesPerNode)
	if _, clashes := l.clashes(to, slices.Concat(s.Members, s.Retired)); to != 0 && clashes == 0 {
		c.start(shard, 0, to)
	}
}

// holdersDown counts the nodes that hold replicas, and the active ones of them
// that are down.
func (v View) holdersDown() (down, total int) {
	holding := make([]bool, len(v.Nodes))
	for i := range v.Map.Shards {
		s := &v.Map.Shards[i]
		for _, ids := range [][]nodeID{s.Members, s.Retired, {s.Leaving}} {
			for _, n := range ids {
				holding[n] = true
			}
		}
	}
	for _, n := range v.Map.Nodes {
		if holding[n.ID] {
			total++
			down += count(!v.Nodes[n.ID].Up && n.State == shardmap.Active)
		}
	}
	return down, total
}
