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
//
// One that passes within the usual grace, as a pause or an election does, leaves nobody past theirs.
// It ends as soon as its nodes are back, so that it does not hold up the repair of an earlier failure.
type outage struct {
	on bool
	// widespread means that many nodes are down now, and lasting that they have been for the usual grace.
	widespread, lasting bool
	began               time.Duration
	// earlier is how many nodes had failed before it began.
	earlier int
	// fewest is the least number of nodes that have been down since it was last widespread, and since is when that last fell.
	fewest int
	since  time.Duration
}

func (r *round) observeOutage() {
	o, patience := &r.outage, r.policy.ReplaceAfter
	down, total := r.holdersDown()
	o.widespread = many(down, total)
	if o.widespread && !o.on {
		earlier, _ := r.holders(func(n nodeID) bool {
			return !r.Nodes[n].Up && (r.FailedAt(n) != 0 || r.now-r.failures[n].since > copyInterval)
		})
		*o = outage{on: true, widespread: true, began: r.now, earlier: earlier}
	}
	if o.widespread || down < o.fewest {
		o.fewest, o.since = down, r.now
	}
	if o.widespread {
		o.lasting = o.lasting || r.now-o.began >= patience
	} else if down == 0 || !o.lasting && down <= o.earlier || r.now-o.since >= patience {
		*o = outage{}
	}
}

// LastingOutage returns what the map should store as its Outage.
func (p *Planner) LastingOutage() bool { return p.outage.lasting }

// Outage reports whether copies are held back, since many nodes went down together.
func (p *Planner) Outage() bool { return p.outage.on }

// repairInOutage starts a copy before the long wait is over, in two cases. One that goes to a zone in which the shard has had no member need not
// be undone when the others return. And a shard with only late members holds up every search, which has nowhere else to go.
// These go at the pace of planned moves, since the survivors are already busy.
func (c *copier) repairInOutage(shard int) {
	s, l := &c.Map.Shards[shard], c.intended()
	onlyLate := all(s.Members, func(n nodeID) bool { return c.Nodes[n].Late })
	if l.allZones <= shardmap.Copies && !onlyLate || c.total >= c.maxMoves() || !c.free(shard, movesPerNode) {
		return
	}
	to := c.target(shard, 0, movesPerNode)
	if _, clashes := l.clashes(to, slices.Concat(s.Members, s.Retired)); to != 0 && (clashes == 0 || onlyLate && !l.nodes[to].avoided) {
		c.start(shard, 0, to)
	}
}

// holdersDown counts the nodes that hold replicas, and the active ones of them
// that are down.
func (v View) holdersDown() (down, total int) {
	return v.holders(func(n nodeID) bool { return !v.Nodes[n].Up })
}

// holders counts the nodes that hold replicas, and the active ones of them that pass a test.
func (v View) holders(test func(nodeID) bool) (passed, total int) {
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
			passed += count(test(n.ID) && n.State == shardmap.Active)
		}
	}
	return passed, total
}
