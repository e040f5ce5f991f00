package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// These follow package agent.
const (
	askInterval  = time.Second
	askTimeout   = time.Second
	nodesAsked   = 3
	overdueAfter = 2 * heartbeatEvery
	// dialTrips is the round trips of TCP, TLS and the greeting, which come before a question.
	dialTrips = 3
)

// askNodesWhileCutOff fetches the map from a few nodes, if control is out of reach, and then from all of them
// if a replica is ahead of that map. Like a real gateway, it rests for a second after each round.
func (r *gatewayRun) askNodesWhileCutOff() {
	rest := func([]shardmap.Report) { r.after(askInterval, r.askNodesWhileCutOff) }
	toControl := r.agent.link.end
	if r.layout == nil || toControl != nil && toControl.silence() < overdueAfter {
		rest(nil)
		return
	}
	var members []*node
	for _, n := range r.w.nodes {
		if slices.ContainsFunc(r.layout.Shards, func(s shardmap.Shard) bool { return s.IsMember(n.id) }) {
			members = append(members, n)
		}
	}
	r.w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	r.askNodes(members[:min(nodesAsked, len(members))], func(reports []shardmap.Report) {
		if r.layout.Trails(reports) {
			r.askNodes(r.w.nodes, rest)
		} else {
			rest(nil)
		}
	})
}

// askNodes follows any newer map that the nodes have, and passes on their reports. That takes a second if one does not answer.
func (r *gatewayRun) askNodes(nodes []*node, done func([]shardmap.Report)) {
	var heard []shardmap.Report
	end := sync.OnceFunc(func() { done(heard) })
	r.after(askTimeout, end)
	awaited, deadline := len(nodes), r.w.now+askTimeout
	for _, n := range nodes {
		r.askNode(n, dialTrips, func(m *shardmap.Map, reports []shardmap.Report) {
			if m != nil && r.w.now <= deadline {
				r.follow(m)
				heard = append(heard, reports...)
			}
			awaited--
			if awaited == 0 {
				end()
			}
		})
	}
}

// askNode passes a node's map and reports to answered, after some more round trips, unless the node is out of reach.
// It borrows the connection for writes, and spends on it the round trips of a dial.
func (r *gatewayRun) askNode(n *node, trips int, answered func(*shardmap.Map, []shardmap.Report)) {
	run, e := n.run, r.links[n.id].end
	if e == nil || run == nil || e.peer.owner != run.process {
		return
	}
	e.carry(func() {
		m, reports := run.layout, run.reports()
		e.peer.carry(func() {
			if trips > 0 {
				r.askNode(n, trips-1, answered)
			} else {
				answered(m, reports)
			}
		})
	})
}
