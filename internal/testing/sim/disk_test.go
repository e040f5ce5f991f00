package sim

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const diskBytes = 1 << 40

var errDisk = errors.New("the disk failed")

// image is all that a node keeps.
type image struct {
	files    *vfs.Mem
	savedMap *shardmap.Map
}

// disk is a node's storage, and what is wrong with it.
type disk struct {
	image
	backups []image

	slow, failing int // the faults that make it so
	crawling      int // likewise, those that make each fsync take most of a second
	broken        int // likewise, those that make it take no change at all
	hungUntil     time.Duration
	slowRead      atomic.Int64  // how long the next read takes
	slowWorkUntil time.Duration // when the last such read ends
	// fuse, unless 0, is how many more changes the disk takes before the power fails.
	fuse int

	// hurt is set from when the disk may have lost saved lines until that is made good.
	hurt bool
	// lacking is hurt, less the time for which only a learner's copy is at fault.
	lacking   bool
	hurtAt    uint64 // the map's version
	destroyed bool
}

// diskTime is how long one operation takes.
func (r *nodeRun) diskTime() time.Duration {
	if r.node.slow > 0 {
		return r.w.between(10*time.Millisecond, 300*time.Millisecond)
	}
	return r.w.upTo(r.w.plan.fsync)
}

func (r *nodeRun) beforeDiskOp(op vfs.Op, _ string) error {
	n := r.node
	if op == vfs.OpRead || op == vfs.OpOpen {
		if d := n.slowRead.Swap(0); d > 0 { // set only while a search's worker runs
			time.Sleep(time.Duration(d))
		}
		return nil
	}
	if r.dead {
		return errDisk
	}
	if n.fuse > 0 {
		if n.fuse--; n.fuse == 0 {
			r.w.took("the power fails between two writes")
			r.w.cutPower(n)
			return errDisk
		}
	}
	if n.broken > 0 || n.failing > 0 && r.w.oneIn(3) {
		return errDisk
	}
	return nil
}

// kill ends a node's process. What it wrote and did not sync is still at risk.
func (w *world) kill(n *node) {
	if n.running() {
		n.die(true)
		n.files = n.files.Clone()
	}
}

func (w *world) cutPower(n *node) {
	if n.running() {
		n.die(false)
	}
	n.files = n.files.Crash(w.rand)
	clear(n.receipts[:])
}

func (w *world) backUp(n *node) { n.backups = append(n.backups, image{n.files.Clone(), n.savedMap}) }

// mayHurt keeps to the design's limit: a disk can silently lose lines only while
// it is the one hurt disk. A disaster has no limit, but has no silent loss.
func (w *world) mayHurt(n *node) bool {
	w.reviewHurt()
	if w.plan.weather == rollback {
		return false
	}
	return w.plan.weather == disaster || !slices.ContainsFunc(w.nodes, func(o *node) bool { return o != n && o.hurt })
}

func (w *world) noteHurt(n *node, how string) {
	w.took(how)
	w.strandReceipts(func(_ *seenReceipt, holder shardmap.NodeID) bool { return holder == n.id })
	w.tracef("%s: %s", n.name, how)
	w.beyondLimits = w.beyondLimits || slices.ContainsFunc(w.nodes, func(o *node) bool { return o != n && o.hurt })
	w.twoLacked = w.twoLacked || slices.ContainsFunc(w.nodes, func(o *node) bool { return o != n && o.lacking })
	for _, s := range w.control.layout.Shards {
		if w.holdsLastCopy(n, s) {
			w.lastCopyHurt = append(w.lastCopyHurt, s.ID)
		}
	}
	n.hurt, n.lacking, n.hurtAt = true, true, w.control.layout.Version
}

// holdsLastCopy reports whether an accepted loss has left a shard on the node alone, with a saved batch that no other disk has.
func (w *world) holdsLastCopy(n *node, s shardmap.Shard) bool {
	if !slices.Equal(s.Sources(), []shardmap.NodeID{n.id}) {
		return false
	}
	var elsewhere []holdings
	for _, other := range w.nodes {
		if other != n {
			elsewhere = append(elsewhere, survivors(other.files, s.ID))
		}
	}
	return slices.ContainsFunc(w.acks, func(a ack) bool {
		return a.shard == s.ID && !slices.ContainsFunc(elsewhere, func(held holdings) bool { return held.has(a) })
	})
}

// mayHaveLost reports whether the faults could have taken a saved batch from the shard.
func (w *world) mayHaveLost(shard line.ShardID) bool {
	return w.beyondLimits || slices.Contains(w.lastCopyHurt, shard)
}

// tamper swaps or damages the disk of a node that is down.
func (w *world) tamper(n *node) {
	switch silently := w.plan.weather != disaster; {
	case silently && len(n.backups) > 0 && w.oneIn(2):
		old := pick(w, n.backups)
		n.image = image{old.files.Clone(), old.savedMap}
		n.files.SetCapacity(diskBytes)
		w.noteHurt(n, "a disk is rolled back")
	case w.oneIn(2):
		n.image = image{files: vfs.NewMem()}
		w.noteHurt(n, "a disk is emptied")
	default:
		w.flipBit(n)
	}
}

// flipBit spares the logs in a disaster, since damage to a log's last record
// looks like a torn tail, and so is a silent loss.
func (w *world) flipBit(n *node) {
	paths := slices.DeleteFunc(n.files.Paths(), func(path string) bool {
		return w.plan.weather == disaster && !strings.HasSuffix(path, ".seg")
	})
	if len(paths) > 0 && n.files.FlipBit(pick(w, paths), w.rand.Uint64()) {
		w.noteHurt(n, "a bit is flipped")
	}
}

// reviewHurt scrubs the hurt disks, and clears those that have been made good.
func (w *world) reviewHurt() {
	for _, n := range w.nodes {
		if n.hurt && !w.recovering() && w.madeGood(n) {
			n.hurt, n.lacking = false, false
		}
	}
}

// isSound reports whether a scrub finds nothing, and any log that it had to
// write again is durable.
func isSound(s *store.Store) bool {
	if s.Scrub() != nil {
		return false
	}
	_, err := s.Sync()
	return err == nil
}

func (w *world) madeGood(n *node) bool {
	isSource := func(s shardmap.Shard) bool { return slices.Contains(s.Sources(), n.id) }
	if n.destroyed {
		return !slices.ContainsFunc(w.control.layout.Shards, isSource)
	}
	r := n.run
	if !n.running() || w.runsTwice(n) || r.paused || r.layout == nil || r.layout.Version < n.hurtAt {
		return false
	}
	for i, shard := range w.control.layout.Shards {
		s := r.replicas.Get(shard.ID)
		if s == nil && (r.drivers[i] != nil || isSource(shard)) {
			return false
		}
		if s != nil && (!isSound(s.Store) || !s.Report().Proven && (isSource(shard) || isSource(s.Core.Shard()))) {
			return false
		}
	}
	return n.running() // a scrub may write
}
