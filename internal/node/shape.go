package node

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/sleep"
)

const (
	// shardsDir holds one directory for each replica, named by its shard.
	shardsDir = "shards"
	// deletedSuffix marks a replica's directory before its files are removed, so
	// that a crash cannot leave half a replica under the real name.
	deletedSuffix = ".deleted"
	reopenDelay   = 2 * time.Second
)

// view is a map, and the node's place in it.
type view struct {
	*shardmap.Map
	self    shardmap.NodeID
	cluster uint32
	// unopened are the shards whose directories could not be opened.
	unopened *sync.Map
}

// shard returns a shard's entry, or an empty one if there is no such shard.
func (v *view) shard(id line.ShardID) shardmap.Shard {
	if int(id) < len(v.Shards) {
		return v.Shards[id]
	}
	return shardmap.Shard{ID: id}
}

func (n *Node) wake() {
	select {
	case n.reshape <- struct{}{}:
	default:
	}
}

// shaper opens and deletes replicas. Each shard has one such task at a time,
// beside the others', so that a slow disk holds up no new epoch.
type shaper struct {
	*Node
	tasks    sync.WaitGroup
	busy     sync.Map       // the shards that have a task
	unopened sync.Map       // as in view
	found    []line.ShardID // on disk at the start, and not yet opened
}

// keepShape follows the map until ctx ends, and then closes every replica.
func (n *Node) keepShape(ctx context.Context) error {
	sh := &shaper{Node: n}
	if err := sh.survey(); err != nil {
		return err
	}
	for {
		select {
		case <-n.reshape:
			if m := n.agent.Current(); m != nil {
				sh.follow(ctx, m)
			}
		case <-ctx.Done():
			sh.tasks.Wait()
			for _, s := range n.allSlots() {
				sh.tasks.Go(s.close)
			}
			sh.tasks.Wait()
			return nil
		}
	}
}

// survey lists the replicas on disk, and finishes interrupted deletions.
func (sh *shaper) survey() error {
	root := filepath.Join(sh.env.Dir, shardsDir)
	entries, err := os.ReadDir(root)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	for _, e := range entries {
		if id, err := strconv.ParseUint(e.Name(), 10, 32); err == nil {
			sh.found = append(sh.found, line.ShardID(id))
		} else if strings.HasSuffix(e.Name(), deletedSuffix) {
			if err := os.RemoveAll(filepath.Join(root, e.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (sh *shaper) follow(ctx context.Context, m *shardmap.Map) {
	self := m.NodeNamed(sh.env.Name)
	if self == nil {
		return // removed, so the agent is about to end the process
	}
	v := &view{Map: m, self: self.ID, cluster: crc32.ChecksumIEEE([]byte(m.Cluster)), unopened: &sh.unopened}
	sh.view.Store(v)
	sh.env.Guard.SetRevoked(m.Revoked)

	peers := map[string]bool{}
	for _, shard := range m.Shards {
		held, sources := shard.Holds(v.self), shard.Sources()
		if s := sh.slot(shard.ID); s != nil {
			// The replica may have heard of a later epoch than this map's.
			s.event(func() {
				s.replica.Configure(shard)
				s.replica.Expire(m.Horizon)
				held = held || s.replica.Shard().Holds(v.self)
				sources = slices.Concat(sources, s.replica.Shard().Sources())
			})
			s.store.Expire(m.Horizon)
			if !held {
				sh.start(shard.ID, func() { sh.delete(s) })
			}
		} else if held || slices.Contains(sh.found, shard.ID) {
			sh.start(shard.ID, func() { sh.open(ctx, v, shard) })
		}
		for _, id := range sources {
			if peer := m.Node(id); held && peer != nil && id != v.self {
				peers[peer.Address] = true
			}
		}
	}
	sh.found = nil
	for _, pool := range sh.pools() {
		pool.Retain(func(addr string) bool { return peers[addr] })
		for addr := range peers {
			pool.Link(addr)
		}
	}
}

// start runs a shard's task, unless it has one, and then looks at the map again.
func (sh *shaper) start(shard line.ShardID, task func()) {
	if _, busy := sh.busy.LoadOrStore(shard, true); !busy {
		sh.tasks.Go(func() {
			task()
			sh.busy.Delete(shard)
			sh.wake()
		})
	}
}

func (sh *shaper) dir(shard line.ShardID) string {
	return filepath.Join(sh.env.Dir, shardsDir, fmt.Sprint(shard))
}

func (sh *shaper) open(ctx context.Context, v *view, shard shardmap.Shard) {
	s, err := openSlot(sh.Node, sh.dir(shard.ID), v.self, shard)
	if err != nil {
		if _, again := sh.unopened.Swap(shard.ID, true); !again {
			sh.env.Log.Error("cannot open a replica, and will keep trying", "shard", shard.ID, "error", err)
		}
		sleep.For(ctx, reopenDelay)
		return
	}
	sh.unopened.Delete(shard.ID)
	sh.mu.Lock()
	sh.slots[shard.ID] = s
	sh.mu.Unlock()
	s.tick()
}

func (sh *shaper) delete(s *slot) {
	sh.mu.Lock()
	delete(sh.slots, s.shard)
	sh.mu.Unlock()
	s.close()
	dir := sh.dir(s.shard)
	if err := cmp.Or(os.Rename(dir, dir+deletedSuffix), os.RemoveAll(dir+deletedSuffix)); err != nil {
		sh.env.Log.Error("cannot delete a replica that has moved away", "shard", s.shard, "error", err)
		return
	}
	sh.env.Log.Info("deleted a replica that has moved away", "shard", s.shard)
}

// reports describes every replica to control, in order of shard.
func (n *Node) reports() []shardmap.Report {
	var reports []shardmap.Report
	for _, s := range n.allSlots() {
		reports = append(reports, *s.report.Load())
	}
	if v := n.view.Load(); v != nil {
		for key := range v.unopened.Range {
			if shard := key.(line.ShardID); v.shard(shard).Holds(v.self) && n.slot(shard) == nil {
				reports = append(reports, shardmap.Report{Shard: shard, Failing: true})
			}
		}
	}
	slices.SortFunc(reports, func(a, b shardmap.Report) int { return cmp.Compare(a.Shard, b.Shard) })
	return reports
}
