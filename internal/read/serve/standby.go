package serve

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A standby is a copy of a request that another replica has been asked. This node works on it while it has nothing else
// to do, and sends nothing. If the other replica is late, the gateway asks this one, and that request claims the standby's answer.
//
// A standby passes its own barrier, after its search began, so its answer is as good as any. Without it, the claim is
// an ordinary request. So a standby can be dropped at any time, and nobody is told. See journal/standbys.md.
const (
	// standbyClass is behind every search that somebody waits for.
	standbyClass = 64
	// A standby begins after standbyDelay. Until then its search's other requests and their barriers have every processor.
	standbyDelay = 3 * time.Millisecond
	// A node has no spare time from a backlog of spareBacklog, and drops the standbys that it has from one of droppingBacklog.
	spareBacklog, droppingBacklog = 4 * time.Millisecond, 32 * time.Millisecond
	// An unclaimed standby is also dropped after standbyPatience, or standbyWork.
	standbyPatience, standbyWork = 500 * time.Millisecond, 200 * time.Millisecond
	// A node remembers its last maxStandbys, each with an answer of at most maxStandbyBytes.
	maxStandbys, maxStandbyBytes = 64, 256 << 10
)

// standbys lists the latest last.
type standbys struct {
	mu     sync.Mutex
	latest []*standby
}

type standby struct {
	ask msg.Ask
	// claim is the request that awaits the answer, if there is one yet. It is set under mu.
	claim atomic.Pointer[request]
	// begun is set as its barrier begins, and passedOver by a claim that does the work itself.
	begun, passedOver atomic.Bool

	mu    sync.Mutex
	ended bool
	// answer is nil if it has ended without one.
	answer *msg.Opaque
}

// hasSpareTime is as in msg.Load.
func (s *Server) hasSpareTime() bool {
	return s.config.Spare != nil && s.config.Spare() && s.workers.queue.all.backlog()[0] < spareBacklog
}

// standBy starts a standby, or drops it.
func (s *Server) standBy(r *request) {
	if !s.hasSpareTime() || r.message.Asking().Datasets == "" || s.config.Stall.strikes() {
		s.metrics.standbysDropped.Inc()
		return
	}
	r.standby = &standby{ask: *r.message.Asking()}
	all := &s.standbys
	all.mu.Lock()
	all.latest = append(slices.Delete(all.latest, 0, max(len(all.latest)+1-maxStandbys, 0)), r.standby)
	all.mu.Unlock()
	time.AfterFunc(standbyDelay, func() {
		r.standby.begun.Store(true)
		s.barriers([]*request{r})
	})
}

// take removes the standby for a request, or returns nil.
func (all *standbys) take(ask *msg.Ask) (found *standby) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.latest, func(b *standby) bool { return b.ask.Tie == ask.Tie && b.ask.Shard == ask.Shard }); i >= 0 {
		found = all.latest[i]
		all.latest = slices.Delete(all.latest, i, i+1)
	}
	return found
}

// claimStandby reports whether a standby has taken on the request.
func (r *request) claimStandby() bool {
	ask := r.message.Asking()
	if ask.Tie == 0 || ask.LastResort {
		return false
	}
	b := r.server.standbys.take(ask)
	if b == nil {
		return false
	}
	if b.ask.Deletions < ask.Deletions || !b.begun.Load() {
		b.passedOver.Store(true)
		return false
	}
	b.mu.Lock()
	b.claim.Store(r)
	ended, answer := b.ended, b.answer
	b.mu.Unlock()
	return !ended || r.answerWith(answer)
}

// answerWith gives a claim its standby's answer, if there is one.
func (r *request) answerWith(answer *msg.Opaque) bool {
	if answer == nil {
		return false
	}
	opened, _ := answer.Open()
	reply, ok := opened.(msg.Reply)
	if !ok {
		return false
	}
	a := reply.Answering()
	a.Times = msg.NodeTimes{Work: time.Since(r.arrival), CPU: a.Times.CPU}
	r.workedNanos.Store(int64(a.Load.Worked))
	r.server.metrics.standbysClaimed.Inc()
	r.finish(answered, reply)
	r.id.conn.FlushNow()
	return true
}

// unclaimed reports whether b is a standby that nobody waits for.
func (b *standby) unclaimed() bool { return b != nil && b.claim.Load() == nil }

// isSpentStandby reports whether the request is a standby that is not worth more work.
func (r *request) isSpentStandby(now time.Time) bool {
	if r.standby == nil {
		return false
	}
	if claim := r.standby.claim.Load(); claim != nil {
		return claim.over.Load()
	}
	s := r.served.Load()
	long := s != nil && (s.worked() > standbyWork || s.bulk.Load() || s.snapshot.UsesArchive())
	return long || r.standby.passedOver.Load() || now.Sub(r.arrival) > standbyPatience || r.server.workers.queue.all.backlog()[0] >= droppingBacklog
}

// reportToClaim passes on a standby's progress.
func (b *standby) reportToClaim(progress *msg.Working) {
	if claim := b.claim.Load(); claim != nil && !claim.over.Load() {
		claim.hold(progress)
		claim.id.conn.FlushNow()
	}
}

// endStandby takes the final reply of a standby. If that is no whole answer, a claim does the work itself.
func (r *request) endStandby(how outcome, reply msg.Reply) {
	var answer *msg.Opaque
	if a := reply.Answering(); how == answered && !a.Unproven && a.LeftOut == "" {
		a.Load.Worked = time.Duration(r.workedNanos.Load())
		if body := pb.Append(nil, reply); len(body) <= maxStandbyBytes {
			answer = &msg.Opaque{Of: reply.Kind(), Body: body}
		}
	}
	if answer == nil {
		r.server.metrics.standbysDropped.Inc()
	} else {
		r.server.metrics.standbysDone.Inc()
	}
	b := r.standby
	b.mu.Lock()
	b.ended, b.answer = true, answer
	claim := b.claim.Load()
	b.mu.Unlock()
	if claim != nil && !claim.answerWith(answer) {
		go r.server.begin([]*request{claim}) // This may be an event of the replica, which cannot start a barrier.
	}
}
