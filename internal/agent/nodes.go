package agent

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/sleep"
	"github.com/shardlight/shardlight/internal/wire"
)

const (
	askInterval = time.Second
	askTimeout  = time.Second
	// nodesAsked is how many nodes a member that is cut off asks at a time.
	nodesAsked = 3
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

// askNodesWhileCutOff keeps the map fresh when the controller is out of reach
// of this member alone, and fetches a first one when it is down.
func (a *Agent) askNodesWhileCutOff() {
	for round := 0; a.ctx.Err() == nil; {
		sleep.For(a.ctx, askInterval)
		if a.controller.Load() != nil {
			round = 0
			continue
		}
		// Gateways route by the whole map, so they keep up. A node learns of
		// its own shards' epochs from its peers anyway.
		if round++; a.isGateway() || a.received.Load() == nil || round%10 == 0 {
			a.askNodes(a.ctx, a.nodesToAsk())
		}
	}
}

func (a *Agent) nodesToAsk() []string {
	m := a.received.Load()
	if m == nil {
		return a.config.Control
	}
	self := a.identity.Load().Node
	var addrs []string
	for _, s := range m.Shards {
		for _, n := range s.Members {
			if n != self && (a.isGateway() || s.Holds(self)) {
				addrs = append(addrs, m.Node(n).Address)
			}
		}
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(nodesAsked, len(addrs))]
}

// askNodes takes any newer map that the nodes have, and returns their answers.
// Those of nodes that did not answer are nil.
func (a *Agent) askNodes(ctx context.Context, addrs []string) []*msg.Heartbeat {
	pool := wire.NewPool(wire.PoolConfig{Security: a.config.Security, Lane: wire.Control})
	defer pool.Close()
	beats := make([]*msg.Heartbeat, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		wg.Go(func() {
			reply, _ := call(ctx, pool.Link(addr), &msg.AskNode{Version: versionOf(a.received.Load())}, askTimeout)
			if answer, ok := reply.(*msg.NodeAnswer); ok {
				beats[i] = &answer.Heartbeat
				_ = a.receive(answer.Delta) // another node may have a better one
			}
		})
	}
	wg.Wait()
	return beats
}
