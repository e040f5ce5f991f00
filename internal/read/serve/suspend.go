package serve

import (
	"cmp"
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/storage/cold"
)

// A step can be suspended in its middle: to give way, to wait for the disk, or to wait for a helper.

// turnTime is how long a step of a quick search may run before it gives way. Few
// get that far, so few hold their buffers while they wait. A long search gives way every yieldEvery,
// and so does that of a heavy caller while a light one waits.
const turnTime = 4 * time.Millisecond

// Only maxSuspended of a node's steps may give way or wait for the disk, which bounds the memory that they
// hold. Any other keeps its permit, and is refused if it has not ended after maxHeldPauses more pauses.
const maxSuspended, maxHeldPauses = 64, 128

var (
	errUnwanted   = errors.New("the search was stopped")
	errManyCostly = errors.New("the node is running too many costly searches")
)

// pause is the query.Pause of the request's matches. It does in the middle of a
// long step what is otherwise done between two.
func (r *request) pause() error {
	if r.over.Load() {
		return errUnwanted
	}
	now := time.Now()
	if now.Sub(r.yielded) >= yieldEvery {
		r.server.workers.yield()
		r.yielded = now
	}
	if now.Sub(r.turn.began) < r.turnTime() {
		return nil
	}
	r.beginSuspending()
	if !r.maySuspend {
		r.heldPauses++
		if r.heldPauses > maxHeldPauses {
			return errManyCostly
		}
		return nil
	}
	return r.suspend(func() bool { return r.server.workers.giveWay(r.session) })
}

func (r *request) turnTime() time.Duration {
	if r.session.class() >= bulkClass || r.session.heavy() && r.server.workers.queue.lightWaits.Load() {
		return yieldEvery
	}
	return turnTime
}

// waitForDisk calls read, without a permit if it may.
func (r *request) waitForDisk(read func()) error {
	r.beginSuspending()
	if !r.maySuspend {
		read()
		return nil
	}
	return r.suspend(func() bool { return r.withoutPermit(afterOthers(read)) })
}

// await waits for the archive, or for a helper, which may need this request's permit. The request
// holds few buffers meanwhile, so it does not count among those that are suspended.
func (r *request) await(done <-chan struct{}) error {
	if r.session.snapshot.UsesArchive() {
		if !r.server.awaitsArchive.tryAcquire(maxAwaitingArchive) {
			return &cold.Error{Err: errManyCold}
		}
		r.awaitsArchive, r.awaitedSince = true, time.Now()
		defer func() {
			r.awaitsArchive = false
			r.server.awaitsArchive.release()
		}()
	}
	var tooSlow error
	wait := func() {
		ticker := time.NewTicker(firstProgress)
		defer ticker.Stop()
		for tooSlow == nil && r.wanted(time.Now()) {
			select {
			case <-done:
				return
			case now := <-ticker.C:
				tooSlow = r.slowArchive(now)
				r.session.waited += firstProgress
				r.report(now)
				r.id.conn.FlushNow()
			}
		}
	}
	err := r.suspend(func() bool { return r.withoutPermit(wait) })
	return cmp.Or(err, tooSlow)
}

// suspend ends a turn, calls wait, and begins another. wait reports false if the workers have been closed.
func (r *request) suspend(wait func() bool) error {
	r.report(r.endTurn())
	r.flush()
	open := wait()
	wanted := r.beginTurn()
	if !open || !wanted {
		return errUnwanted
	}
	return nil
}

// beginSuspending sets maySuspend for the rest of the step, if the node has room.
func (r *request) beginSuspending() {
	if !r.maySuspend {
		r.maySuspend = r.server.maySuspend.tryAcquire(maxSuspended)
	}
}

func (r *request) endSuspending() {
	if r.maySuspend {
		r.server.maySuspend.release()
	}
	r.maySuspend, r.heldPauses = false, 0
}
