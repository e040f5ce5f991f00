package serve

import (
	"runtime"
	"time"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A session is the segment.Scheduler of its snapshot. The three methods for the
// goroutine that steps the search go to the request of the current round.

func (s *session) Pause() error                     { return s.request.pause() }
func (s *session) WaitForDisk(read func()) error    { return s.request.waitForDisk(read) }
func (s *session) Await(done <-chan struct{}) error { return s.request.await(done) }

// Offer also marks a long search as bulk.
func (s *session) Offer(help func(segment.Worker), long bool) {
	if long {
		s.bulk.Store(true)
	}
	s.server.workers.offer(task{session: s, help: help})
}

// helper is a goroutine that searches one segment ahead of a long search. Its work counts as the search's.
type helper struct {
	session *session
	turn    turn
}

// runHelper runs an offer. After a panic the search does that segment itself, and is refused if it meets the same bug.
func (s *session) runHelper(help func(segment.Worker)) {
	bug := contain.Catch(func() {
		h := &helper{session: s, turn: newTurn()}
		help(h)
		s.charge(h.turn)
	})
	if bug != nil {
		bug.Log(s.server.config.Log)
	}
}

func (h *helper) Pause() error {
	if h.session.unwanted.Load() {
		return errUnwanted
	}
	if time.Since(h.turn.began) < yieldEvery {
		return nil
	}
	workers := &h.session.server.workers
	h.session.charge(h.turn)
	workers.yield()
	return h.beginTurn(workers.giveWay(h.session))
}

func (h *helper) WaitForDisk(read func()) error {
	h.session.charge(h.turn)
	return h.beginTurn(h.session.withoutPermit(afterOthers(read)))
}

func (h *helper) beginTurn(open bool) error {
	h.turn = newTurn()
	if !open || h.session.unwanted.Load() {
		return errUnwanted
	}
	return nil
}

// withoutPermit gives up the caller's permit while it waits. It reports false if the workers have been closed.
func (s *session) withoutPermit(wait func()) bool {
	s.server.workers.release()
	wait()
	return s.server.workers.acquire(s)
}

// afterOthers puts a blocking read off until the goroutines that are ready have
// run. The disk is already at work on it, and the runtime would take a while to
// notice that the thread is blocked, and to give its processor to another.
func afterOthers(read func()) func() {
	return func() {
		runtime.Gosched()
		read()
	}
}
