// Package critpath finds what a search waited for. It divides the search's time into
// parts that add up to the whole, along the chain of steps that decided when it ended.
//
// A Recorder holds the path up to the present. The gateway's own work extends it. A round
// remembers the path as it was at the round's start. When the search has been waiting and an answer
// comes, the path becomes that one, followed by the round. For example, with times in milliseconds:
//
//	time  event                              path
//	1     A and B are asked                  admission 1
//	4     A answers                          admission 1, A's round 3
//	5     its lines have been merged         admission 1, A's round 3, merging 1
//	9     B answers                          admission 1, B's round 8
//	10    merged, and B is asked again       admission 1, B's round 8, merging 1
//	12    B answers                          admission 1, B's round 8, merging 1, later rounds 2
//
// A's round and its merging drop out, as B hid them. An answer that comes while
// the gateway is busy changes nothing: the search did not wait for it.
//
// Every figure is a duration on one member's monotonic clock. No two clocks are compared.
package critpath

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
)

// Time is a reading of the gateway's monotonic clock.
type Time = time.Duration

// maxRounds bounds the rounds that a path lists. A stream has thousands, which all count in LaterRounds.
const maxRounds = 16

// path accounts for all of a search's time up to until.
type path struct {
	until Time
	parts Parts
	// last is the latest of so many listed rounds. Paths share the earlier ones.
	last   *Round
	rounds int
}

// Origin is the start of some rounds.
type Origin struct {
	path path
	sent Time
}

// Recorder follows one search's critical path. It is for one goroutine. The
// methods that record do nothing on a nil Recorder.
type Recorder struct {
	path path
	// idle is how long the search has waited since it last took an answer, and woke when it last stopped waiting.
	idle    time.Duration
	woke    Time
	nodeCPU time.Duration
	spread  spread
	// askedAgain is as in api.Path.
	askedAgain map[string]int
}

// New starts a path at a request's arrival.
func New(arrival Time) *Recorder { return &Recorder{path: path{until: arrival}} }

// Spent gives a part the time since the last event.
func (r *Recorder) Spent(part Part, now Time) {
	if r != nil && now > r.path.until {
		r.path.parts[part] += now - r.path.until
		r.path.until = now
	}
}

// Begin notes that rounds start now. Sent must follow.
func (r *Recorder) Begin(now Time) *Origin {
	if r == nil {
		return nil
	}
	r.Spent(Merging, now)
	return &Origin{path: r.path}
}

// Sent notes that the requests of those rounds have been handed to their connections.
func (r *Recorder) Sent(o *Origin, now Time) {
	if r != nil {
		r.Spent(Sending, now)
		o.sent = now
	}
}

// AskedAgain notes that so many shards have begun a round for a reason.
func (r *Recorder) AskedAgain(reason Reason, shards int) {
	if r == nil || reason == "" {
		return
	}
	if r.askedAgain == nil {
		r.askedAgain = map[string]int{}
	}
	r.askedAgain[string(reason)] += shards
}

// Waited notes that the search had nothing to do between two times. The part keeps that time unless an answer explains it.
func (r *Recorder) Waited(part Part, from, to Time) {
	if r != nil {
		r.Spent(Merging, from)
		r.Spent(part, to)
		r.idle, r.woke = r.idle+to-from, to
	}
}

// Took notes that the search takes some answers now: the one that came last, and the processor time of them all.
func (r *Recorder) Took(last *Answer, nodeCPU time.Duration, now Time) {
	if r == nil {
		return
	}
	r.nodeCPU += nodeCPU
	// An answer may come just after a timer has ended the wait for it. So what decides is which was longer, the wait or the work since.
	waited := r.idle > now-r.woke
	r.idle = 0
	if !waited {
		return
	}
	now = max(now, last.Arrived)
	round := &Round{Shard: last.Shard, Node: last.Node, Relay: last.Relay, Parts: last.divide(now), CPU: last.NodeTimes.CPU}
	r.path = last.Origin.path
	r.path.add(round, last.Reason)
	r.path.until = now
}

func (p *path) add(round *Round, reason Reason) {
	if p.rounds == 0 {
		for part, d := range round.Parts {
			p.parts[part] += d
		}
	} else {
		round.Reason = cmp.Or(reason, NextStep)
		p.parts[LaterRounds] += round.Parts.Total()
	}
	if p.rounds < maxRounds {
		round.previous, p.last = p.last, round
		p.rounds++
	}
}

// Fork returns a Recorder for a question that is asked on this search's behalf, perhaps by another goroutine.
func (r *Recorder) Fork() *Recorder {
	if r == nil {
		return nil
	}
	return &Recorder{path: r.path}
}

// Join takes back a Fork that has ended. The path goes through whichever of the two ended later.
func (r *Recorder) Join(fork *Recorder) {
	if r == nil {
		return
	}
	r.nodeCPU += fork.nodeCPU
	for reason, shards := range fork.askedAgain {
		r.AskedAgain(Reason(reason), shards)
	}
	if fork.path.until > r.path.until {
		r.path = fork.path
	}
}

// Parts divides the time from the arrival to the last event.
func (r *Recorder) Parts() *Parts { return &r.path.parts }

// Rounds returns the rounds that the path lists, in order.
func (r *Recorder) Rounds() []*Round {
	rounds := make([]*Round, 0, r.path.rounds)
	for round := r.path.last; round != nil; round = round.previous {
		rounds = append(rounds, round)
	}
	slices.Reverse(rounds)
	return rounds
}

// Report describes the path up to the last event.
func (r *Recorder) Report() *api.Path {
	report := &api.Path{Parts: r.path.parts.list(), Rounds: make([]api.PathRound, 0, r.path.rounds), NodeCPUMS: Milliseconds(r.nodeCPU)}
	for _, round := range r.Rounds() {
		report.Rounds = append(report.Rounds, round.report())
	}
	report.AskedAgain = maps.Clone(r.askedAgain)
	report.Spread = r.spread.report(r.path.until - r.path.parts.Total())
	return report
}
