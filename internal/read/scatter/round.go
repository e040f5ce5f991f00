package scatter

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/model/line"
)

// shard is one shard's part in a search.
type shard struct {
	id line.ShardID
	round
	attempts []attempt // of the open round
	rounds   int
	home     *Node // the last to answer

	excluded, unproven, hedged, slow, lagged bool
	// worked is the most work that a replica has reported.
	worked time.Duration

	trouble string
	ended   Time
	trace   []Trace
}

// round is the state that starts afresh with each question.
type round struct {
	open       bool
	working    bool // a replica has reported progress
	lastChance bool // the free attempts have been made
	lastResort bool
	noRace     bool // no replica is left to race
	insists    bool // no replica may turn it down
	hedges     int
	retries    int
	since      Time // the start, or the last progress
	launched   Time // the latest attempt
	lastTried  Time // the latest attempt before the last resort
	retryAt    Time // when to start over, if every replica has failed
}

type attempt struct {
	node    *Node
	serial  uint32
	running bool
	hedge   bool
	start   Time
	// crowdedBefore is the node's time with a long queue, as of the start.
	crowdedBefore time.Duration
}

// silence is how long the attempt's node has owed a reply and said nothing. The node's
// own figure is not enough, since it starts over whenever any path to the node closes.
func (a *attempt) silence(now Time) time.Duration {
	return max(a.node.Silence(now), now-max(a.start, Time(a.node.heardAt.Load())))
}

// Outcome is how an attempt ended.
type Outcome uint8

// The outcomes.
const (
	Answered Outcome = iota
	Cancelled
	Failed
)

// Trace records one attempt.
type Trace struct {
	Node       *Node
	Start, End Time
	Hedge      bool
	Outcome    Outcome
	Reason     string
}

const maxTrace = 32 // attempts a shard

var retry = backoff.Policy{Min: 5 * time.Millisecond, Max: 160 * time.Millisecond}

func (sh *shard) inFlight() (n int) {
	for i := range sh.attempts {
		if sh.attempts[i].running {
			n++
		}
	}
	return n
}

// history says how the round has fared on a node.
func (sh *shard) history(node *Node) (tried int, failed bool) {
	for i := range sh.attempts {
		if a := &sh.attempts[i]; a.node == node {
			tried++
			failed = failed || !a.running
		}
	}
	return tried, failed
}

func (s *Scatter) running(id line.ShardID, serial uint32) (*shard, *attempt) {
	if int(id) < len(s.shards) {
		sh := &s.shards[id]
		for i := range sh.attempts {
			if a := &sh.attempts[i]; a.serial == serial && a.running {
				return sh, a
			}
		}
	}
	return nil, nil
}

// choose returns the cheapest replica that is connected and has not failed the
// round, or nil. It may be one that is already being asked, if repeat is set.
func (s *Scatter) choose(sh *shard, repeat bool, now Time) (best *Node) {
	var least time.Duration
	replicas := s.config.Replicas(sh.id)
	first, second := s.ranks(sh, replicas, now)
	for rank, node := range replicas {
		tried, failed := sh.history(node)
		if failed || tried > 0 && !repeat || !node.up.Load() {
			continue
		}
		queue := node.queueCost(now)
		cost := node.faultCost(now) + queue + s.extraWait(node, now) + time.Duration(tried)*costTried
		switch {
		case node == sh.home:
			cost -= costReopen
		case rank == second: // The longer the queues, the more they differ by chance.
			cost += costCold + queue
		case rank != first:
			cost += costCold + costColder + queue
		}
		if best == nil || cost < least {
			best, least = node, cost
		}
	}
	return best
}

// launch makes an attempt, and charges it to the shard if it is a hedge.
func (s *Scatter) launch(sh *shard, node *Node, now Time) {
	if sh.inFlight() > 0 {
		s.records[sh.id].hedged(now)
	}
	s.attempt(sh, node, now)
}

func (s *Scatter) attempt(sh *shard, node *Node, now Time) {
	hedge, first := sh.inFlight() > 0, sh.launched == 0
	s.stats.Requests++
	if hedge {
		s.stats.Hedges++
		sh.hedged = true
	} else if !first {
		s.stats.Failovers++
	}
	s.serial++
	sh.launched = now
	if !sh.lastResort {
		sh.lastTried = now
	}
	sh.attempts = append(sh.attempts, attempt{node: node, serial: s.serial, running: true, hedge: hedge, start: now, crowdedBefore: node.backlog.crowding.total(now)})
	node.asked(now)
	node.backlog.add(s.expected, now)
	s.actions = append(s.actions, Action{
		Verb: Send, Shard: sh.id, Serial: s.serial, Node: node, LastResort: sh.lastResort, First: first, Refusable: s.refusable(sh, node, now),
	})
}

// failOver tries an untried replica, or else arranges to start over.
func (s *Scatter) failOver(sh *shard, now Time) {
	if node := s.choose(sh, false, now); node != nil {
		s.launch(sh, node, now)
	} else if sh.retryAt == 0 {
		sh.retryAt = now + retry.Doubled(sh.retries)
		sh.retries++
	}
}

// startOver forgets the round's failures, which may have passed.
func (s *Scatter) startOver(sh *shard) {
	sh.retryAt = 0
	sh.attempts = slices.DeleteFunc(sh.attempts, func(a attempt) bool { return !a.running })
}

func (s *Scatter) fail(sh *shard, a *attempt, reason string, now Time) {
	s.finish(sh, a, Failed, reason, now)
	sh.trouble = a.node.Name + ": " + reason
	s.failOver(sh, now)
}

func (s *Scatter) finish(sh *shard, a *attempt, outcome Outcome, reason string, now Time) {
	a.running = false
	if s.config.Trace && len(sh.trace) < maxTrace {
		sh.trace = append(sh.trace, Trace{a.node, a.start, now, a.hedge, outcome, reason})
	}
}

func (s *Scatter) endRound(sh *shard, now Time) {
	for i := range sh.attempts {
		if a := &sh.attempts[i]; a.running {
			s.finish(sh, a, Cancelled, "", now)
			s.actions = append(s.actions, Action{Verb: Cancel, Shard: sh.id, Serial: a.serial, Node: a.node})
		}
	}
	sh.open, sh.attempts, sh.ended = false, sh.attempts[:0], now
	s.open--
}
