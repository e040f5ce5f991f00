package scatter

import "time"

// A shard whose replicas are all slow sets no limit on admission, and so makes every answer late or partial.
// That is better than refusing nearly all searches, but worse than refusing most. A node calls itself slow by what searches
// were expected to cost, which is a rough guide: a robbed machine with cold caches does so too. So its
// answers are compared with those of the same search's other shards, and it is cleared if they take under slowTimes the work.
const (
	slowTimes = 8
	// Each such answer is a vote to clear the node, or two under clearlyTimes, and each other answer takes two away.
	// A node that is far too slow is sometimes just under slowTimes by chance, and to clear it gets searches refused.
	clearlyTimes, clearingVotes, mostVotes = 6, 4, 12
	// A node counts as slow for slowPaceFor after it has said so. Once overloaded it ends only cheap searches, and so seems quicker.
	slowPaceFor = 30 * time.Second
)

func (b *backlog) saysSlow(now Time) bool { return now < Time(b.slowUntil.Load()) }

func (b *backlog) slow(now Time) bool { return b.saysSlow(now) && b.votes.Load() < clearingVotes }

// finishedWork is the work of the shards that have answered a search's first round.
type finishedWork struct {
	sum    time.Duration
	shards int
}

// judgePace takes a shard's answer.
func (s *Scatter) judgePace(sh *shard, node *Node, now Time) {
	if sh.rounds > 1 {
		return
	}
	others, b := s.finished, &node.backlog
	s.finished = finishedWork{others.sum + sh.worked, others.shards + 1}
	if !b.saysSlow(now) {
		return
	}
	vote := int32(2)
	switch scaled := sh.worked * time.Duration(others.shards); {
	case others.shards == 0:
	case scaled >= slowTimes*others.sum:
		vote = -2
	case scaled >= clearlyTimes*others.sum:
		vote = 1
	}
	b.votes.Store(min(max(b.votes.Load()+vote, 0), mostVotes)) // A lost update does no harm.
}
