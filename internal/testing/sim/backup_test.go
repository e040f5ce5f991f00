package sim

import (
	"time"

	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// shardBackup is one shard's file of a backup.
type shardBackup struct {
	shard   line.ShardID
	shards  int // of the cluster
	batches []*line.Batch
}

// takeBackup reads one shard from any node, as a gateway with any map might.
func (w *world) takeBackup() {
	n, shard := pick(w, w.nodes), pick(w, w.control.layout.Shards).ID
	if !n.running() || n.paused || n.run.replicas.Get(shard) == nil {
		return
	}
	var since int64
	if w.oneIn(2) {
		since = w.wall(&w.control.site) - int64(w.upTo(4*time.Second))
	}
	s, owed, shards := n.run.replicas.Get(shard), w.acks, w.control.layout.Written()
	step := w.control.layout.GrowthStep()
	if w.control.layout.LastGrowth().Fenced() {
		step--
	}
	s.Event(func() {
		s.Core.Read(nil, time.Second, func(v replica.Verdict) {
			if v.Refusal != 0 || v.Fence.Step > step || int(shard) >= shards || s.Store.Deleted().Count() < v.Deletions {
				return
			}
			batches, err := export(s.Store, since)
			if err != nil {
				return
			}
			w.took("a backup is taken")
			if left := w.textLeft(batches, v.Deletions); left != nil {
				w.failf("delete: a backup of shard %d has %.40q", shard, left.Message)
			}
			w.archive = append(w.archive, shardBackup{shard, shards, batches})
			if v.Loss.Reason == "" {
				w.checkBackup(s, batches, owed, since)
			}
		})
	})
}

func export(s *store.Store, since int64) (batches []*line.Batch, err error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	for page := new(msg.Exported); !page.Done; {
		if page, err = backup.ReadPage(snapshot, page.UpTo, since); err != nil {
			return nil, err
		}
		batches = append(batches, page.Batches...)
	}
	return batches, nil
}

// checkBackup requires every batch that was saved before it began, and arrived from since on.
func (w *world) checkBackup(s *driver, batches []*line.Batch, owed []ack, since int64) {
	held := holdings{}
	for _, b := range batches {
		if held[b.ID] != 0 {
			w.failf("backup: shard %d has request %s twice", s.Shard, w.requestOf(b).name)
		}
		held[b.ID] = b.Arrival
	}
	for _, a := range owed {
		if a.shard != s.Shard || held.has(a) || w.expired(a) || w.atRisk(a) || w.beyondTheCut(a, s.Core.Shard().Epoch) {
			continue
		}
		if a.arrival() >= since {
			w.failf("backup: shard %d, as read from %s, lacks request %s", s.Shard, s.run.site.name, a.name)
		}
		w.took("a backup leaves out older batches")
	}
}

// restorer is a gateway's side of restores. Like the product's, it has its own connections.
type restorer struct {
	*gatewayRun
	links   map[shardmap.NodeID]*link
	waiting map[uint64]func(shardmap.NodeID, *msg.Confirm)
}

func (w *world) restorerOn(g *gatewayRun) *restorer {
	if w.restoreLinks[g] != nil {
		return w.restoreLinks[g]
	}
	r := &restorer{g, map[shardmap.NodeID]*link{}, map[uint64]func(shardmap.NodeID, *msg.Confirm){}}
	for _, n := range w.nodes {
		r.links[n.id] = g.dial(&n.site, wire.Ingest, func(e *end) {
			e.onMessage = func(id uint64, m msg.Message) {
				if confirm, ok := m.(*msg.Confirm); ok {
					r.waiting[id](n.id, confirm)
				}
			}
		})
	}
	if w.restoreLinks == nil {
		w.restoreLinks = map[*gatewayRun]*restorer{}
	}
	w.restoreLinks[g] = r
	return r
}

// restoreBackup writes back a few batches of some backup, with the faults going on.
// No doubt is recorded, so the checks are those that follow an acknowledgement.
func (w *world) restoreBackup() { w.restore(4, func() {}) }

// restore calls saved for each batch that is saved within that many tries, and returns how many it began.
func (w *world) restore(tries int, saved func()) (begun int) {
	// A rollback is judged by the gateways' evidence, to which a restore adds nothing.
	g := pick(w, w.gateways)
	if len(w.archive) == 0 || !g.running() || w.plan.weather == rollback {
		return 0
	}
	file := pick(w, w.archive)
	first := w.rand.IntN(len(file.batches) + 1)
	for _, b := range file.batches[first:min(first+6, len(file.batches))] {
		w.restorerOn(g.run).save(file, b, tries, saved)
		begun++
	}
	return begun
}

// save makes one quorum write after another, until one succeeds.
func (r *restorer) save(file shardBackup, b *line.Batch, tries int, saved func()) {
	w, done := r.w, false
	r.after(250*time.Millisecond, func() {
		if !done && tries > 1 {
			done = true
			r.save(file, b, tries-1, saved)
		}
	})
	now, known := r.arrivalTime()
	if r.layout == nil || !known {
		return
	}
	write, err := backup.WriteFor(r.layout, r.erased(b), now)
	if err != nil {
		return
	}
	shard, floor := write.Shard, max(b.Arrival, r.layout.HorizonOf(b.Dataset))
	w.noteCopy(&write.Batch)
	var quorum replica.Quorum
	id := uint64(len(r.waiting)) + 1
	r.waiting[id] = func(from shardmap.NodeID, confirm *msg.Confirm) {
		if done || !quorum.Add(from, confirm) {
			return
		}
		done = true
		w.took("a backup is restored")
		w.tookIf(write.Batch.Arrival != b.Arrival, "a restore renews a batch")
		w.tracef("%s: restored request %s on shard %d", r.site.name, w.requestOf(b).name, shard)
		w.acknowledged(w.requestOf(b), shard, confirm.Epoch, floor)
		saved()
	}
	for _, member := range r.layout.Shards[shard].Members {
		if e := r.links[member].end; e != nil {
			e.send(id, write)
		}
	}
}

// checkRestore requires a healed cluster to take a backup back, however old.
func (w *world) checkRestore() {
	if w.plan.retention == 0 {
		return
	}
	saved := 0
	begun := w.restore(40, func() { saved++ })
	if !w.runUntil(healthyWithin, func() bool { return saved == begun }) {
		w.failf("recovery: a restore saved only %d batches of %d", saved, begun)
	}
}
