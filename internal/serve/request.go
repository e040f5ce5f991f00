package serve

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/replica"
)

// A long request tells the gateway that it is alive, soon at first: that is how
// a stalled request is told from a costly one.
const (
	firstProgress = 8 * time.Millisecond
	progressEvery = 25 * time.Millisecond
)

// turnTime is how long a step may run before it gives way. Few ordinary steps
// get that far, so few hold a block and a matcher while they wait.
const turnTime = 4 * time.Millisecond

// Only maxGivingWay of a node's steps may give way, which bounds the memory that they hold.
// Any other keeps its worker, and is refused if it has not ended after maxHeldPauses more.
const maxGivingWay, maxHeldPauses = 64, 128

var (
	errUnwanted   = errors.New("the search was stopped")
	errManyCostly = errors.New("the node is running too many costly searches")
)

type requestID struct {
	sessionID
	ticket uint32
}

// request is one msg.Request, from its arrival to its final reply.
type request struct {
	server  *Server
	id      requestID
	message msg.Request
	arrival time.Time
	// over is set by whoever sends the final reply. The work stops at its next step or pause.
	over atomic.Bool

	session  *session
	place    replica.Place
	job      Job
	reportAt time.Duration // since arrival
	began    time.Time     // the current turn
	// resume is set while the request waits in the middle of a step.
	resume chan struct{}
	// The current step has a place among those that give way, or has paused so often without one.
	placed     bool
	heldPauses int
}

func (r *request) timeLeft(now time.Time) time.Duration {
	return r.message.Asking().Budget - now.Sub(r.arrival)
}

// wanted reports whether a reply is still of use, and refuses if time has run out.
func (r *request) wanted(now time.Time) bool {
	if r.timeLeft(now) <= 0 {
		r.refuse(expired, "the time ran out")
	}
	return !r.over.Load()
}

// step does a little of the work, and reports whether the request has ended or been put off.
// The caller flushes the connection.
func (r *request) step() (ended bool) {
	if !r.beginTurn() {
		r.release()
		return true
	}
	reply, err := r.work()
	now := r.endTurn()
	if r.heldPauses = 0; r.placed {
		r.placed = false
		r.server.givingWay.give()
	}
	switch {
	case err != nil && !errors.Is(err, errNoRoom):
		r.session.park = false
		r.refuse(failed, err.Error())
	case reply != nil:
		answer, session := reply.Answering(), r.session
		answer.Unproven, answer.Doubt, answer.DoubtUntil = session.unproven, session.doubt.Reason, session.doubt.Until
		if session.park { // before the reply, which the next round follows closely
			r.session = nil
			r.server.parking.put(r.id.sessionID, session)
		}
		r.finish(answered, reply)
	default:
		r.report(now)
		if err != nil {
			time.AfterFunc(waitForRoom, func() { r.server.workers.add(r) })
		}
		return err != nil
	}
	r.release()
	return true
}

// beginTurn reports whether the work is still wanted.
func (r *request) beginTurn() bool {
	r.began = time.Now()
	return r.wanted(r.began)
}

func (r *request) endTurn() (now time.Time) {
	now = time.Now()
	r.session.worked += now.Sub(r.began)
	return now
}

// report tells the gateway that the request is alive, if that is due.
func (r *request) report(now time.Time) {
	if age := now.Sub(r.arrival); age >= max(r.reportAt, firstProgress) {
		r.reportAt = age + progressEvery
		r.hold(new(msg.Working))
	}
}

// pause is the query.Pause of the request's matches. It does in the middle of a
// long step what is otherwise done between two.
func (r *request) pause() error {
	if r.over.Load() {
		return errUnwanted
	}
	if time.Since(r.began) < turnTime {
		return nil
	}
	if r.placed = r.placed || r.server.givingWay.take(maxGivingWay); !r.placed {
		if r.heldPauses++; r.heldPauses > maxHeldPauses {
			return errManyCostly
		}
		return nil
	}
	r.report(r.endTurn())
	r.id.conn.FlushNow()
	if open := r.server.workers.giveWay(r); !r.beginTurn() || !open {
		return errUnwanted
	}
	return nil
}

// work turns a panic into an error. Every search goes to every shard, so one
// that met a bug would otherwise bring down the whole cluster at once.
func (r *request) work() (reply msg.Reply, err error) {
	defer func() {
		if p := recover(); p != nil {
			r.server.config.Log.Error("a search hit a bug", "panic", p, "stack", string(debug.Stack()))
			if count, ok := r.job.(*countJob); ok {
				count.shrink()
			}
			r.job, r.session.scan = nil, nil // their buffers may be in any state
			reply, err = nil, fmt.Errorf("internal error: %v", p)
		}
	}()
	if r.job == nil {
		if r.job, err = r.newJob(); err != nil {
			return nil, err
		}
	}
	return r.job.Step()
}

func (r *request) newJob() (Job, error) {
	r.session.park = false
	switch m := r.message.(type) {
	case *msg.Scan:
		plan, err := r.server.plans.get(m.Query)
		if err != nil {
			return nil, err
		}
		return newScanJob(m, plan, r.pause, r.session, r.server.aheads), nil
	case *msg.Count:
		plan, err := r.server.plans.get(m.Query)
		if err != nil {
			return nil, err
		}
		return newCountJob(m, plan.Pausing(r.pause), r.session, &r.server.largeCounts), nil
	}
	if jobs := r.server.config.Jobs; jobs != nil {
		if job := jobs(r.message, r.session.snapshot, r.place, r.pause); job != nil {
			return job, nil
		}
	}
	return nil, errors.New("the node does not know this kind of request")
}

func (r *request) release() {
	if r.job != nil {
		r.job.Close()
	}
	if r.session != nil {
		r.session.close()
	}
}

func (r *request) refuse(how outcome, reason string) {
	if !r.over.Load() {
		r.finish(how, &msg.ReadRefused{Reason: reason})
		r.id.conn.FlushNow()
	}
}

func (r *request) finish(how outcome, reply msg.Reply) {
	if r.over.Swap(true) {
		return
	}
	s := r.server
	s.mu.Lock()
	delete(s.pending, r.id)
	s.mu.Unlock()
	r.hold(reply)
	s.metrics.observe(how, time.Since(r.arrival))
}

func (r *request) hold(reply msg.Reply) {
	reply.Answering().Attempt = r.message.Asking().Attempt
	_ = r.id.conn.Hold(r.id.search, reply) // the gateway sees a closed connection
}
