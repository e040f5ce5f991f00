package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// shardsDir holds one directory for each replica, named by its shard.
	shardsDir = "shards"
	// deletedSuffix marks a replica's directory before its files are removed, so
	// that a crash cannot leave half a replica under the real name.
	deletedSuffix = ".deleted"
	reopenDelay   = 2 * time.Second
)

func (n *Node) wake() {
	select {
	case n.mapChanged <- struct{}{}:
	default:
	}
}

// reconciler opens and deletes replicas. Each shard has one such task at a time,
// beside the others', so that a slow disk holds up no new epoch.
type reconciler struct {
	*Node
	tasks sync.WaitGroup
	// busy holds the IDs of the shards that have a task.
	busy sync.Map
	// found lists the shards that were on disk at the start, and have yet to be opened.
	found []line.ShardID
}

// reconcile follows the map until ctx ends, and then closes every replica.
func (n *Node) reconcile(ctx context.Context) error {
	r := &reconciler{Node: n}
	if err := r.survey(); err != nil {
		return err
	}
	for {
		select {
		case <-n.mapChanged:
			if m := n.agent.Current(); m != nil {
				r.follow(ctx, m)
			}
		case <-ctx.Done():
			r.tasks.Wait()
			for _, d := range n.replicas.All() {
				r.tasks.Go(d.close)
			}
			r.tasks.Wait()
			return nil
		}
	}
}

// survey lists the replicas on disk, and finishes interrupted deletions.
func (r *reconciler) survey() error {
	root := filepath.Join(r.env.Dir, shardsDir)
	entries, err := os.ReadDir(root)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	for _, e := range entries {
		if id, err := strconv.ParseUint(e.Name(), 10, 32); err == nil {
			r.found = append(r.found, line.ShardID(id))
		} else if strings.HasSuffix(e.Name(), deletedSuffix) {
			if err := os.RemoveAll(filepath.Join(root, e.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reconciler) follow(ctx context.Context, m *shardmap.Map) {
	self := m.NodeNamed(r.env.Name)
	if self == nil {
		return // removed, so the agent is about to end the process
	}
	a := &host.Assignment{Map: m, Self: self.ID, ClusterSum: crc32.ChecksumIEEE([]byte(m.Cluster)), Deleted: r.deletions.Held(m)}
	r.replicas.Assign(a)
	r.env.Guard.SetSettings(m.Settings)

	peers := map[wire.Target]bool{}
	for _, id := range m.ProbeTargets(self.ID) {
		peers[wire.NodeTarget(m, id)] = true
	}
	for i := range m.Shards {
		shard := &m.Shards[i] // A copy would go to the heap, for every shard of the cluster.
		held := shard.Holds(a.Self)
		var sources []shardmap.NodeID
		if d := r.replicas.Get(shard.ID); d != nil {
			held, sources = d.Follow(a)
			r.found = slices.DeleteFunc(r.found, func(id line.ShardID) bool { return id == shard.ID })
			if d.log.vanished.Load() {
				r.start(shard.ID, func() { r.forget(d) })
			} else if !held {
				r.start(shard.ID, func() { r.delete(d) })
			}
		} else if held || slices.Contains(r.found, shard.ID) {
			sources = host.Peers(*shard)
			r.start(shard.ID, func() { r.open(ctx, a, *shard) })
		}
		for _, id := range sources {
			if peer := m.Node(id); held && peer != nil && id != a.Self {
				peers[wire.NodeTarget(m, id)] = true
			}
		}
	}
	r.checkWitnesses(m)
	if !slices.ContainsFunc(r.found, func(id line.ShardID) bool { return int(id) < len(m.Shards) }) {
		r.followed.Store(m.Version)
	}
	r.observeContacts()
	if self.Unchecked != 0 {
		r.agent.ReportNow()
	}
	pairs := arbitrated(a)
	for _, pool := range r.pools() {
		pool.Retain(func(t wire.Target) bool { return peers[t] || pool == r.urgent && pairs[t] })
		for peer := range peers {
			pool.Link(peer)
		}
	}
	r.wakeArbiter()
}

// start runs a shard's task, unless it has one, and then looks at the map again.
func (r *reconciler) start(shard line.ShardID, task func()) {
	if _, busy := r.busy.LoadOrStore(shard, true); !busy {
		r.tasks.Go(func() {
			task()
			r.busy.Delete(shard)
			r.wake()
		})
	}
}

func (r *reconciler) dir(shard line.ShardID) string {
	return filepath.Join(r.env.Dir, shardsDir, fmt.Sprint(shard))
}

// unopened is a replica that could not be opened. Each change to it is logged.
type unopened struct {
	report shardmap.Report
	wait   string
}

func (r *reconciler) open(ctx context.Context, a *host.Assignment, shard shardmap.Shard) {
	d, err := r.openOwnReplica(ctx, r.dir(shard.ID), a, shard)
	if err != nil {
		state := unopened{report: shardmap.Report{Shard: shard.ID, Failing: true}}
		if waits, ok := errors.AsType[*identity.UnvouchedError](err); ok { // It counts as a copy, like any that is unproven.
			state = unopened{shardmap.Report{Shard: shard.ID, Awaiting: waits.Awaited, Denied: waits.Denied, Lost: waits.Lost}, waits.Error()}
		}
		if last, _ := r.unopened.Swap(shard.ID, state); last != state {
			r.env.Log.Error("cannot open a replica, and will keep trying", "shard", shard.ID, "error", err)
		}
		sleep.For(ctx, reopenDelay)
		return
	}
	r.unopened.Delete(shard.ID)
	r.replicas.Add(d)
	d.tick()
}

// forget closes a replica whose files have vanished. If the node still holds the shard, it is then opened afresh.
func (r *reconciler) forget(d *driver) {
	r.env.Log.Error("a replica's files were deleted or moved while it ran; it will be refilled from its peers", "shard", d.Shard)
	r.replicas.Remove(d.Shard)
	d.close()
}

func (r *reconciler) delete(d *driver) {
	r.replicas.Remove(d.Shard)
	d.close()
	if d.log.check() {
		return // What is there now is not what was released.
	}
	dir := r.dir(d.Shard)
	if err := cmp.Or(r.disk.pinned.Rename(dir, dir+deletedSuffix), os.RemoveAll(dir+deletedSuffix)); err != nil {
		r.env.Log.Error("cannot delete a replica that has moved away", "shard", d.Shard, "error", err)
		return
	}
	r.env.Log.Info("deleted a replica that has moved away", "shard", d.Shard)
}

// reports describes every replica to control, in order of shard.
func (n *Node) reports() []shardmap.Report {
	var reports []shardmap.Report
	for _, d := range n.replicas.All() {
		reports = append(reports, d.Report())
	}
	if a := n.replicas.Assignment(); a != nil {
		for key, state := range n.unopened.Range {
			if shard := key.(line.ShardID); a.Entry(shard).Holds(a.Self) && n.replicas.Get(shard) == nil {
				reports = append(reports, state.(unopened).report)
			}
		}
	}
	slices.SortFunc(reports, func(a, b shardmap.Report) int { return cmp.Compare(a.Shard, b.Shard) })
	return reports
}
