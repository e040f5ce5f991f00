// Package node is the storage node process. It holds the replicas that the
// shard map gives it, and drives each with a real store, sockets and timers.
// What to say, and when it is safe to, is decided in package replica.
//
// A replica's events run on whichever goroutine has them, under that replica's
// lock, and never wait for a disk. So a barrier is answered by the reader of the
// socket that brought it, with no hand-off.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/base/throttle"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/relay"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/write/survey"
)

// Config is a node's own settings.
type Config struct {
	Zone, Machine string
	// RepairBytes is how much the node may copy from its peers in a second.
	RepairBytes int
	Stall       serve.Stall
	// RunDir is a directory in memory, for the replicas' receipts. If it is empty, none are kept.
	RunDir string
	// ReadyOnceWhole makes /ready a sign that another node may be stopped. It is off because a node that starts beside a dead
	// one then stays unready while it serves. Turn it on where readiness paces restarts. See journal/interfaces/kubernetes.md.
	ReadyOnceWhole bool
}

// Node is a running storage node.
type Node struct {
	env     *member.Env
	agent   *agent.Agent
	stores  *store.Shared
	metrics *metrics
	machine msg.Machine
	disk    *disk
	surveys *survey.Shelf

	urgent, bulk *wire.Pool
	reach        reach
	repair       *throttle.Limiter
	copies       *copyPace
	writeBytes   atomic.Int64
	backpressure backpressure
	continuity   *continuity
	receipts     receipts
	witnesses    witnesses
	contacts     *backup.Contacts

	archive   *archive.Node
	deletions *deletes.Keeper
	erased    atomic.Int64 // as in msg.Heartbeat

	replicas host.Set[*driver]
	// unopened holds, by shard, the replicas whose directories could not be opened.
	unopened sync.Map
	followed atomic.Uint64 // as in msg.Heartbeat
	// mapChanged wakes the reconciler.
	mapChanged  chan struct{}
	arbitration arbitration
}

// Run serves until ctx ends, or until the node cannot go on.
func Run(ctx context.Context, env *member.Env, config Config) error {
	disk := newDisk(env.Dir)
	n := &Node{
		disk: disk, contacts: backup.LoadContacts(env.Dir), surveys: survey.Open(env.Dir),
		env: env, mapChanged: make(chan struct{}, 1), arbitration: arbitration{wake: make(chan struct{}, 1)},
		repair: throttle.New(float64(config.RepairBytes), wire.MaxFrameBytes), copies: newCopyPace(config.RepairBytes, runtime.GOMAXPROCS(0)),
		stores: store.NewShared(store.SharedConfig{
			FS: disk.files, Log: env.Log, Metrics: env.Metrics, CacheBytes: store.CacheBytes(), WarmBytes: store.WarmBytes(), CheckState: replica.CheckRecord,
			FullTables: store.FullTables(),
		}),
	}
	defer n.stores.Close()
	n.followFormat(nil)
	n.receipts.dir, n.receipts.log = config.RunDir, env.Log
	defer n.receipts.close()
	n.continuity = newContinuity(env.Log)
	n.replicas.AwaitWitnesses()
	n.metrics, n.backpressure.sealing = newMetrics(n), n.stores.Sealing
	n.urgent, n.bulk = n.newPool(wire.Peer), n.newPool(wire.Bulk)
	defer n.urgent.Close()
	defer n.bulk.Close()

	err := n.distrustIfNew()
	if err != nil {
		return err
	}
	n.deletions = deletes.NewKeeper(env.Dir, deletes.Sources{Security: env.Security, Control: env.Control, Dir: env.Dir}, env.Credentials, env.Log)
	n.archive = n.newArchive()
	group, ctx := errgroup.WithContext(ctx)
	n.agent, err = agent.Start(ctx, agent.Config{
		Name: env.Name, Dir: env.Dir, Address: env.Advertise, Control: env.Control, Release: member.Version(),
		Security: env.Security, Log: env.Log, Metrics: env.Metrics, ExpiringTokens: env.ExpiringTokens,
		Zone: config.Zone, Machine: config.Machine, Reports: n.fullReports, Stored: n.stored, Holdings: n.holdings, Unreachable: n.unreachable, Reaches: n.reaches, Vouches: n.vouches,
		SlowDisk: disk.pace.Slow, Erased: func() int { return int(n.erased.Load()) }, Followed: n.followed.Load, Records: n.records,
		ScrubbedAt: n.stores.ScrubbedAt, Archiving: n.archive.Report, Marks: n.replicas.OwnMarks, FailingDisk: disk.failing,
		Busy: func() bool { return n.copies.busy(time.Now()) },
	})
	if err != nil {
		return err
	}
	n.agent.Subscribe(n.followFormat)
	n.machine = msg.MachineNamed(n.agent.Machine())
	n.agent.Subscribe(n.deletions.Follow)
	n.agent.Subscribe(func(*shardmap.Map) { n.wake() })
	if config.ReadyOnceWhole {
		env.SetReady(n.readyOnceWhole())
	} else {
		env.SetReady(n.ready)
	}

	neighbours := relay.New(env.Security, env.Metrics)
	defer neighbours.Close()
	n.agent.Subscribe(func(m *shardmap.Map) { neighbours.Follow(m, env.Name) })
	searches := serve.New(serve.Config{
		Replicas: n, Jobs: explore.Job, Relay: neighbours, Metrics: env.Metrics, Log: env.Log, Stall: config.Stall, Warming: n.stores.Warming,
		RepeatBytes: serve.RepeatBytes(),
		Spare:       new(machine.Slack).Spare,
	})
	defer searches.Close()
	n.backpressure.headroom = newHeadroom(runtime.GOMAXPROCS(0), searches.Searched, machine.ProcessCPU)
	backups := backup.NewSource(backupReplicas{n}, n.contacts, n.deletions.Handler(n.withLineage(n.archive.Handler(ctx, n.agent.Handler()))))
	defer backups.Close()

	group.Go(n.agent.Wait)
	group.Go(func() error {
		n.boundMemory(ctx)
		return nil
	})
	group.Go(func() error {
		gosched.TouchAhead(ctx)
		return nil
	})
	group.Go(func() error {
		n.archive.Run(ctx)
		return nil
	})
	group.Go(func() error { return n.watchErasure(ctx) })
	group.Go(func() error {
		n.deletions.Run(ctx, n.wake)
		return nil
	})
	group.Go(func() error { return n.watchContacts(ctx) })
	group.Go(func() error { return n.saveContacts(ctx) })
	group.Go(func() error { return n.awaitLatestMap(ctx) })
	group.Go(func() error { return n.pollPairs(ctx) })
	group.Go(func() error { return n.tendDisk(ctx) })
	group.Go(func() error { return n.copies.follow(ctx, runtime.GOMAXPROCS(0), searches.Searched) })
	group.Go(func() error { return n.keepReplicas(ctx) })
	group.Go(func() error {
		server := wire.Server{Security: env.Security, Self: n.agent.Identity, Log: env.Log, Lanes: map[wire.Lane]wire.Handler{
			wire.Control: backups,
			wire.Search:  searches,
			wire.Ingest:  ingestHandler{n, searches},
			wire.Peer:    requestHandler{n, true},
			wire.Bulk:    requestHandler{n, false},
		}}
		return server.Serve(ctx, env.Listener)
	})
	return group.Wait()
}

