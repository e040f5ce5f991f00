package scatter

import "github.com/shardlight/shardlight/internal/rpc/msg"

// While nodes have time to spare, a second replica of each shard works on the first round too, and holds its answer back.
// Any attempt on that node claims the answer, which then takes one round trip. The last few shards get such an attempt
// at once. So a search ends about when it would if two replicas answered, with few more replies.
//
// Spare time also pays for racing those few again, and their later rounds, even on replicas that are at work: a
// machine that its host has robbed makes progress, and may still take many times as long as the others.
//
// None of that draws on the budget. Every reply says whether its node still has time to spare, so it all stops with the next search.
// journal/standbys.md has the measurements.
const (
	// Under standbyFromShards, few searches meet a stall or a slow machine, and standbys cost more time than they save.
	standbyFromShards = 24
	// The last few are one shard in racedShare.
	racedShare = 20
	// A search that is expected to cost more than standbyTier allows would keep the nodes from having spare time.
	standbyTier = 1
)

// StandBy sends standbys for the first rounds that have just begun, and lets the search use the nodes' spare time.
func (s *Scatter) StandBy(now Time) {
	if len(s.shards) < standbyFromShards || s.expected == 0 || msg.TierOf(s.expected) > standbyTier {
		return
	}
	s.usesSpareTime = true
	for i := range s.shards {
		sh := &s.shards[i]
		if !sh.open || sh.rounds > 1 || sh.standby != nil || sh.inFlight() != 1 {
			continue
		}
		sh.standby = s.spareReplica(sh, now)
		if sh.standby != nil {
			s.actions = append(s.actions, Action{Verb: StandBy, Shard: sh.id, Node: sh.standby, Tied: true})
		}
	}
}

// LeaveSpareTime ends what StandBy began.
func (s *Scatter) LeaveSpareTime() { s.usesSpareTime = false }

// spareReplica returns one that has time to spare, and that the round has not tried, or nil. The order is fixed, so that one replica stays warm.
func (s *Scatter) spareReplica(sh *shard, now Time) *Node {
	for _, node := range s.config.Replicas(sh.id) {
		if tried, _ := sh.history(node); tried == 0 && node.backlog.spare.Load() && node.answers(now) && !node.avoided(now) {
			return node
		}
	}
	return nil
}

// noteLag follows the answer to a first round. A replica that was raced, and took far longer than the others, is likely to be slow again.
func (s *Scatter) noteLag(sh *shard, winner *attempt, now Time) {
	sh.lagged = sh.rounds == 1 && !winner.hedge && s.nearlyAllReplied != 0 && now-s.began > 2*s.nearlyAllReplied
}

// race gives one of the last few rounds a further attempt if that is due, and returns when to consider it again.
func (s *Scatter) race(sh *shard, now Time) (next Time) {
	never, few := s.config.Budget.Deadline(), s.roundTimes.begun/racedShare
	if !s.usesSpareTime || s.roundTimes.begun-s.replied > few || sh.rounds > shortRounds || sh.noRace || sh.inFlight() == 0 {
		return never
	}
	if s.nearlyAllReplied == 0 {
		s.nearlyAllReplied = max(now-s.began, 1)
	}
	switch due := sh.launched + s.nearlyAllReplied; {
	case len(sh.attempts) == 1 && (sh.rounds == 1 || sh.lagged):
	case now < due:
		return due
	case s.open > 2*few:
		return never
	}
	node := sh.standby
	if tried, _ := sh.history(node); node == nil || tried > 0 || !node.answers(now) {
		node = s.spareReplica(sh, now)
	}
	if node == nil || !node.backlog.spare.Load() {
		sh.noRace = true
		return never
	}
	sh.hedges = max(sh.hedges, 1)
	s.attempt(sh, node, now)
	return now + s.nearlyAllReplied
}
