package scatter

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Among hundreds of shards, some always have a passing queue, from a pause or a collection. Holding searches back does nothing for such
// a queue, and leaves the other machines idle. So the backlog that a cheap search is admitted by is the longest of three:
//
//   - the mean shard's, which shows a rush at once;
//   - the longest that has lasted, which is that of a group that cannot keep up;
//   - the longest of all, less passingRoom, so that searches wait at the gateway just before a node would turn them down.
//
// journal/searching/passing-queues.md has the measurements.
const passingRoom = 180 * time.Millisecond

// Scatter.choose leaves a replica once its backlog is mostSpread more than twice another's.
const mostSpread = 3 * costCold

// SlowestBacklog returns the backlog that limits the shards, given their replicas. A shard's is midway between
// those of its least and most busy replicas that answer, since searches stay on a busy one until it is far behind.
// One that is further behind gets none. So one slow node limits nothing, and a lost zone counts at once.
//
// A shard that nobody answers for does not limit the others. Nor do a few whose replicas are all
// many times too slow: answers that lack those shards are of more use than refusals of nearly all.
// Their nodes are marked as excused.
func SlowestBacklog(shards [][]*Node, now Time) msg.Backlog {
	return slowestBacklog(shards, (*backlog).left, now).limiting()
}

// SlowestLightBacklog is SlowestBacklog, for the search of a light caller.
func SlowestLightBacklog(shards [][]*Node, now Time) msg.Backlog {
	return slowestBacklog(shards, (*backlog).lightLeft, now).limiting()
}

// LongestBacklog is SlowestBacklog's first tier, with passing queues counted in full. A cheap search is likely to wait that long.
func LongestBacklog(shards [][]*Node, now Time) time.Duration {
	return slowestBacklog(shards, (*backlog).left, now).longest[0]
}

// backlogPart is left or lightLeft.
type backlogPart func(*backlog, msg.Tier, Time) time.Duration

func slowestBacklog(shards [][]*Node, part backlogPart, now Time) shardBacklogs {
	var ofAll, ofSound shardBacklogs
	var faulty [][]*Node
	for _, replicas := range shards {
		midway, slow, answered := shardBacklog(replicas, part, now)
		if !answered {
			continue
		}
		var lasting time.Duration
		if midway[0] > ofSound.lasting { // Otherwise it changes nothing.
			lasting = min(midway[0], usualShardBacklog(replicas, now))
		}
		ofAll.add(midway, lasting)
		if slow {
			faulty = append(faulty, replicas)
		} else {
			ofSound.add(midway, lasting)
		}
	}
	if len(faulty) > maxFaulty(len(shards)) {
		return ofAll
	}
	for _, n := range slices.Concat(faulty...) {
		n.backlog.excusedUntil.Store(int64(now + time.Second))
	}
	return ofSound
}

// maxFaulty is how many shards may be left to their slow replicas: a group of three among 60, or more among more.
func maxFaulty(shards int) int { return shards / 20 }

// shardBacklogs sums up those of some shards. All but longest are of the first tier.
type shardBacklogs struct {
	longest      msg.Backlog
	lasting, sum time.Duration
	shards       int
}

func (b *shardBacklogs) add(backlog msg.Backlog, lasting time.Duration) {
	for tier, d := range backlog {
		b.longest[tier] = max(b.longest[tier], d)
	}
	b.lasting, b.sum, b.shards = max(b.lasting, lasting), b.sum+backlog[0], b.shards+1
}

func (b shardBacklogs) limiting() msg.Backlog {
	limiting := b.longest
	limiting[0] = max(b.sum/time.Duration(max(b.shards, 1)), b.lasting, b.longest[0]-passingRoom)
	return limiting
}

// shardBacklog also reports whether all the replicas that answer are slow, and whether there are any.
func shardBacklog(replicas []*Node, part backlogPart, now Time) (midway msg.Backlog, slow, answered bool) {
	var spans [msg.Tiers]span
	for _, n := range replicas {
		if !n.answers(now) {
			continue
		}
		for tier := range msg.Tiers {
			spans[tier].add(part(&n.backlog, tier, now))
		}
		answered, slow = true, (slow || !answered) && n.backlog.slow(now)
	}
	for tier := range msg.Tiers {
		midway[tier] = spans[tier].midway()
	}
	return midway, slow, answered
}

// usualShardBacklog is the first tier of shardBacklog, over about the last second.
func usualShardBacklog(replicas []*Node, now Time) time.Duration {
	var usual span
	for _, n := range replicas {
		if n.answers(now) {
			usual.add(n.backlog.pressure.averageBacklog())
		}
	}
	return usual.midway()
}

// span is the range of a shard's replicas' backlogs.
type span struct {
	least, most time.Duration
	found       bool
}

func (s *span) add(d time.Duration) {
	if !s.found || d < s.least {
		s.least = d
	}
	s.most, s.found = max(s.most, d), true
}

func (s *span) midway() time.Duration { return s.least + min(s.most-s.least, s.least+mostSpread)/2 }