// Read runs a shard's barrier, and calls done once, within budget. The store is
// nil if the node has none for the shard. done runs under the replica's lock: it
// takes its snapshot there, and must neither block nor call the node.
func (n *Node) Read(shard line.ShardID, searches []*msg.Ask, budget time.Duration, waits func(*store.Store), done func(*store.Store, replica.Verdict)) {
	start := time.Now()
	n.replicas.Read(shard, searches, budget, waits, func(s *store.Store, v replica.Verdict) {
		if s != nil {
			n.metrics.barrierEnded(v.Refusal, time.Since(start))
		}
		done(s, v)
	})
}

// backupReplicas is the node as a backup reads it, which does nothing before its barrier has passed.
type backupReplicas struct{ *Node }

func (b backupReplicas) Read(shard line.ShardID, searches []*msg.Ask, budget time.Duration, done func(*store.Store, replica.Verdict)) {
	b.Node.Read(shard, searches, budget, func(*store.Store) {}, done)
}

func (n *Node) holdings() (all []msg.Holding) {
	sums := map[line.Dataset]store.Holding{}
	for _, s := range n.replicas.All() {
		deleted := s.Store.DeletedLines()
		for d, own := range s.Store.Holdings() {
			sums[d] = store.Holding{Lines: sums[d].Lines + max(own.Lines-deleted[d], 0), Bytes: sums[d].Bytes + own.Bytes}
		}
	}
	for d, sum := range sums {
		all = append(all, msg.Holding{Dataset: d, Lines: uint64(sum.Lines), Bytes: uint64(sum.Bytes)})
	}
	return all
}

func (n *Node) stored() (sizes []msg.ReplicaSize, unconvertedLines uint64) {
	for _, s := range n.replicas.All() {
		stats := s.Store.Stats()
		sizes = append(sizes, msg.ReplicaSize{Shard: s.Shard, Bytes: uint64(stats.DiskBytes), Growth: n.growthOf(s.Store)})
		unconvertedLines += uint64(stats.OldLines)
	}
	return sizes, unconvertedLines
}

// growthOf is as in msg.ReplicaSize.
func (n *Node) growthOf(s *store.Store) uint64 {
	a := n.replicas.Assignment()
	if a == nil || a.ClusterVersion < shardmap.VersionGentleCopies {
		return 0
	}
	hot := a.Settings.HotPeriods()
	return uint64(s.Growth(time.Now(), func(d line.Dataset) time.Duration {
		retention := a.RetentionOf(d)
		return min(cmp.Or(hot[d], retention), cmp.Or(retention, hot[d]))
	}))
}

func (n *Node) records() (fetching bool, lacking []deletion.ID) {
	a := n.replicas.Assignment()
	return a != nil && a.Deleted.Count() < a.DeleteCount(), n.deletions.Lacking()
}

// ready says what keeps the node from counting in all of its shards.
func (n *Node) ready() error {
	v := n.replicas.Assignment()
	if v == nil {
		return errors.New("waiting for the shard map")
	}
	if fetching, _ := n.records(); fetching {
		return errors.New("fetching the records of deletes")
	}
	for _, shard := range v.Shards {
		if !shard.IsMember(v.Self) {
			continue
		}
		if s := n.replicas.Get(shard.ID); s == nil || !s.Report().Proven {
			return fmt.Errorf("shard %d is catching up", shard.ID)
		}
		peer := n.unreachedBy(v, shard)
		if peer != 0 {
			return fmt.Errorf("%s has yet to reach this node at %s", v.Name(peer), n.env.Advertise)
		}
	}
	return nil
}
