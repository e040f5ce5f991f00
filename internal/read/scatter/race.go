package scatter

import (
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// While nodes have time to spare, a search does not wait to learn which rounds are slow. Once most shards have answered, it
// races all the rest on a second replica, and soon afterwards on the third. That includes replicas that are at work: a machine
// that its host has robbed makes progress, and may still take many times as long as the others.
//
// None of that draws on the budget. How many are raced follows from the search's own replies, each of which says whether its
// node has time to spare. So it falls with the first search that meets busy nodes. journal/searching/races.md has the measurements.
//
//	replies from nodes with time    shards that are raced
//	100%                            the last 30%
//	 50%                            7%
//	  0                             3%, and only on replicas whose queue is short
const (
	mostRaced, leastRaced = 0.3, 0.03
	// A node with a backlog of racedBacklog, now or usually, is given no race.
	racedBacklog = 20 * time.Millisecond
	// Under raceFromShards, few searches meet a stall or a slow machine.
	raceFromShards = 24
	// A search that is expected to cost more than raceTier allows would keep the nodes from having spare time.
	raceTier = 1
	// A first round is raced again after this share of the time that most shards took. A race goes direct, so it needs less.
	raceAgainAfter = 0.4
)

// spareTime is what a search knows of the nodes' idle time.
type spareTime struct {
	// used is set by UseSpareTime, and half by RaceHalf.
	used, half bool
	// Of so many reports of Load, so many were from nodes with time to spare.
	reports, spare int
	// mostReplied is how long it took until the rest were raced, or 0 until then.
	mostReplied time.Duration
}

func (t *spareTime) observe(load *msg.Load) {
	t.reports++
	if load.Spare {
		t.spare++
	}
}

// raced returns how many of the last shards are raced.
func (t *spareTime) raced(shards int) int {
	switch {
	case t.used && t.half:
		return (shards + 1) / 2
	case !t.used || t.reports == 0:
		return 0
	}
	share := float64(t.spare) / float64(t.reports)
	return int(max(mostRaced*share*share, leastRaced) * float64(shards))
}

// mayRace reports whether a node's queue is short enough for a race. So a slow group stops being raced once that makes it slower.
// A robbed machine has no time to spare even in a calm fleet, and may still be the only way round a stall.
func (s *Scatter) mayRace(sh *shard, node *Node, now Time) bool {
	t, b := &s.spareTime, &node.backlog
	limit := min(t.mostReplied/2, racedBacklog)
	if 2*t.spare > t.reports && sh.stalled(now) {
		limit = now - sh.since
	}
	return node.answers(now) && !node.avoided(now) && (b.spare.Load() || max(b.at(now), b.pressure.usualBacklog(now)) < limit)
}

// stalled reports whether a round's only attempt has said nothing for far longer than its node's queue explains.
func (sh *shard) stalled(now Time) bool {
	const least, margin = 50 * time.Millisecond, 3
	a := &sh.attempts[0]
	return len(sh.attempts) == 1 && !sh.working && now-a.start > least+margin*a.node.backlog.pressure.usualBacklog(now)
}

// UseSpareTime lets the search race its last shards, if it is a quick one. Call it after Expect.
func (s *Scatter) UseSpareTime() {
	s.spareTime.used = len(s.shards) >= raceFromShards && s.expected > 0 && msg.TierOf(s.expected) <= raceTier
}

// RaceHalf is UseSpareTime for a simulation, whose few shards would have no races.
func (s *Scatter) RaceHalf() { s.spareTime.used, s.spareTime.half = true, true }

// LeaveSpareTime ends what UseSpareTime began.
func (s *Scatter) LeaveSpareTime() { s.spareTime.used = false }

// noteLag follows the answer to a round. A replica that was raced, and took far longer than the others, is likely to be slow again.
func (s *Scatter) noteLag(sh *shard, winner *attempt, now Time) {
	usual := s.spareTime.mostReplied
	sh.lagged = sh.rounds == 1 && !winner.hedge && usual != 0 && now-s.began > 2*usual
}

// race gives one of the last few rounds a further attempt if that is due, and returns when to consider it again.
func (s *Scatter) race(sh *shard, few int, now Time) (next Time) {
	never, t := s.config.Budget.Deadline(), &s.spareTime
	if few == 0 || s.roundTimes.begun-s.replied > few || sh.rounds > shortRounds || sh.noRace || sh.inFlight() == 0 {
		return never
	}
	if t.mostReplied == 0 {
		t.mostReplied = max(now-s.began, 1)
	}
	wait := t.mostReplied
	if sh.rounds == 1 {
		wait = time.Duration(raceAgainAfter * float64(wait))
	}
	wait = max(wait, minDelay)
	switch due := sh.launched + wait; {
	case len(sh.attempts) == 1 && (sh.rounds == 1 || sh.lagged):
	case now < due:
		return due
	case s.open > few:
		return never
	}
	node := s.choose(sh, false, now)
	if node == nil {
		sh.noRace = true
		return never
	}
	if !s.mayRace(sh, node, now) {
		return now + wait
	}
	sh.hedges = max(sh.hedges, 1)
	s.attempt(sh, node, now)
	return now + wait
}
