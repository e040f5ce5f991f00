package scatter

import (
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// While nodes have time to spare, a second replica of each shard works on the first round too, and holds its answer back.
// Any attempt on that node claims the answer, which then takes one round trip. The last few shards get such an attempt
// at once, at no cost to the budget. So a search ends about when it would if two replicas answered, with few more replies.
//
// Every reply says whether its node still has time to spare, so both standbys and their claims stop with the next search.
// journal/standbys.md has the measurements.
const (
	// Under standbyFromShards, few searches meet a stall or a slow machine, and standbys cost more time than they save.
	standbyFromShards = 24
	// Answers are claimed once only one shard in claimedShare has yet to reply.
	claimedShare = 20
)

// StandBy sends standbys for the first rounds that have just begun.
func (s *Scatter) StandBy(now Time) {
	if len(s.shards) < standbyFromShards || s.expected == 0 || msg.TierOf(s.expected) > 0 {
		return
	}
	for i := range s.shards {
		sh := &s.shards[i]
		if !sh.open || sh.rounds > 1 || sh.standby != nil || sh.inFlight() != 1 {
			continue
		}
		if node := s.choose(sh, false, now); node != nil && node.hasSpareTime(now) {
			sh.standby = node
			s.actions = append(s.actions, Action{Verb: StandBy, Shard: sh.id, Node: node, Tied: true})
		}
	}
}

func (n *Node) hasSpareTime(now Time) bool { return n.backlog.spare.Load() && n.answers(now) }

// claim asks a round's standby for its answer, if that is due.
func (s *Scatter) claim(sh *shard, now Time) {
	node, begun := sh.standby, s.roundTimes.begun
	if node == nil || sh.claimed || begun-s.replied > begun/claimedShare {
		return
	}
	sh.claimed = true
	if tried, _ := sh.history(node); tried == 0 && sh.inFlight() > 0 && node.hasSpareTime(now) {
		sh.hedges = max(sh.hedges, 1)
		s.attempt(sh, node, now)
	}
}
