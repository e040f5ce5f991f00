package serve

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// sessionID names one search's dealings with one replica.
type sessionID struct {
	conn   *wire.Conn
	search uint64
	shard  line.ShardID
}

// session is what a search's rounds on one replica can share. The snapshot was
// taken after the search began, so it serves any later round as well.
type session struct {
	server   *Server
	request  *request // of the current round
	snapshot *store.Snapshot
	unproven bool
	loss     msg.Loss
	shards   int       // as in shardmap.Fence
	scan     *openScan // or nil
	// tallies are for later parts and rounds.
	tallies []keptTally
	// paged is the job whose cells are to be kept once its reply is sent, or nil.
	paged *cellsJob
	// park is set by a job that expects another round.
	park bool
	age  int // sweeps since it was parked
	// waited is about how long its rounds have waited for the archive, or for helpers.
	waited time.Duration

	// The workers' mutex guards these. queued is when the current round joined the queue. opening is set until its
	// first turn, unless it is broad. That turn is in class 0, since a costly search's later rounds mostly want only a few lines.
	queued  time.Time
	opening bool
	// expected is as in the round's msg.Ask. lateAt is when the round becomes late.
	expected time.Duration
	lateAt   time.Time
	// patient is set if the round has patientFrom of time.
	patient bool
	// judged is set once the queue's pace has counted the search.
	judged bool

	// Helpers and the queue read these too.
	workedNanos   atomic.Int64
	cpuNanos      atomic.Int64 // the processor time that no answer has reported yet
	bulk          atomic.Bool  // The search is known to be long.
	unwanted      atomic.Bool  // The search will get no more replies.
	caller        atomic.Pointer[caller]
	admittedHeavy atomic.Bool
	// searchNanos is the work of the search on all of this node's shards. It is nil unless the session is patient.
	searchNanos atomic.Pointer[atomic.Int64]
}

// serve makes r the session's current round.
func (s *session) serve(r *request, now time.Time) {
	s.request = r
	r.served.Store(s)
	ask := r.message.Asking()
	s.queued, s.opening = now, !ask.Broad && r.job == nil
	s.expected, s.lateAt = ask.Expected, now.Add(ask.Budget/lateAfter)
	s.patient = ask.Budget >= patientFrom
	s.admittedHeavy.Store(ask.Caller != 0 && !ask.Light)
	if ask.Broad {
		s.bulk.Store(true)
	}
}

// worked is how long the search has held permits, in all its rounds and helpers.
func (s *session) worked() time.Duration { return time.Duration(s.workedNanos.Load()) }

func (s *session) addWork(d time.Duration) {
	s.workedNanos.Add(int64(d))
	if c := s.caller.Load(); c != nil {
		c.newNanos.Add(int64(d))
	}
	if sum := s.searchNanos.Load(); sum != nil {
		sum.Add(int64(d))
	}
}

// heavy reports whether the search's caller is heavy, by what it has cost here, or by what its gateway has had to refuse.
func (s *session) heavy() bool { return s.admittedHeavy.Load() || s.caller.Load().isHeavy() }

// longOnNode reports whether a search that can wait has had more work, on all of this node's shards, than a cheap one may.
func (s *session) longOnNode() bool {
	sum := s.searchNanos.Load()
	return sum != nil && time.Duration(sum.Load()) > msg.TierCosts[0]
}

// stopwatch returns a function that gives the work from now on, as of the end of the last turn.
func (s *session) stopwatch() func() time.Duration {
	before := s.worked()
	return func() time.Duration { return s.worked() - before }
}

// charge counts a turn that ends now.
func (s *session) charge(t turn) time.Time {
	now, cpu := t.end()
	s.addWork(now.Sub(t.began))
	s.cpuNanos.Add(int64(cpu))
	s.server.metrics.worked.Add(now.Sub(t.began).Seconds())
	return now
}

func (s *session) closeScan() {
	if s.scan != nil {
		s.scan.Close()
		s.forgetScan()
	}
}

// forgetScan lets go of the scan, if there is one, without closing it. Its helpers stop when the session is closed.
func (s *session) forgetScan() {
	if s.scan != nil {
		s.scan.charge(&s.server.scanBytes, 0)
		s.scan = nil
	}
}

func (s *session) close() {
	s.unwanted.Store(true)
	s.paged = nil
	s.closeScan()
	s.releaseTallies()
	s.snapshot.Release()
}

const (
	// A parked session lasts between one and two sweeps.
	sweepEvery = time.Second
	// A snapshot only delays the freeing of what it holds, while an open scan
	// has matches and lines of its own.
	maxParkedScans = 64
)

// maxParked holds the sessions of all the searches that the node's processors can serve in two sweeps.
var maxParked = 2048 * max(runtime.GOMAXPROCS(0), 2)

// parking holds sessions between rounds. Its timer runs only while it has some.
type parking struct {
	mu       sync.Mutex
	sessions map[sessionID]*session
	scans    int
	timer    *time.Timer
	closed   bool
}

func (p *parking) take(id sessionID) *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.sessions[id]
	if s != nil {
		p.remove(id, s)
	}
	return s
}

func (p *parking) remove(id sessionID, s *session) {
	delete(p.sessions, id)
	if s.scan != nil {
		p.scans--
	}
}

// drop closes a session whose search has been cancelled, if it is here.
func (p *parking) drop(id sessionID) {
	s := p.take(id)
	if s != nil {
		s.close()
	}
}

// dropAll closes the sessions of a connection that has ended.
func (p *parking) dropAll(c *wire.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, s := range p.sessions {
		if id.conn == c {
			p.remove(id, s)
			s.close()
		}
	}
}

// put takes over a session. One that was cancelled just as it replied has lost its helpers, and is closed.
func (p *parking) put(id sessionID, s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || s.unwanted.Load() || len(p.sessions) == maxParked || p.sessions[id] != nil {
		s.close()
		return
	}
	if p.scans == maxParkedScans {
		s.closeScan()
	} else if s.scan != nil {
		p.scans++
	}
	if p.sessions == nil {
		p.sessions = map[sessionID]*session{}
	}
	p.sessions[id] = s
	s.age, s.request = 0, nil
	if p.timer == nil {
		p.timer = time.AfterFunc(sweepEvery, p.sweep)
	}
}

func (p *parking) sweep() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, s := range p.sessions {
		s.age++
		if s.age > 1 || p.closed {
			p.remove(id, s)
			s.close()
		}
	}
	if p.timer != nil && len(p.sessions) > 0 {
		p.timer.Reset(sweepEvery)
	} else if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
}

func (p *parking) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.sweep()
}
