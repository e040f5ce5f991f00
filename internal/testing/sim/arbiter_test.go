package sim

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// This file has the stand-ins that terms need: a node's polling, control's outwaiting, and a gateway's standing.

// reportsFirst follows package control.
const reportsFirst = time.Second

// terms is what the world knows of them.
type terms struct {
	// outwaited are those that no gateway with its standing can name.
	outwaited map[termID]bool
	// standsFrom is the earliest version of the map with which a gateway has its standing. A real one loses it a little sooner.
	standsFrom atomic.Uint64
	// seconds are the earlier processes of nodes that have been started elsewhere.
	seconds []*node
	// staleSites still reach those at their nodes' addresses.
	staleSites []int
}

type termID struct {
	shard line.ShardID
	term  shardmap.Epoch
}

// dismissal is a controller's wait for the gateways.
type dismissal struct {
	version uint64
	since   time.Duration // as control has listened
}

// pollPairs follows package node. It draws nothing from the history until there is a term.
func (r *nodeRun) pollPairs() {
	if r.random == nil {
		r.random = rand.New(rand.NewPCG(uint64(r.node.index), uint64(r.w.now)))
	}
	now := epoch.Add(r.w.now)
	polls, next := r.replicas.Arbiter.Polls(now, r.random)
	for _, poll := range polls {
		if e := r.peer(poll.Asked, wire.Peer).end; e != nil {
			e.send(0, poll)
		}
	}
	if !next.IsZero() && !next.Equal(r.pollAt) {
		r.pollAt = next
		r.after(next.Sub(now), r.pollPairs)
	}
}

// outwait lets each dismissed term end once every gateway has heard, or could have lost its standing.
func (c *control) outwait(view *placement.View) {
	w, heard := c.w, 0
	for _, n := range view.Nodes {
		if n.Up {
			heard++
		}
	}
	view.Outwaited = map[line.ShardID]shardmap.Epoch{}
	for _, s := range c.layout.Shards {
		if !s.Arbitration.Dismissed {
			continue
		}
		id := termID{s.ID, s.Arbitration.Term}
		d, known := c.dismissals[id]
		if !known {
			d = dismissal{c.layout.Version, c.listened}
			c.dismissals[id] = d
		}
		unaware := slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.run.version.Load() < d.version })
		if c.listened-d.since > reportsFirst+msg.LeaseTime && (!unaware || 2*heard > len(w.nodes)) {
			w.took(termOutwaited)
			view.Outwaited[s.ID], w.outwaited[id] = id.term, true
			w.standsFrom.Store(max(w.standsFrom.Load(), d.version))
		}
	}
}

func (r *gatewayRun) hasStanding() bool { return r.version.Load() >= r.w.standsFrom.Load() }

// asStaleAsCanBe returns a search from a gateway that has the same term as a replica, if any such can have its standing.
func (w *world) asStaleAsCanBe(s shardmap.Shard) []*msg.Ask {
	if w.outwaited[termID{s.ID, s.Arbitration.Term}] {
		return []*msg.Ask{{}}
	}
	return []*msg.Ask{{Term: s.Arbitration.Term}}
}

// keepProbingPairs probes every process that takes itself for one of a pair, wherever it is.
func (w *world) keepProbingPairs() {
	if w.healing {
		return
	}
	for _, n := range slices.Concat(w.nodes, w.seconds) {
		for _, d := range n.run.replicas.All() {
			if d.Core.Shard().Arbitration.InPair(n.id) {
				w.probe(n, d.Shard)
			}
		}
	}
	w.after(w.between(0, 600*time.Millisecond), w.keepProbingPairs)
}
