package search

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// In an outage many people open one link, and many screens show one dashboard. Equal calls then share a flight: one of them,
// its leader, asks the shards, and the others are sent its answer.
//
// A call joins a flight only while the leader has asked no shard and read no clock. All that the answer rests on then
// comes after the call's arrival, as if it had asked for itself. Call.closeDoor ends that time. See journal/searching/equal-calls.md.
//
// So calls meet while a leader waits for admission. On busy nodes, a leader also waits a little for an equal call that is
// running. No other call waits for anything, and one whose flight gives no answer goes on by itself.
// A flight goes on while any of its calls wants the answer, even if the leader's client has hung up.
const (
	// maxFollowers bounds the answers that one admission can lead to.
	maxFollowers = 64
	// From a backlog of gatherFrom, a leader waits for one part in gatherShare of its time, and for maxGather at the most.
	gatherFrom, gatherShare, maxGather = 20 * time.Millisecond, 16, 250 * time.Millisecond
	// A leader waits for admission in its own caller's turn. Another caller waits with it for one part in strangerShare of its time.
	strangerShare = 8
)

// mayShare lists the calls whose answers depend on nothing but their question.
var mayShare = map[string]bool{"overview": true, "search": true, "count": true, "stats": true, "fields": true}

// question is the same for calls that may have the same answer.
type question struct {
	name, form string
	datasets   line.DatasetList
	// readable is all that the caller may read, which hints can speak of.
	readable string
	readsAll bool
	// layout has the shards, the settings and the deletes. A map is never changed.
	layout *shardmap.Map
}

// flights has those that have not ended. It is safe for concurrent use, and ready when zero.
type flights struct {
	mu sync.Mutex
	// latest has the last that was opened for each question.
	latest map[question]*flight
	// bytes is the memory of the answers that are being shared.
	bytes atomic.Int64
	// shared counts the followers that have been answered.
	shared atomic.Int64
}

type flight struct {
	question question
	caller   string
	// The flights' mutex guards these. No call can join once the flight is closed. followers counts those that still wait.
	closed, leaderGone bool
	followers          int
	// cancel, which is set if the flight closes with followers, ends its work.
	cancel context.CancelFunc
	// asking is set once the leader has begun to ask the shards.
	asking atomic.Bool
	// ended is closed once answer is set, or never will be. unshareable then says that another flight's would not be shared either.
	ended       chan struct{}
	answer      *sharedAnswer
	unshareable bool
}

// board adds a call to the question's flight, or else opens one, and returns the one before it, if that is running.
func (all *flights) board(q question, caller string) (f *flight, leads bool, running *flight) {
	all.mu.Lock()
	defer all.mu.Unlock()
	last := all.latest[q]
	if last != nil && !last.closed && last.followers < maxFollowers {
		last.followers++
		return last, false, nil
	}
	if all.latest == nil {
		all.latest = map[question]*flight{}
	}
	f = &flight{question: q, caller: caller, ended: make(chan struct{})}
	all.latest[q] = f
	return f, true, last
}

// close lets no more calls join, and returns how many have. If any have, it also returns
// the context for the flight's work, which is the leader's, but ends only when they have all gone too.
func (all *flights) close(leader context.Context, f *flight) (work context.Context, followers int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	f.closed = true
	if f.followers == 0 {
		return leader, 0
	}
	work, f.cancel = context.WithCancel(context.WithoutCancel(leader))
	context.AfterFunc(leader, func() { all.leave(f, true) })
	return work, f.followers
}

// leave takes a call off a flight.
func (all *flights) leave(f *flight, isLeader bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if isLeader {
		f.leaderGone = true
	} else {
		f.followers--
	}
	if f.leaderGone && f.followers == 0 {
		f.cancel()
	}
}

// end gives the followers an answer, or nil.
func (all *flights) end(f *flight, answer *sharedAnswer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.latest[f.question] == f {
		delete(all.latest, f.question)
	}
	f.closed, f.answer = true, answer
	close(f.ended)
}

