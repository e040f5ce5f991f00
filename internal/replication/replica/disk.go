package replica

import (
	"errors"
	"maps"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// disk tracks what is durable. One fsync runs at a time, and covers all that
// came before it.
type disk struct {
	durable line.Pos
	// edits counts the changes to state that must be durable before anything is
	// said that rests on them. Cursors are not among those.
	edits, storedEdits uint64
	storedEpoch        shardmap.Epoch
	storedRun          msg.Incarnation
	storedSaves        uint64
	storedWhole        map[shardmap.NodeID]msg.Cursor
	waiters            []waiter
	cursorsAt          time.Time // when moved cursors are due to be stored

	syncing    bool
	stallAt    time.Time // when the sync under way counts as stalled
	stalled    bool
	syncFailed bool
	unwritable bool
	retryAt    time.Time
	// damaged is set until the store has discarded what is damaged.
	damaged bool

	takingBack takingBack
}

type waiter struct {
	edits uint64
	then  func(stored bool)
}

// changed notes an edit to state.
func (r *Replica) changed() { r.edits++ }

// storeSoon notes a change to state on which nothing that is said will rest.
func (r *Replica) storeSoon() {
	if r.cursorsAt.IsZero() {
		r.cursorsAt = r.now.Add(cursorSaveInterval)
	}
}

// stored reports whether every edit is durable.
func (r *Replica) stored() bool { return r.storedEdits == r.edits }

// whenStored calls then once the edits so far, and the batches appended before
// the last of them, are durable, or once an attempt at that has failed.
func (r *Replica) whenStored(then func(stored bool)) {
	if r.stored() {
		then(true)
	} else {
		r.waiters = append(r.waiters, waiter{r.edits, then})
	}
}

// failing reports whether the disk takes no writes, and is not merely busy.
func (r *Replica) failing() bool { return r.syncFailed || r.stalled || r.unwritable }

// checkWritable returns why senders' writes cannot be taken, or nil.
func (r *Replica) checkWritable() error {
	err := r.log.Writable()
	r.unwritable = err != nil && !errors.Is(err, store.ErrBusy) && !errors.Is(err, store.ErrDamaged)
	return err
}

func (r *Replica) advanceDisk() {
	if r.unwritable && !r.syncFailed && !r.stopped && r.due(r.retryAt) {
		_ = r.checkWritable() // for the report
		r.retryAt = r.now.Add(diskRetry)
		r.due(r.retryAt)
	}
	r.stalled = r.syncing && r.due(r.stallAt)
	if r.syncing || r.syncFailed && (r.stopped || !r.due(r.retryAt)) {
		return
	}
	if save := !r.stored() || !r.cursorsAt.IsZero() && r.due(r.cursorsAt); save || r.durable < r.end || r.syncFailed {
		r.sync(save)
	}
}

// sync is the only place where anything becomes durable, and so the only place
// from which a confirmation of a new batch, a proof or an adoption follows.
func (r *Replica) sync(save bool) {
	var record []byte
	var whole map[shardmap.NodeID]msg.Cursor
	if save {
		r.saves++
		record, whole = pb.Append(nil, &r.state), maps.Clone(r.whole)
		r.cursorsAt = time.Time{}
	}
	edits, epoch, run, discard := r.edits, r.config.Epoch, r.chain.last(), r.damaged
	var durable, hole line.Pos
	var bounded bool
	var err error
	r.syncing, r.stallAt = true, r.now.Add(stalledAfter)
	r.due(r.stallAt)
	r.run(Syncs, func() {
		if discard {
			err = r.log.Discard(record)
			hole, bounded = r.log.Discarded()
		} else if save {
			r.log.SaveState(record)
		}
		if err == nil {
			durable, err = r.log.Sync()
		}
	}, func() {
		r.syncing = false
		if err == nil {
			r.durable, r.storedEdits, r.storedEpoch, r.storedRun = max(r.durable, durable), edits, epoch, run
			if save {
				r.storedSaves = r.saves
			}
			if save && !r.damaged {
				r.storedWhole = whole
			}
		} else if !r.syncFailed {
			r.logger.Error("cannot write to the disk", "error", err)
		}
		r.syncFailed = err != nil
		if r.syncFailed {
			r.retryAt = r.now.Add(diskRetry)
		} else if discard {
			r.damaged = false
			r.boundLoss(hole, bounded)
			r.begin() // there may be more
		}
		r.leaveReceipt()
		r.wakeWaiters()
		r.confirmDurable()
	})
}

func (r *Replica) wakeWaiters() {
	waiters := r.waiters
	r.waiters = nil
	for _, w := range waiters {
		if stored := w.edits <= r.storedEdits; stored || r.syncFailed {
			w.then(stored)
		} else {
			r.waiters = append(r.waiters, w)
		}
	}
}

// ownArrival, as the since of appendAll, lets no earlier copy stand for a batch.
const ownArrival = math.MaxInt64

// appendAll adds batches to the log, except those of which it has a copy that arrived from since on, or no earlier
// than theirs. It keeps the slice. It passes then the last copy that they have, and whether the replica is still the incarnation that asked.
func (r *Replica) appendAll(batches []*line.Batch, since int64, then func(last store.Held, same bool, err error)) {
	incarnation := r.chain.last()
	fresh := make([]line.Pos, len(batches))
	for i, b := range batches {
		batches[i] = tagged(b, r.now)
	}
	var last store.Held
	var err error
	r.run(Appends, func() {
		for i, b := range batches {
			var held store.Held
			var isFresh bool
			held, isFresh, err = r.log.AppendUnlessHeld(b, since)
			if err != nil {
				return
			}
			if held.Pos > last.Pos {
				last = held
			}
			if isFresh {
				fresh[i] = held.Pos
			}
		}
	}, func() {
		same := incarnation == r.chain.last()
		r.end = max(r.end, last.Pos)
		for i, pos := range fresh {
			if pos != 0 && same {
				r.recent.add(pos, batches[i])
			}
		}
		then(last, same, err)
	})
}
