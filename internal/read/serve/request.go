package serve

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/cold"
)

// A long request tells the gateway that it is alive, soon at first: that is how
// a stalled request is told from a costly one.
const (
	firstProgress = 8 * time.Millisecond
	progressEvery = 25 * time.Millisecond
	// A gateway hedges soon after the first reports, so a stall costs about as long as those take to come.
	// With under fewShards it can afford one from nearly every request, and so it can for a costly search, which is dear to race.
	fewShards, earlyProgress = 10, time.Millisecond
)

type requestID struct {
	sessionID
	serial uint32
}

// request is one msg.Request, from its arrival to its final reply.
type request struct {
	server  *Server
	id      requestID
	message msg.Request
	arrival time.Time
	// over is set by whoever sends the final reply. The work stops at its next step or pause.
	over atomic.Bool

	// served is the session, for goroutines that do not run the request. It is nil again once the session is parked.
	served atomic.Pointer[session]
	caller atomic.Pointer[caller] // nil until the request has been queued
	// workedNanos is the session's, as of the request's last turn.
	workedNanos atomic.Int64

	// party is nil unless the request has leeway.
	party *party

	early earlyStart
	// provisional is set while the session's snapshot may lack saved lines, as far as the request's worker has seen.
	provisional bool

	session *session
	logs    replica.LogMapping
	job     Job
	// jobEnded is set once the job has run to its end.
	jobEnded atomic.Bool
	// reportAt is how long after its arrival the request next reports that it is still working.
	reportAt time.Duration
	// barrierTime and workTime are as in msg.NodeTimes.
	barrierTime, workTime time.Duration
	turn                  turn
	// yielded is when the request last yielded, or when its turn started if that is later.
	yielded time.Time
	// maySuspend is set while the current step holds the server's semaphore of that name.
	maySuspend bool
	// awaitsArchive is set while the request holds the server's semaphore of that name.
	awaitsArchive bool
	// awaitedSince is when awaitsArchive was last set.
	awaitedSince time.Time
	// heldPauses counts the times that the current step should have given way, and could not.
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
	if r.provisional && r.mustStartOver() {
		r.server.workers.add(r)
		return true
	}
	reply, err := r.work()
	now := r.endTurn()
	r.endSuspending()
	failure, unread := errors.AsType[*cold.Error](err)
	switch {
	case unread:
		if r.archiveFailed(failure) {
			return false
		}
	case err != nil && !errors.Is(err, errNoRoom):
		r.session.park = false
		r.refuse(failed, err.Error())
	case reply != nil:
		r.jobEnded.Store(true)
		if r.provisional && r.early.keep(reply, now) {
			r.releaseIfOver()
			return true
		}
		if r.provisional && r.mustStartOver() {
			r.server.workers.add(r)
			return true
		}
		r.answer(reply, now)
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

func (r *request) answer(reply msg.Reply, now time.Time) {
	if r.over.Load() { // A cancel may have swallowed the word to start over, so nothing of the session may be kept.
		return
	}
	answer, session := reply.Answering(), r.session
	if leftOut := session.snapshot.LeftOut(); leftOut != nil {
		answer.LeftOut = leftOut[0].Error()
	}
	answer.Unproven, answer.Loss, answer.Shards = session.unproven, session.loss, session.shards
	answer.Times = r.times(now)
	session.keepCells()
	if session.park { // before the reply, which the next round follows closely
		r.session = nil
		r.served.Store(nil)
		r.server.parking.put(r.id.sessionID, session)
	}
	r.finish(answered, reply)
}

// beginTurn reports whether the work is still wanted.
func (r *request) beginTurn() bool {
	r.turn = newTurn()
	r.yielded = r.turn.began
	return r.wanted(r.turn.began)
}

func (r *request) endTurn() (now time.Time) {
	now = r.session.charge(r.turn)
	r.workTime += now.Sub(r.turn.began)
	r.workedNanos.Store(int64(r.session.worked()))
	return now
}

// report tells the gateway that the request is alive, if that is due. One whose barrier is stuck must be hedged, so it says nothing.
func (r *request) report(now time.Time) {
	if r.provisional && !r.notePassed() {
		return
	}
	age := now.Sub(r.arrival)
	if age >= max(r.reportAt, r.firstReport()) {
		r.reportAt = age + progressEvery
		r.hold(&msg.Working{Archive: r.awaitsArchive, Stalled: r.isStalled(now)})
		if age > progressEvery {
			r.server.plans.keep(r.id.search, now)
		}
	}
}

func (r *request) firstReport() time.Duration {
	if r.session.shards < fewShards || msg.TierOf(r.message.Asking().Expected) > 0 {
		return earlyProgress
	}
	return firstProgress
}

// work turns a panic into an error. Every search goes to every shard, so one
// that met a bug would otherwise bring down the whole cluster at once.
func (r *request) work() (reply msg.Reply, err error) {
	if bug := contain.Catch(func() { reply, err = r.stepJob() }); bug != nil {
		bug.Log(r.server.config.Log)
		if count, ok := r.job.(interface{ shrink() }); ok {
			count.shrink()
		}
		r.job = nil            // Its buffers may be in any state.
		r.session.forgetScan() // It is not closed, since its buffers may be in any state.
		return nil, bug
	}
	return reply, err
}

func (r *request) stepJob() (_ msg.Reply, err error) {
	if r.job == nil {
		r.job, err = r.newJob()
		if err != nil {
			return nil, err
		}
	}
	return r.job.Step()
}

func (r *request) newJob() (Job, error) {
	r.session.park = false
	r.session.snapshot.LimitDownloads(downloadBudget(r.message.Asking().Budget))
	return r.jobFor(r.message)
}

func (r *request) jobFor(message msg.Request) (Job, error) {
	switch m := message.(type) {
	case *msg.Several:
		job := newSeveralJob(m, r.session.stopwatch(), r.jobFor)
		job.recent = r.session.snapshot.RecentBatches()
		return job, nil
	case *msg.Scan:
		plan, err := r.server.plans.get(m.Plan, r.session.snapshot.Datasets(), r.id.search)
		if err != nil {
			return nil, err
		}
		return newScanJob(m, plan, r.pause, r.session), nil
	case *msg.Count:
		return r.countJobFor(m)
	}
	if jobs := r.server.config.Jobs; jobs != nil {
		job := jobs(message, r.session.snapshot, r.logs, r.pause)
		if job != nil {
			return job, nil
		}
	}
	return nil, errors.New("the node does not know this kind of request")
}

func (r *request) release() {
	if r.job != nil {
		r.job.Close()
		r.job = nil // Nothing counts its memory any more, and a barrier or an offer may still refer to the request.
	}
	if r.session != nil {
		r.session.close()
	}
}

func (r *request) refuse(how outcome, reason string) {
	if !r.over.Load() {
		r.finish(how, &msg.ReadRefused{Reason: reason})
		r.flush()
	}
}

// stop ends the work for good, and reports whether it was still going.
func (r *request) stop() bool {
	wasOver := r.over.Swap(true)
	r.releaseIfOver()
	return !wasOver
}

func (r *request) finish(how outcome, reply msg.Reply) {
	first := r.stop()
	if !first {
		return
	}
	s := r.server
	s.mu.Lock()
	delete(s.pending, r.id)
	s.mu.Unlock()
	r.hold(reply)
	r.party.leave()
	s.metrics.observe(how, time.Since(r.arrival))
}

func (r *request) hold(reply msg.Reply) {
	answer := reply.Answering()
	answer.Attempt = r.message.Asking().Attempt
	answer.Load = r.server.workers.queue.load(r.message.Asking(), r.caller.Load(), time.Duration(r.workedNanos.Load()))
	answer.Load.Warming = r.server.config.Warming != nil && r.server.config.Warming()
	answer.Load.Spare = r.server.hasSpareTime()
	err := r.id.conn.Offer(r.id.search, reply)
	if _, progress := reply.(*msg.Working); errors.Is(err, wire.ErrNoRoom) && !progress {
		_ = r.id.conn.Hold(r.id.search, answer.Refusal(err.Error())) // the gateway sees a closed connection
	}
}

func (r *request) countJobFor(m *msg.Count) (Job, error) {
	plan, err := r.server.plans.get(m.Plan, r.session.snapshot.Datasets(), r.id.search)
	if err != nil {
		return nil, err
	}
	known := r.server.lists.get(r.session.snapshot.Store(), &m.Known)
	if known == nil && !m.Known.Empty() {
		r.session.park = true
		return ready{&msg.Counts{Outcome: msg.LacksLists}}, nil
	}
	if m.Strays.Any() {
		plan = plan.Rehoming(m.Strays.Rehome, xxh3.Hash(pb.Append(nil, &m.Strays)), &r.server.strayless)
	}
	plan = plan.Pausing(r.pause)
	switch m.Aggregate {
	case msg.CountLines:
		return newCountJob(m, plan, nil, known, r.session, &r.server.largeCounts), nil
	case msg.CountStates, msg.CountKeys:
		stats, err := agg.NewPlan(plan.Query())
		if err != nil {
			return nil, err
		}
		return newCountJob(m, plan, stats, known, r.session, &r.server.largeCounts), nil
	case msg.CountTemplates:
		return newTemplatesJob(m, plan, known, r.session, &r.server.largeCounts), nil
	case msg.CountSamples:
		return newSampleJob(m, plan, r.session), nil
	}
	return nil, errors.New("the node does not know this kind of count")
}
