// Package node is the storage node process. It holds the replicas that the
// shard map gives it, and drives each with a real store, sockets and timers.
// What to say, and when it is safe to, is decided in package replica.
//
// A replica's events run on whichever goroutine has them, under that replica's
// lock, and never wait for a disk. So a barrier is answered by the reader of the
// socket that brought it, with no hand-off.
package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/shardlight/shardlight/internal/agent"
	"github.com/shardlight/shardlight/internal/backup"
	"github.com/shardlight/shardlight/internal/explore"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/member"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/relay"
	"github.com/shardlight/shardlight/internal/replica"
	"github.com/shardlight/shardlight/internal/serve"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/store"
	"github.com/shardlight/shardlight/internal/wire"
)

// Config is a node's own settings.
type Config struct {
	Zone, Machine string
	// RepairBytes is how much the node may copy from its peers in a second.
	RepairBytes int
	// CacheBytes sizes the block cache; 0 means the default.
	CacheBytes int64
	Stall      serve.Stall
}

// Node is a running storage node.
type Node struct {
	env     *member.Env
	agent   *agent.Agent
	stores  *store.Host
	metrics *metrics

	urgent, bulk *wire.Pool
	reach        reach
	repair       *rate.Limiter
	writeBytes   atomic.Int64
	backpressure backpressure

	view atomic.Pointer[view]
	// reshape wakes the goroutine that matches slots to the map.
	reshape chan struct{}
	mu      sync.RWMutex
	slots   map[line.ShardID]*slot
}

// Run serves until ctx ends, or until the node cannot go on.
func Run(ctx context.Context, env *member.Env, config Config) error {
	n := &Node{
		env: env, reshape: make(chan struct{}, 1), slots: map[line.ShardID]*slot{},
		repair: rate.NewLimiter(rate.Limit(config.RepairBytes), wire.MaxFrameBytes),
		stores: store.NewHost(store.HostConfig{Log: env.Log, Metrics: env.Metrics, CacheBytes: config.CacheBytes}),
	}
	defer n.stores.Close()
	n.metrics, n.backpressure.sealing = newMetrics(n), n.stores.Sealing
	n.urgent, n.bulk = n.newPool(wire.Peer), n.newPool(wire.Bulk)
	defer n.urgent.Close()
	defer n.bulk.Close()

	group, ctx := errgroup.WithContext(ctx)
	var err error
	n.agent, err = agent.Start(ctx, agent.Config{
		Name: env.Name, Dir: env.Dir, Address: env.Advertise, Control: env.Control,
		Security: env.Security, Log: env.Log, Metrics: env.Metrics,
		Zone: config.Zone, Machine: config.Machine, Reports: n.reports, StoredBytes: n.storedBytes, Unreachable: n.unreachable,
	})
	if err != nil {
		return err
	}
	n.agent.Subscribe(func(*shardmap.Map) { n.wake() })
	env.SetReady(n.ready)

	neighbours := relay.New(env.Security, env.Metrics)
	defer neighbours.Close()
	n.agent.Subscribe(func(m *shardmap.Map) { neighbours.Follow(m, env.Name) })
	searches := serve.New(serve.Config{
		Replicas: n, Jobs: explore.Job, Relay: neighbours, Metrics: env.Metrics, Log: env.Log, Stall: config.Stall,
	})
	defer searches.Close()
	backups := backup.NewSource(n, n.agent.Handler())
	defer backups.Close()

	group.Go(n.agent.Wait)
	group.Go(func() error { return n.keepShape(ctx) })
	group.Go(func() error {
		return wire.Serve(ctx, env.Listener, env.Security, map[wire.Lane]wire.Handler{
			wire.Control: backups,
			wire.Search:  searches,
			wire.Ingest:  ingestHandler{n},
			wire.Peer:    requestHandler{n, true},
			wire.Bulk:    requestHandler{n, false},
		})
	})
	return group.Wait()
}

// Read runs a shard's barrier, and calls done once, within budget. The store is
// nil if the node has none for the shard. done runs under the replica's lock: it
// takes its snapshot there, and must neither block nor call the node.
func (n *Node) Read(shard line.ShardID, budget time.Duration, done func(*store.Store, replica.Verdict)) {
	s := n.slot(shard)
	if s == nil {
		done(nil, replica.Verdict{Refusal: n.absence(shard)})
		return
	}
	start := time.Now()
	s.event(func() {
		s.replica.Read(budget, func(v replica.Verdict) {
			n.metrics.barrierEnded(v.Refusal, time.Since(start))
			done(s.store, v)
		})
	})
}

func (n *Node) slot(shard line.ShardID) *slot {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.slots[shard]
}

func (n *Node) allSlots() []*slot {
	n.mu.RLock()
	defer n.mu.RUnlock()
	slots := make([]*slot, 0, len(n.slots))
	for _, s := range n.slots {
		slots = append(slots, s)
	}
	return slots
}

func (n *Node) storedBytes() (total uint64) {
	for _, s := range n.allSlots() {
		total += uint64(s.store.Stats().DiskBytes)
	}
	return total
}

// absence says why the node has no slot for a shard.
func (n *Node) absence(shard line.ShardID) msg.Reason {
	if v := n.view.Load(); v != nil && !v.shard(shard).IsMember(v.self) {
		return msg.ReasonNotMember
	}
	return msg.ReasonUnproven // still opening
}

// ready says what keeps the node from counting in all of its shards.
func (n *Node) ready() error {
	v := n.view.Load()
	if v == nil {
		return errors.New("waiting for the shard map")
	}
	for _, shard := range v.Shards {
		if !shard.IsMember(v.self) {
			continue
		}
		if s := n.slot(shard.ID); s == nil || !s.report.Load().Proven {
			return fmt.Errorf("shard %d is catching up", shard.ID)
		}
	}
	return nil
}
