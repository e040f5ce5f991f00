package agent

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// idleAgent returns an agent that has a map, and runs nothing in the background.
func idleAgent(ctx context.Context, m *shardmap.Map, node shardmap.NodeID, config Config) *Agent {
	a := &Agent{config: config, ctx: ctx}
	a.identity.Store(&identity.Identity{Cluster: m.Cluster, Node: node})
	a.disk.Store(new(diskSpace))
	a.received.Store(m)
	a.current.Store(m)
	return a
}

// Node 4 has taken node 3's place. It alone heard so from control, and the others from their peers.
func TestACutOffGatewayGetsTheMapFromAShardsNewMember(t *testing.T) {
	old := &shardmap.Map{Cluster: "test", ClusterVersion: shardmap.FloorClusterVersion, Version: 1, Shards: []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}}}}
	var listeners []net.Listener
	for id := shardmap.NodeID(1); id <= 4; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		old.Nodes = append(old.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", id), Address: listener.Addr().String()})
	}
	moved := old.Clone()
	moved.Version, moved.Shards[0] = 2, shardmap.Shard{Epoch: 2, Members: []shardmap.NodeID{1, 2, 4}}

	var storedEpoch atomic.Uint64
	config := Config{
		Reports:     func() []shardmap.Report { return []shardmap.Report{{Epoch: shardmap.Epoch(storedEpoch.Load())}} },
		Unreachable: func() []shardmap.NodeID { return nil },
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, m := range []*shardmap.Map{old, old, old, moved} {
		node := idleAgent(t.Context(), m, m.Nodes[i].ID, config)
		server := &wire.Server{Self: node.Identity, Lanes: map[wire.Lane]wire.Handler{wire.Control: node.Handler()}}
		serving.Go(func() { _ = server.Serve(t.Context(), listeners[i]) })
	}

	gateway := idleAgent(t.Context(), old, 0, Config{})
	storedEpoch.Store(1)
	gateway.fetchMap()
	if gateway.received.Load() != old {
		t.Fatal("the gateway asked every node, though no replica was ahead of its map")
	}
	storedEpoch.Store(2)
	const rounds = 60 // On a busy machine a node may answer too late.
	for range rounds {
		gateway.fetchMap()
		if gateway.received.Load().Shards[0].IsMember(4) {
			return
		}
	}
	t.Fatal("the gateway kept its old map")
}

func TestANodesMapUndoesNoAcceptedLoss(t *testing.T) {
	base := &shardmap.Map{Cluster: "test", ClusterVersion: shardmap.FloorClusterVersion, Nodes: []shardmap.Node{{ID: 1}, {ID: 2}}, Shards: []shardmap.Shard{shardmap.NewShard(0, []shardmap.NodeID{1, 2})}}
	accept := func(m *shardmap.Map, survivor shardmap.NodeID, at int64) *shardmap.Map {
		m = m.Clone()
		m.Version += uint64(survivor)
		m.Shards[0], _ = m.Shards[0].Outrank(at).Accept([]shardmap.NodeID{survivor}, shardmap.Doubt{Until: at})
		return m
	}
	own := accept(base, 1, 100e9)
	for name, test := range map[string]struct {
		offered            *shardmap.Map
		fromControl, taken bool
	}{
		"a node's, of another history": {offered: accept(base, 2, 200e9)},
		"a node's, of this history":    {offered: accept(own, 2, 200e9), taken: true},
		"control's":                    {offered: accept(base, 2, 200e9), fromControl: true, taken: true},
	} {
		gateway := idleAgent(t.Context(), own, 0, Config{})
		err := gateway.receive(whole(test.offered), test.fromControl)
		if taken := gateway.received.Load() != own; err != nil || taken != test.taken {
			t.Errorf("%s: taken is %t: %v", name, taken, err)
		}
	}
}

// mapCounter counts the whole maps that nodes are asked for.
type mapCounter struct {
	standIn
	sent *atomic.Int64
}

func (h mapCounter) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if ask, ok := m.(*msg.AskNode); ok && ask.Version < h.Current().Version {
		h.sent.Add(1)
	}
	h.standIn.Handle(c, id, m)
}

func TestFewOfManyNodesSendTheirMaps(t *testing.T) {
	old := &shardmap.Map{Cluster: "test", ClusterVersion: shardmap.FloorClusterVersion, Version: 1, Shards: []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}}}}
	var listeners []net.Listener
	for id := range shardmap.NodeID(40) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		old.Nodes = append(old.Nodes, shardmap.Node{ID: id + 1, Name: fmt.Sprint("n", id), Address: listener.Addr().String()})
	}
	newer := old.Clone()
	newer.Version++
	var sent atomic.Int64
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, n := range newer.Nodes {
		node := idleAgent(t.Context(), newer, n.ID, Config{Reports: func() []shardmap.Report { return nil }, Unreachable: func() []shardmap.NodeID { return nil }})
		server := &wire.Server{Self: node.Identity, Lanes: map[wire.Lane]wire.Handler{wire.Control: mapCounter{standIn{node}, &sent}}}
		serving.Go(func() { _ = server.Serve(t.Context(), listeners[i]) })
	}
	gateway := idleAgent(t.Context(), old, 0, Config{})
	rounds := int64(0)
	for ; gateway.received.Load() == old && rounds < 60; rounds++ { // On a busy machine, nodes may answer too late.
		gateway.askNodes(t.Context(), wire.NodeTargets(old))
	}
	// A round lasts for two askTimeouts, so each turn to fetch can pass on twice.
	if got := gateway.received.Load().Version; got != newer.Version || sent.Load() > 3*nodesAsked*rounds {
		t.Errorf("the gateway has map %d, and asked for %d in %d rounds", got, sent.Load(), rounds)
	}
}
