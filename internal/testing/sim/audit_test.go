package sim

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// These checks look inside the nodes. They catch a broken rule at once, where a
// client would see it only after more faults and a lucky search.

// auditAck requires two of the shard's replicas to hold a batch that has just
// been acknowledged, or one while a disk is hurt. Now and then it asks the same
// of every earlier batch, and of what a power cut would leave.
func (w *world) auditAck(a ack) {
	shard := a.shard
	s := w.control.layout.Shards[shard]
	if w.twoLacked || s.InDoubt() || len(s.Members) < 2 {
		return
	}
	seen := 0
	for _, id := range s.Sources() {
		if n := w.nodes[id-1]; n.running() && n.run.replicas.Get(shard) != nil {
			log := n.run.replicas.Get(shard).Store
			if held, _ := log.Lookup(a.batch.BatchRef); held.Pos != 0 && held.Pos <= log.Durable() && held.Arrival >= a.floor {
				seen++
			}
		}
	}
	if seen >= 2 && (w.audits >= 4 || !w.oneIn(w.plan.auditOneIn)) {
		return
	}
	w.audits++
	w.reviewHurt()
	want := 2
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.lacking }) {
		want = 1
	}
	if short, copies := w.audit(shard, want); short != nil {
		w.failf("promise 1: request %s was acknowledged on shard %d, and %d of its replicas hold it durably", short.name, shard, copies)
	}
}

// audit returns a request saved on the shard that a power cut would leave with
// fewer copies than wanted, if there is one.
func (w *world) audit(shard line.ShardID, want int) (_ *request, copies int) {
	var disks []holdings
	for _, id := range w.control.layout.Shards[shard].Sources() {
		if n := w.nodes[id-1]; !n.destroyed {
			disks = append(disks, survivors(n.files, shard))
		}
	}
	for _, a := range w.acks {
		copies = 0
		for _, held := range disks {
			if held.has(a) {
				copies++
			}
		}
		if a.shard == shard && copies < want && !w.expired(a) && !a.writtenOff && !w.atRisk(a) {
			return a.request, copies
		}
	}
	return nil, 0
}

// holdings has the arrival of the copy that searches see, for each batch of a replica or a backup.
type holdings map[line.BatchID]int64

// has reports whether there is a copy that will last as long as was promised.
func (h holdings) has(a ack) bool {
	arrival, held := h[a.batch.ID]
	return held && arrival >= a.floor
}

// survivors returns the batches of a shard that a disk would still have if the
// power failed now. It asks a fresh store, and nothing that is running.
func survivors(files *vfs.Mem, shard line.ShardID) holdings {
	s, err := store.NewShared(store.SharedConfig{FS: files.Crash(nil), Manual: true}).Open(shardDir(shard), nil)
	if err != nil {
		return nil
	}
	held, _ := batchesIn(s) // a damaged store counts as empty
	return held
}

func batchesIn(s *store.Store) (holdings, error) { return batchesThrough(s, s.End()) }

// batchesThrough returns what a store held when its log ended at a position.
func batchesThrough(s *store.Store, end line.Pos) (holdings, error) {
	entries, _, err := s.Refs(0, 1<<20)
	held := make(holdings, len(entries))
	for _, e := range entries {
		if e.Pos <= end && (!e.Masked || end < s.End()) {
			held[e.ID] = e.Arrival
		}
	}
	return held, err
}

// probe runs a barrier on any node that has files of the shard, as a gateway
// with any map might ask it to. If that passes, the node must hold every batch
// saved before it began. If the verdict says so, it must have held them then.
func (w *world) probe(n *node, shard line.ShardID) {
	if !n.running() || n.paused || n.run.replicas.Get(shard) == nil {
		return
	}
	w.probed++
	s, owed := n.run.replicas.Get(shard), w.acks
	s.Event(func() {
		end := s.Store.End()
		s.Core.Read(w.asStaleAsCanBe(s.Core.Shard()), time.Second, func(v replica.Verdict) {
			if v.Refusal != 0 || v.Loss.Reason != "" {
				return
			}
			if !v.HadAll {
				end = s.Store.End()
			}
			held, err := batchesThrough(s.Store, end)
			for _, a := range owed {
				if w.atRisk(a) || w.beyondTheCut(a, s.Core.Shard().Epoch) {
					continue
				}
				if err == nil && a.shard == shard && !held.has(a) && !w.expired(a) {
					w.failf("promise 1: %s passed a barrier on shard %d without request %s", n.name, shard, a.name)
				}
			}
		})
	})
}