// Shared returns how many calls have been sent the answer of an equal one.
func (s *Service) Shared() int64 { return s.flights.shared.Load() }

func (c *Call) question() question {
	access := c.service.config.Access(c.ctx)
	return question{
		name: c.name, form: c.Form.Encode(), datasets: c.Datasets, layout: c.layout,
		readable: strings.Join(slices.Sorted(slices.Values(access.Read)), ","), readsAll: access.All,
	}
}

// serveOrShare sends the answer of an equal call, or else leads a flight, and serves the call.
func (c *Call) serveOrShare(serve func(*Call) error) error {
	all, q, caller := &c.service.flights, c.question(), c.service.config.Caller(c.ctx)+"\x00"+c.service.config.Payer(c.ctx)
	for first := true; ; first = false {
		f, leads, running := all.board(q, caller)
		if leads {
			c.flight = f
			if first && running != nil {
				c.gatherBehind(running)
			}
			return serve(c)
		}
		began, patience := fanout.Now(), c.Budget.Timeout/strangerShare
		impatient := f.caller != caller && !c.awaitFlight(f, c.Budget.Arrival+patience) && !f.asking.Load()
		ended := !impatient && c.awaitFlight(f, (c.Budget.Stop()+c.Budget.Deadline())/2)
		all.leave(f, false)
		switch {
		case impatient || ended && f.unshareable:
			c.gathered = min(fanout.Now()-began, patience)
			return serve(c)
		case !ended:
			return ErrBusy
		case f.answer != nil:
			return c.sendShared(f.answer)
		}
	}
}

// awaitFlight reports whether a flight has ended by that time, and before the call has been cancelled.
func (c *Call) awaitFlight(f *flight, until scatter.Time) bool {
	timer := time.NewTimer(until - fanout.Now())
	defer timer.Stop()
	c.path.Spent(critpath.Request, fanout.Now())
	select {
	case <-f.ended:
	case <-timer.C:
	case <-c.ctx.Done():
	}
	c.path.Spent(critpath.Admission, fanout.Now())
	select {
	case <-f.ended:
		return c.ctx.Err() == nil
	default:
		return false
	}
}

// gatherBehind gives more equal calls the time to come, if the nodes are busy.
func (c *Call) gatherBehind(running *flight) {
	if now := fanout.Now(); c.service.cluster.LongestBacklog(now) >= gatherFrom {
		c.awaitFlight(running, now+min(c.Budget.Timeout/gatherShare, maxGather))
		c.gathered = fanout.Now() - now
	}
}

// closeDoor must come before the call reads a clock.
func (c *Call) closeDoor() {
	if c.flight == nil || c.doorClosed {
		return
	}
	own := c.ctx
	c.doorClosed = true
	c.ctx, c.followers = c.service.flights.close(own, c.flight)
	if c.followers > 0 {
		c.out.sink = &recordingSink{call: c, own: c.out.sink, ownCtx: own, answer: new(sharedAnswer)}
	}
}

// takeOff must come before the call asks a shard.
func (c *Call) takeOff() {
	if c.flight != nil {
		c.closeDoor()
		c.flight.asking.Store(true)
	}
}

// flyAlone has the followers each ask for themselves, since the answer will be too large to share.
func (c *Call) flyAlone() {
	if c.flight == nil {
		return
	}
	c.flight.unshareable, c.followers = true, 0
	c.endFlight(nil)
	if sink, recorded := c.out.sink.(*recordingSink); recorded && !sink.begun {
		c.out.sink = sink.own
	}
}

// endFlight gives the followers an answer, or lets them go on by themselves if that is nil. It may be called again.
func (c *Call) endFlight(answer *sharedAnswer) {
	if c.flight != nil {
		c.service.flights.end(c.flight, answer)
		c.flight = nil
	}
}
