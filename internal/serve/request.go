package serve

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/replica"
	"github.com/shardlight/shardlight/internal/store"
)

// progressEvery is how often a long request tells the gateway that it is alive.
const progressEvery = 25 * time.Millisecond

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
	// over is set by whoever sends the final reply. The work stops at its next step.
	over atomic.Bool

	session  *session
	place    replica.Place
	job      Job
	reported time.Duration // since arrival
}

func (r *request) begin() {
	if !r.wanted(time.Now()) {
		return
	}
	if r.session = r.server.parking.take(r.id.sessionID); r.session != nil {
		r.server.workers.add(r)
		return
	}
	ask := r.message.Asking()
	budget := ask.Budget - time.Since(r.arrival)
	if ask.LastResort {
		budget = min(budget/4, lastResortBarrier)
	}
	r.server.config.Replicas.Read(ask.Shard, budget, r.passed)
}

// passed takes the snapshot in the same step as the barrier's verdict: a later
// one could follow the discarding of damaged data.
func (r *request) passed(st *store.Store, verdict replica.Verdict) {
	if st == nil || verdict.Refusal != 0 && !r.message.Asking().LastResort {
		r.refuse(refused, fmt.Sprint(verdict.Refusal))
		return
	}
	snapshot, err := st.Snapshot()
	if err != nil {
		r.refuse(failed, err.Error())
		return
	}
	r.session = &session{snapshot: snapshot, unproven: verdict.Refusal != 0}
	if _, tail := r.message.(*msg.Tail); tail {
		r.place = verdict.Place()
	}
	for _, doubt := range verdict.Doubts {
		if r.session.doubt.Reason == "" || doubt.Until > r.session.doubt.Until {
			r.session.doubt = doubt
		}
	}
	r.server.workers.add(r)
}

// wanted reports whether a reply is still of use, and refuses if time has run out.
func (r *request) wanted(now time.Time) bool {
	if now.Sub(r.arrival) >= r.message.Asking().Budget {
		r.refuse(expired, "the time ran out")
	}
	return !r.over.Load()
}

// step does a little of the work, and reports whether the request has ended.
func (r *request) step() (ended bool) {
	start := time.Now()
	if !r.wanted(start) {
		r.release()
		return true
	}
	reply, err := r.work()
	took := time.Since(start)
	r.session.worked += took
	switch {
	case err != nil:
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
		if age := start.Sub(r.arrival) + took; age-r.reported >= progressEvery {
			r.reported = age
			r.send(new(msg.Working))
		}
		return false
	}
	r.release()
	return true
}

// work turns a panic into an error. Every search goes to every shard, so one
// that met a bug would otherwise bring down the whole cluster at once.
func (r *request) work() (reply msg.Reply, err error) {
	defer func() {
		if p := recover(); p != nil {
			r.server.config.Log.Error("a search hit a bug", "panic", p, "stack", string(debug.Stack()))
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
		return newScanJob(m, plan, r.session), nil
	case *msg.Count:
		plan, err := r.server.plans.get(m.Query)
		if err != nil {
			return nil, err
		}
		return newCountJob(m, plan, r.session), nil
	}
	if jobs := r.server.config.Jobs; jobs != nil {
		if job := jobs(r.message, r.session.snapshot, r.place); job != nil {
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
	r.send(reply)
	s.metrics.observe(how, time.Since(r.arrival))
}

func (r *request) send(reply msg.Reply) {
	reply.Answering().Attempt = r.message.Asking().Attempt
	_ = r.id.conn.SendNow(r.id.search, reply) // the gateway sees a closed connection
}
