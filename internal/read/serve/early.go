package serve

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// earlyStart lets a request work while its barrier is under way, so that it takes the longer of the two and not their sum.
// Whichever of them ends last sends the reply. If the barrier finds that the snapshot may lack a saved line, or
// shows a deleted one, the work starts over on a new snapshot, where it finds most of its matches remembered.
// See journal/searching/early-start.md.
type earlyStart struct {
	// store is nil unless the request has started early. deletions is how many its snapshot hides. Only the barrier's events use these.
	store     *store.Store
	deletions int

	mu sync.Mutex
	// passed is set, with verdict, once the barrier has passed. fresh is then the session to start over with, if any.
	passed  bool
	verdict replica.Verdict
	fresh   *session
	// reply has been ready since readyAt. No worker has the request meanwhile: it belongs to whoever takes the reply.
	reply   msg.Reply
	readyAt time.Time
}

// startEarly gives the request a snapshot before its verdict, and reports whether it has.
func (r *request) startEarly(st *store.Store) bool {
	switch r.message.(type) {
	case *msg.Tail, *msg.Poll: // They need the verdict's LogMapping.
		return false
	}
	if r.mayGoAlone() {
		return false
	}
	s, err := r.newSession(st)
	if err != nil {
		return false
	}
	r.session, r.provisional = s, true
	r.early.store, r.early.deletions = st, s.snapshot.DeleteCount()
	return true
}

// hearVerdict ends the barrier of a request that started early. It reports whether the request must go back to the workers.
func (r *request) hearVerdict(st *store.Store, verdict replica.Verdict) (again bool) {
	e := &r.early
	var fresh *session
	if !verdict.HadAll || st != e.store || e.deletions < r.deletionsToHide(verdict) {
		fresh = r.open(st, verdict)
		if fresh == nil {
			return false
		}
	}
	e.mu.Lock()
	reply := e.reply
	e.passed, e.verdict, e.fresh, e.reply = true, verdict, fresh, nil
	e.mu.Unlock()
	if reply == nil {
		r.releaseIfOver()
		return false
	}
	now := time.Now()
	r.barrierTime = now.Sub(e.readyAt)
	if r.mustStartOver() {
		return true
	}
	send := func() {
		r.answer(reply, now)
		r.flush()
		r.release()
	}
	// This is an event of the replica, which a large reply would hold up. Such a one takes longer than a turn to make.
	if r.workTime < turnTime {
		send()
	} else {
		go send()
	}
	return false
}

// keep takes over a reply, unless the barrier has passed.
func (e *earlyStart) keep(reply msg.Reply, now time.Time) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.passed {
		e.reply, e.readyAt = reply, now
	}
	return !e.passed
}

// notePassed reports whether the barrier has passed, and if so gives the session its verdict.
func (r *request) notePassed() bool {
	e := &r.early
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.passed {
		r.session.adopt(e.verdict)
	}
	return e.passed
}

// mustStartOver acts on the verdict, if that has come. It reports whether it has dropped the work so far, for a new session.
func (r *request) mustStartOver() bool {
	if !r.notePassed() {
		return false
	}
	r.provisional = false
	_, fresh := r.early.take()
	if fresh == nil { // If releaseIfOver has taken one, no reply can be sent any more.
		return false
	}
	r.server.metrics.restarts.Inc()
	stale := r.session
	r.release()
	fresh.cpuNanos.Store(stale.cpuNanos.Load())
	r.session, r.job = fresh, nil
	return true
}

func (e *earlyStart) take() (reply msg.Reply, fresh *session) {
	e.mu.Lock()
	defer e.mu.Unlock()
	reply, fresh, e.reply, e.fresh = e.reply, e.fresh, nil, nil
	return reply, fresh
}

// releaseIfOver marks the session of a request that has ended as unwanted, and frees what no worker will.
func (r *request) releaseIfOver() {
	if !r.over.Load() {
		return
	}
	if s := r.served.Load(); s != nil {
		s.unwanted.Store(true) // Before fresh goes, or a stale session could be parked for another round.
	}
	reply, fresh := r.early.take()
	if reply != nil {
		r.release()
	}
	if fresh != nil {
		fresh.close()
	}
}
