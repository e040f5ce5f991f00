// Package fanout drives package scatter over real connections and timers. A
// Cluster is a gateway's view of the nodes, and a Fanout is one search on it.
package fanout

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/scatter"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

// origin is a second before the start, since a scatter.Time is never zero.
var origin = time.Now().Add(-time.Second)

// Now reads the clock by which fan-outs run.
func Now() scatter.Time { return time.Since(origin) }

// Cluster holds a connection to every node. It is safe for concurrent use.
type Cluster struct {
	pool   *wire.Pool
	fleet  scatter.Fleet
	view   atomic.Pointer[view]
	clock  clock
	waves  waves
	lag    lag
	log    *slog.Logger
	cancel context.CancelFunc
	wg     sync.WaitGroup
	spare  sync.Pool // of *Fanout
	turn   int       // see setGroups

	nodesMu sync.Mutex
	nodes   map[string]*scatter.Node // by address

	// The readers take no shared lock: on a busy machine, one that lost its
	// processor while holding it would stop every search.
	lastID  atomic.Uint64
	inboxes sync.Map // of *inbox, by search
}

// view is one version of the map, with each shard's replicas ready to ask.
type view struct {
	*shardmap.Map
	replicas [][]*scatter.Node
	nodes    []*scatter.Node
	machines []string // of nodes
	byID     map[shardmap.NodeID]*scatter.Node
	packets  int // that one wave takes
}

// NewCluster connects to the nodes as the map names them. The caller must Close it.
func NewCluster(maps shardmap.Source, security wire.Security, log *slog.Logger) *Cluster {
	c := &Cluster{log: log, turn: rand.IntN(1 << 20), nodes: map[string]*scatter.Node{}}
	c.clock.known = make(chan struct{})
	c.spare.New = func() any { return newFanout(c) }
	c.pool = wire.NewPool(wire.PoolConfig{Security: security, Lane: wire.Search, Handler: handler{c}, Log: log})
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	maps.Subscribe(c.adopt)
	c.wg.Go(func() { c.watchClock(ctx) })
	return c
}

// Close ends every connection.
func (c *Cluster) Close() {
	c.cancel()
	c.pool.Close()
	c.wg.Wait()
}

// Map returns the map in use, or nil until there is one.
func (c *Cluster) Map() *shardmap.Map {
	if v := c.view.Load(); v != nil {
		return v.Map
	}
	return nil
}

func (c *Cluster) adopt(m *shardmap.Map) {
	c.nodesMu.Lock()
	defer c.nodesMu.Unlock()
	v := &view{Map: m, replicas: make([][]*scatter.Node, len(m.Shards)), byID: map[shardmap.NodeID]*scatter.Node{}}
	nodes := map[string]*scatter.Node{}
	preferred := map[*scatter.Node]int{}
	for i, shard := range m.Shards {
		var replicas []*scatter.Node
		for _, id := range shard.Members {
			n := m.Node(id)
			if n == nil || n.Address == "" {
				continue
			}
			if nodes[n.Address] == nil {
				nodes[n.Address] = c.node(n)
				v.nodes = append(v.nodes, nodes[n.Address])
				v.machines = append(v.machines, cmp.Or(n.Machine, n.Name))
			}
			replicas, v.byID[id] = append(replicas, nodes[n.Address]), nodes[n.Address]
		}
		// Every gateway makes the same choice, which spreads the shards evenly.
		slices.SortStableFunc(replicas, func(a, b *scatter.Node) int { return preferred[a] - preferred[b] })
		if len(replicas) > 0 {
			preferred[replicas[0]]++
		}
		v.replicas[i] = replicas
	}
	c.nodes, v.packets = nodes, setGroups(m, nodes, c.turn)
	c.view.Store(v)
	c.pool.Retain(func(addr string) bool { return nodes[addr] != nil })
}

func (c *Cluster) node(n *shardmap.Node) *scatter.Node {
	if known := c.nodes[n.Address]; known != nil {
		return known
	}
	node := &scatter.Node{Name: n.Name, Link: &route{link: c.pool.Link(n.Address)}}
	if c.view.Load() != nil { // it is new, or was dropped from its shards while it was down
		node.SetCold()
	}
	return node
}

func (c *Cluster) replicas(shard line.ShardID) []*scatter.Node {
	if replicas := c.view.Load().replicas; int(shard) < len(replicas) {
		return replicas[shard]
	}
	return nil
}
