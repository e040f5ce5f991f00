package agent

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	askInterval = time.Second
	askTimeout  = time.Second
	// nodesAsked is how many nodes a member that is cut off asks at a time.
	nodesAsked = 3
	// witnessesAsked is how many nodes AwaitLatestMap asks in each askInterval. After a loss of power, every node may be asking.
	witnessesAsked = 128
)

// Handler serves a node's Control lane, on which it stands in for control:
// it hands out its map and its reports.
func (a *Agent) Handler() wire.Handler { return standIn{a} }

type standIn struct{ *Agent }

func (s standIn) Handle(c *wire.Conn, id uint64, m msg.Message) {
	ask, ok := m.(*msg.AskNode)
	if !ok {
		_ = c.Send(id, &msg.Redirect{})
		return
	}
	answer := &msg.NodeAnswer{Heartbeat: *s.heartbeat(false)}
	if m := s.Current(); versionOf(m) > ask.Version {
		answer.Delta = whole(m)
	}
	_ = c.Send(id, answer)
}

func (standIn) Closed(*wire.Conn) {}

// cutOff reports whether the controller is out of reach. A gateway does not wait to give up on
// it once a heartbeat's reply is overdue, since shards may be moving away from its writes.
func (a *Agent) cutOff() bool {
	link := a.controller.Load()
	return link == nil || a.isGateway() && link.Silence() > 2*heartbeatInterval
}

// askNodesWhileCutOff keeps the map fresh when the controller is out of reach
// of this member alone, and fetches a first one when it is down.
func (a *Agent) askNodesWhileCutOff() {
	for round := 0; a.ctx.Err() == nil; {
		sleep.For(a.ctx, askInterval)
		if !a.cutOff() {
			round = 0
			continue
		}
		// Gateways route by the whole map, so they keep up. A node learns of
		// its own shards' epochs from its peers anyway.
		round++
		if a.isGateway() || a.received.Load() == nil || round%10 == 0 {
			a.fetchMap()
		}
	}
}

// fetchMap asks a few of the shards' members for a newer map. If a replica is then still ahead of it, a
// gateway asks every node: the only one within reach that has the map may be a shard's new member.
func (a *Agent) fetchMap() {
	beats := a.askNodes(a.ctx, a.nodesToAsk())
	m := a.received.Load()
	ahead := func(beat *msg.Heartbeat) bool { return beat != nil && m.Trails(beat.Reports) }
	if a.isGateway() && m != nil && slices.ContainsFunc(beats, ahead) {
		a.askNodes(a.ctx, wire.NodeTargets(m))
	}
}

// AwaitLatestMap returns the version of a map that was the latest at some time since the start, or 0 once ctx ends.
// It takes the controller's word for that, or else every node's. It asks those only while the answer is needed.
func (a *Agent) AwaitLatestMap(ctx context.Context, needed func() bool) uint64 {
	heard, askAt := map[wire.Target]bool{}, time.Now().Add(askInterval)
	for sleep.For(ctx, minHeartbeatGap) {
		accepted, m := a.accepted.Load(), a.received.Load() // The controller's map comes before its reply.
		if m == nil {
			continue
		}
		if accepted {
			return m.Version
		}
		if time.Now().Before(askAt) || !needed() {
			continue
		}
		unheard := func() []wire.Target {
			return slices.DeleteFunc(wire.NodeTargets(a.received.Load()), func(t wire.Target) bool { return heard[t] || t.Node == a.identity.Load().Node })
		}
		targets := unheard()
		rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		targets = targets[:min(len(targets), witnessesAsked)]
		for i, beat := range a.askNodes(ctx, targets) {
			heard[targets[i]] = beat != nil
		}
		if len(unheard()) == 0 {
			return a.received.Load().Version
		}
		askAt = time.Now().Add(askInterval)
	}
	return 0
}

func (a *Agent) fetchMapFrom(ctx context.Context, m *shardmap.Map, node shardmap.NodeID) {
	a.askNodes(ctx, []wire.Target{wire.NodeTarget(m, node)})
}

// TakeMap is for a map that a gateway hands over, since this node lacks its rules.
func (a *Agent) TakeMap(whole []byte) {
	_ = a.receive(bytes.Clone(whole), false) // Control or a peer will have a better one.
}

func (a *Agent) nodesToAsk() (targets []wire.Target) {
	m := a.received.Load()
	if m == nil {
		for _, addr := range a.config.Control {
			targets = append(targets, wire.Target{Address: addr})
		}
		return targets
	}
	self := a.identity.Load().Node
	var ids []shardmap.NodeID
	for _, s := range m.Shards {
		for _, n := range s.Members {
			if n != self && (a.isGateway() || s.Holds(self)) {
				ids = append(ids, n)
			}
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for _, i := range rand.Perm(len(ids))[:min(nodesAsked, len(ids))] {
		targets = append(targets, wire.NodeTarget(m, ids[i]))
	}
	return targets
}

// askNodes takes any newer map that the nodes have, and returns their answers.
// Those of nodes that did not answer are nil.
func (a *Agent) askNodes(ctx context.Context, targets []wire.Target) []*msg.Heartbeat {
	pool := wire.NewPool(wire.PoolConfig{Security: a.config.Security, Lane: wire.Control})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	beats := make([]*msg.Heartbeat, len(targets))
	var wg sync.WaitGroup
	ask := func(i int, version uint64) {
		reply, _ := call(ctx, pool.Link(targets[i]), &msg.AskNode{Version: version}, askTimeout)
		beats[i] = nil
		if answer, ok := reply.(*msg.NodeAnswer); ok {
			beats[i] = &answer.Heartbeat
			_ = a.receive(answer.Delta, false) // another node may have a better one
		}
	}
	// Many nodes would all send the same whole map. So they are first asked for none, and then a few at a time while theirs are newer.
	fetching := make(chan struct{}, nodesAsked)
	for i := range targets {
		wg.Go(func() {
			if len(targets) <= nodesAsked {
				ask(i, versionOf(a.received.Load()))
				return
			}
			ask(i, math.MaxUint64)
			if beats[i] == nil {
				return
			}
			fetching <- struct{}{}
			defer func() { <-fetching }()
			if own := versionOf(a.received.Load()); beats[i].Version > own {
				ask(i, own)
			}
		})
	}
	wg.Wait()
	return beats
}
