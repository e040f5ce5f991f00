package serve

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A search's class is its priority, and the lowest goes first. A search starts in
// class 0. It drops to class 1 after firstDrop of work, and one further each time
// that its work has grown by dropFactor. So it cannot hold up cheaper searches.
//
// Within a class the earliest request runs until it ends or drops. A search waits for its slowest
// node, so nodes that took turns would make all of them late. This way they agree on the order.
const (
	firstDrop  = 4 * time.Millisecond
	dropFactor = 4
	// A search that is known to be long starts in bulkClass, as if it had worked for 64 ms.
	// One that may be a stream, and so has no expected cost, goes there at its first drop.
	bulkClass = 3
	// A search with patientFrom of time is long once its work on all of a node's shards makes it so, however little each has had.
	patientFrom = 10 * time.Second
	// One turn in fairEvery goes to the task that has waited longest, so that none starves.
	fairEvery = 8
	// A round is late once it has been here for one part in lateAfter of its budget. Cheaper searches might leave it no time,
	// so the round that was late first takes three turns in four from those of its own tier, and one in four from those
	// of a cheaper tier. It takes none from quick searches until they have a backlog of standingFrom.
	// In one of those turns, a cheap search is late from its start. Otherwise one that has dropped a class would wait
	// for a whole busy spell, and those are the slowest jobs. See journal/busy-groups.md.
	lateAfter    = 6
	standingFrom = 20 * time.Millisecond
)

func (s *session) class() int {
	class := 0
	for limit := firstDrop; s.worked() > limit; limit *= dropFactor {
		class++
	}
	if s.bulk.Load() || s.expected == 0 && class > 0 {
		return max(class, bulkClass)
	}
	return class
}

// task is work that waits for a permit. It is one of three things.
type task struct {
	session *session
	// request is ready for its next step.
	request *request
	// resume belongs to a goroutine that is suspended in the middle of a step. Closing it hands over a permit.
	resume chan struct{}
	// help is a long search's offer of work for a helper.
	help func(segment.Worker)
}

// rank orders the tasks, with the lowest first. Work that is no longer wanted has
// only to free its memory, so it goes first. Within a class, offers go last.
func (t *task) rank() int {
	switch {
	case t.session.unwanted.Load():
		return -1
	case t.help != nil:
		return 2*t.session.class() + 1
	case t.session.opening:
		return 0
	}
	return 2 * t.session.class()
}

// queue decides which task gets the next permit. It does no waiting of its own, and reads no clock.
type queue struct {
	tasks   []task // in the order that they came
	turns   int
	permits int
	// bySearch is scratch space for estimateBacklog.
	bySearch map[sessionID]msg.Backlog
	pace     pace
	// These are as of the last pop, and may be read without the workers' mutex.
	aheadNanos  [msg.Tiers]atomic.Int64
	waitedNanos atomic.Int64
	crowdNanos  atomic.Int64
}

func (q *queue) push(t task) {
	if s, r := t.session, t.request; r != nil && s.opening && s.expected > 0 && s.patient && s.searchNanos.Load() == nil {
		s.searchNanos.Store(q.searchNanos(s.searchID()))
	}
	q.tasks = append(q.tasks, t)
}

// searchNanos returns the counter that a search's waiting sessions share, or a new one.
func (q *queue) searchNanos(search sessionID) *atomic.Int64 {
	for _, t := range slices.Backward(q.tasks) {
		if sum := t.session.searchNanos.Load(); sum != nil && t.help == nil && t.session.searchID() == search {
			return sum
		}
	}
	return new(atomic.Int64)
}

// pop removes the task whose turn it is, if there is one. It passes over offers unless mayHelp is set.
func (q *queue) pop(mayHelp bool, now time.Time) (task, bool) {
	backlog := q.estimateBacklog(now)
	fair := q.turns%fairEvery == fairEvery-1
	best, bestRank := -1, 0
	for i := range q.tasks {
		t := &q.tasks[i]
		if t.help != nil && !mayHelp {
			continue
		}
		if fair && t.help == nil {
			best = i
			break
		}
		rank := t.rank()
		if best < 0 || rank < bestRank || rank == bestRank && t.session.queued.Before(q.tasks[best].session.queued) {
			best, bestRank = i, rank
		}
	}
	if best < 0 {
		return task{}, false
	}
	if !fair && bestRank >= 0 && (backlog[0] >= standingFrom || bestRank >= 2*bulkClass) {
		best = q.promoteLate(now, best)
	}
	t := q.tasks[best]
	q.tasks = slices.Delete(q.tasks, best, best+1)
	q.turns++
	t.session.opening = false
	return t, true
}

// promoteLate returns the index of the late task that takes this turn from the one at index first, or else first.
func (q *queue) promoteLate(now time.Time, first int) int {
	costliest, cheapAreLate := q.tasks[first].session.tier(), false
	switch q.turns % 4 {
	case 0:
		return first
	case 1:
		costliest = msg.Tiers
	case 2:
		cheapAreLate = true
	}
	best, since := first, now
	for i := range q.tasks {
		s := q.tasks[i].session
		lateAt := s.lateAt
		if cheapAreLate && s.tier() == 0 && s.class() < bulkClass {
			lateAt = s.queued
		}
		if lateAt.Before(since) && q.tasks[i].promised() && s.tier() <= costliest {
			best, since = i, lateAt
		}
	}
	return best
}
