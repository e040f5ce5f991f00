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

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// origin is a second before the start, since a scatter.Time is never zero.
var origin = time.Now().Add(-time.Second)

// Now reads the clock by which fan-outs run.
func Now() scatter.Time { return time.Since(origin) }

// Cluster holds a connection to every node. It is safe for concurrent use.
type Cluster struct {
	pool     *wire.Pool
	fleet    scatter.Fleet
	topology atomic.Pointer[topology]
	clock    clock
	lag      gosched.Lag
	saved    *replica.SavedMarks
	informed func() bool
	log      *slog.Logger
	cancel   context.CancelFunc
	wg       sync.WaitGroup
	spare    sync.Pool // of *Fanout
	tree     Tree
	station  station

	hasStanding func() bool

	nodesMu sync.Mutex
	nodes   map[wire.Target]*scatter.Node

	// The readers take no shared lock: on a busy machine, one that lost its
	// processor while holding it would stop every search.
	lastID  atomic.Uint64
	inboxes sync.Map // of *inbox, by search
	// quick counts the running searches that have called UseSpareTime.
	quick atomic.Int32
}

// topology is one version of the map, with each shard's replicas ready to ask.
type topology struct {
	*shardmap.Map
	replicas [][]*scatter.Node
	nodes    []*scatter.Node
	// machines names the machine of each of nodes.
	machines     []string
	machineCount int
	byID         map[shardmap.NodeID]*scatter.Node
}

// Tree shapes the relays. The zero value suits any cluster, and a simulation sets its fields.
type Tree struct {
	// SectorSize is as in relay.Sectors.
	SectorSize int
	// Seed decides which nodes become relays. 0 draws one.
	Seed uint64
	// TrainWait, if set, is that of every train, however calm or small the cluster.
	TrainWait time.Duration
	// AlwaysRaces has the later half of every quick search's shards raced, however few they are.
	AlwaysRaces bool
}

// NewCluster connects to the nodes as the map names them. The caller must Close it.
func NewCluster(maps shardmap.Source, security wire.Security, tree Tree, log *slog.Logger) *Cluster {
	tree.Seed = cmp.Or(tree.Seed, rand.Uint64())
	c := &Cluster{log: log, tree: tree, nodes: map[wire.Target]*scatter.Node{}}
	c.clock.known, c.clock.guessed, c.clock.stepped = make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	c.spare.New = func() any { return newFanout(c) }
	c.pool = wire.NewPool(wire.PoolConfig{
		Security: security, Lane: wire.Search, Handler: handler{c}, Idle: handler{c}.idle, IdleHeartbeat: idleHeartbeat, Log: log,
	})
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
	if v := c.topology.Load(); v != nil {
		return v.Map
	}
	return nil
}

// SlowShards is scatter.Fleet.SlowShards.
func (c *Cluster) SlowShards() []line.ShardID { return c.fleet.SlowShards(Now()) }

// Backlog is scatter.SlowestBacklog.
func (c *Cluster) Backlog(now scatter.Time) msg.Backlog {
	if v := c.topology.Load(); v != nil {
		return scatter.SlowestBacklog(v.replicas, now)
	}
	return msg.Backlog{}
}

// LongestBacklog is scatter.LongestBacklog.
func (c *Cluster) LongestBacklog(now scatter.Time) time.Duration {
	if v := c.topology.Load(); v != nil {
		return scatter.LongestBacklog(v.replicas, now)
	}
	return 0
}

// LightBacklog is scatter.SlowestLightBacklog.
func (c *Cluster) LightBacklog(now scatter.Time) msg.Backlog {
	if v := c.topology.Load(); v != nil {
		return scatter.SlowestLightBacklog(v.replicas, now)
	}
	return msg.Backlog{}
}

func (c *Cluster) adopt(m *shardmap.Map) {
	c.nodesMu.Lock()
	defer c.nodesMu.Unlock()
	if old := c.topology.Load(); old != nil && m.SameSites(old.Map) && samePlaces(m.Shards, old.Shards) {
		v := *old // Most versions move nothing.
		v.Map = m
		c.topology.Store(&v)
		return
	}
	v := &topology{Map: m, replicas: make([][]*scatter.Node, len(m.Shards)), byID: map[shardmap.NodeID]*scatter.Node{}}
	nodes := map[wire.Target]*scatter.Node{}
	for i, order := range preferences(m.Shards) {
		var replicas []*scatter.Node
		for _, id := range order {
			n := m.Node(id)
			if n == nil || n.Address == "" || !m.Shards[i].IsMember(id) {
				replicas = append(replicas, new(scatter.Node)) // It keeps the place, and is never connected.
				continue
			}
			target := wire.NodeTarget(m, id)
			if nodes[target] == nil {
				nodes[target] = c.node(n, target)
				v.nodes = append(v.nodes, nodes[target])
				v.machines = append(v.machines, cmp.Or(n.Machine, n.Name))
			}
			replicas, v.byID[id] = append(replicas, nodes[target]), nodes[target]
		}
		v.replicas[i] = replicas
	}
	c.nodes = nodes
	v.machineCount = len(slices.Compact(slices.Sorted(slices.Values(v.machines))))
	c.assignSectors(m, v.byID)
	c.topology.Store(v)
	c.pool.Retain(func(t wire.Target) bool { return nodes[t] != nil })
}

func (c *Cluster) node(n *shardmap.Node, target wire.Target) *scatter.Node {
	if known := c.nodes[target]; known != nil {
		return known
	}
	node := &scatter.Node{Name: n.Name, Link: &route{id: n.ID, link: c.pool.Link(target)}}
	if c.topology.Load() != nil { // it is new, or was dropped from its shards while it was down
		node.SetCold()
	}
	return node
}

func (c *Cluster) replicas(shard line.ShardID) []*scatter.Node {
	if replicas := c.topology.Load().replicas; int(shard) < len(replicas) {
		return replicas[shard]
	}
	return nil
}
