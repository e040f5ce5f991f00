package scatter

import (
	"math"
	"sync/atomic"
	"time"
)

// A node that is passed over gives no samples. So its slowness shrinks a little
// after slownessHeld, which lets a request test it, and is forgotten after twice that.
const slownessHeld = 4 * time.Second

// maxSlowness bounds a sample, so that a stall or two moves no work. It is 8 times the median.
const maxSlowness = 3

// slowness is a moving average of how a node's replies compare with their
// searches' medians, in doublings: 0 is no slower, and 2 is four times as slow.
type slowness struct {
	// average holds the bits of a float64.
	average atomic.Uint64
	sampled atomic.Int64
}

func (s *slowness) at(now Time) float64 {
	average := math.Float64frombits(s.average.Load())
	switch age := now - Time(s.sampled.Load()); {
	case age < slownessHeld:
		return average
	case age < 2*slownessHeld:
		return average * 3 / 4
	}
	return 0
}

// observe takes a sample. A lost update does no harm.
func (s *slowness) observe(sample float64, now Time) {
	average := s.at(now)
	s.average.Store(math.Float64bits(average + (sample-average)/8))
	s.sampled.Store(int64(now))
}

// learn draws the lessons of a round that is about to end. The winner is nil if no replica answered.
func (s *Scatter) learn(sh *shard, winner *attempt, now Time) {
	record := &s.records[sh.id]
	if winner != nil && winner.hedge {
		record.hedgeWon()
	}
	if sh.rounds > 1 {
		return // Only first rounds are alike enough to compare.
	}
	took := now - s.began
	if winner != nil {
		s.replied++
		if s.medianReply == 0 {
			record.answeredEarly()
		}
		if s.medianReply == 0 && 2*s.replied >= s.roundTimes.begun {
			s.medianReply = max(took, 1)
		}
	}
	if len(sh.attempts) > 0 {
		first := &sh.attempts[0]
		sample := s.slownessOf(now - first.start)
		// A loser would have taken longer still, so it can only raise its node's average.
		if first == winner || first.running && sample > first.node.slowness.at(now) {
			first.node.slowness.observe(sample, now)
		}
		switch {
		case first == winner:
			first.node.spell.observe(nodeRule, s.medianReply != 0 && now > s.lateFrom(first), now)
		case first.running && s.medianReply != 0:
			first.node.lateFrom.CompareAndSwap(0, int64(s.lateFrom(first)))
		}
	}
	if replicas := s.config.Replicas(sh.id); len(replicas) > 0 && len(sh.attempts) > 0 && sh.attempts[0].node != replicas[0] {
		replicas[0].passedOver(now)
	}
	record.spell.observe(shardRule, s.medianReply != 0 && took > max(s.medianReply+minSlow, 3*s.medianReply), now)
}

// slownessOf compares a time with the search's median reply, once that is known.
// Differences of about minDelay are noise.
func (s *Scatter) slownessOf(took time.Duration) float64 {
	if s.medianReply == 0 || took <= s.medianReply {
		return 0
	}
	return min(math.Log2(float64(took+minDelay)/float64(s.medianReply+minDelay)), maxSlowness)
}

// lateFrom returns when an attempt is further beyond the search's median than healthy machines are.
// Those differ in speed by up to two times, and zones are some milliseconds apart.
func (s *Scatter) lateFrom(a *attempt) Time {
	const distance = 10 * time.Millisecond
	return a.start + max(s.medianReply+distance, 3*s.medianReply)
}

// judgeLoser is for when the node speaks. If it has lost a race, that shows whether it was late or only unlucky.
func (n *Node) judgeLoser(now Time) {
	if from := n.lateFrom.Load(); from != 0 && n.lateFrom.CompareAndSwap(from, 0) {
		n.spell.observe(nodeRule, now > Time(from), now)
	}
}

// passedOver counts a round that went elsewhere as late, if the node is overdue. Otherwise one that
// runs only now and then would be judged by its better moments alone.
func (n *Node) passedOver(now Time) {
	if from := Time(n.lateFrom.Load()); from != 0 && now > from && n.up.Load() {
		n.spell.observe(nodeRule, true, now)
	}
}

// Slow reports whether the node has kept being late, for some time and until lately.
func (n *Node) Slow(now Time) bool { return n.spell.lasting(nodeRule, now) }

// Compared reports whether a search has lately compared the node with others.
func (n *Node) Compared(now Time) bool {
	sampled := Time(n.slowness.sampled.Load())
	return sampled != 0 && now-sampled <= forgetSlowAfter
}
