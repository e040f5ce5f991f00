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
	// for a whole busy spell, and those are the slowest jobs. See journal/searching/busy-groups.md.
	// A heavy caller's late round takes only one turn in four from light ones, and a light caller's long search takes one from heavy ones.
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

	place place
	// serial counts the tasks that came before it.
	serial uint64
}

// Tasks go by rank, with the lowest first. Work that is no longer wanted has only to free its memory, so it
// leads. Then come light callers' quick classes, heavy callers' quick classes, and the long classes in the same order. Within a class, offers go last.
const (
	unwantedRank   = -1
	heavyRank      = 2 * bulkClass
	longRank       = 2 * heavyRank
	heavyLongRanks = 64
)

// place is what choosing the next task needs to know of one. It lies in the queue itself, since a node with many processors
// has hundreds of tasks, and chooses thousands of times a second under one mutex. It may be a few turns out of date.
type place struct {
	// These count from the queue's origin. cheapLateAt is for the turn in which cheap searches are late from their start.
	queued, lateAt, cheapLateAt time.Duration
	rank                        int16
	tier                        uint8
	heavy, promised             bool
	// deserves is set for a light caller's search that somebody waits for.
	deserves bool
}

func (q *queue) placeOf(t *task) place {
	s := t.session
	class, tier := s.class(), s.tier()
	p := place{queued: s.queued.Sub(q.origin), lateAt: s.lateAt.Sub(q.origin), tier: uint8(tier), heavy: s.heavy(), promised: t.promised()}
	p.deserves = !p.heavy && t.help == nil && s.expected > 0
	p.cheapLateAt = p.lateAt
	if tier == 0 && class < bulkClass {
		p.cheapLateAt = p.queued
	}
	switch {
	case s.unwanted.Load():
		p.rank = unwantedRank
		return p
	case t.help != nil:
		p.rank = 1
	case s.opening:
		class = 0
	}
	p.rank += int16(2 * class)
	switch {
	case class >= bulkClass && p.heavy:
		p.rank += heavyRank + heavyLongRanks
	case class >= bulkClass || p.heavy:
		p.rank += heavyRank
	}
	return p
}

func (t *task) before(other *task) bool {
	switch p, o := &t.place, &other.place; {
	case p.rank != o.rank:
		return p.rank < o.rank
	case p.queued != o.queued:
		return p.queued < o.queued
	}
	return t.serial < other.serial
}

// queue decides which task gets the next permit. It does no waiting of its own, and reads no clock.
type queue struct {
	// tasks are in no order. Closing a gap would write to all of them, and every other processor would have to fetch them again.
	tasks   []task
	pushed  uint64
	turns   int
	permits int
	// origin is a time near those of the tasks. changes counts those that have come or gone since the last review.
	origin  time.Time
	changes int
	// bySearch is scratch space for estimateBacklog.
	bySearch map[sessionID]msg.Backlog
	pace     pace
	callers  callers
	// These may be read without the workers' mutex. All but lightWaits are as of the last review.
	all, light waiting
	crowdNanos atomic.Int64
	lightWaits atomic.Bool
}

// enrol charges a session's work to a caller from now on, and returns its account, which may be nil.
func (q *queue) enrol(s *session, callerID uint32, now time.Time) *caller {
	c := q.callers.get(callerID, now)
	s.caller.Store(c)
	return c
}

func (q *queue) push(t task) {
	if s, r := t.session, t.request; r != nil && s.opening && s.expected > 0 && s.patient && s.searchNanos.Load() == nil {
		s.searchNanos.Store(q.searchNanos(s.searchID()))
	}
	t.place, t.serial = q.placeOf(&t), q.pushed
	q.tasks = append(q.tasks, t)
	q.pushed++
	q.changes++
	if t.place.rank < heavyRank {
		q.lightWaits.Store(true)
	}
}

// review brings the backlog and every place up to date. That visits each task's session,
// so a long queue waits until one task in reviewAfter has changed, or the callers are to be judged.
func (q *queue) review(now time.Time) {
	const reviewAfter, shortQueue = 8, 32
	if q.callers.due(now) {
		q.judgeCallers(now)
	} else if len(q.tasks) > shortQueue && q.changes*reviewAfter < len(q.tasks) && !q.origin.IsZero() {
		return
	}
	q.origin, q.changes = now, 0
	q.estimateBacklog(now)
	for i := range q.tasks {
		q.tasks[i].place = q.placeOf(&q.tasks[i])
	}
}

func (q *queue) judgeCallers(now time.Time) {
	for i := range q.tasks {
		t := &q.tasks[i]
		if c := t.session.caller.Load(); c != nil && t.promised() {
			c.addWaiting(min(max(t.session.expected, t.session.worked()), msg.TierCosts[0]))
		}
	}
	q.callers.judge(now)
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
	q.review(now)
	fair := q.turns%fairEvery == fairEvery-1
	best, oldest, lightTasks := -1, -1, 0
	for i := range q.tasks {
		t := &q.tasks[i]
		if t.help != nil && !mayHelp {
			continue
		}
		if fair && t.help == nil && (oldest < 0 || t.serial < q.tasks[oldest].serial) {
			oldest = i
		}
		if t.place.rank < heavyRank {
			lightTasks++
		}
		if best < 0 || t.before(&q.tasks[best]) {
			best = i
		}
	}
	switch {
	case best < 0:
		return task{}, false
	case oldest >= 0:
		best = oldest
	case !fair && q.tasks[best].place.rank != unwantedRank:
		best = q.promote(now.Sub(q.origin), best)
	}
	t := q.tasks[best]
	if t.place.rank < heavyRank {
		lightTasks--
	}
	q.lightWaits.Store(lightTasks > 0)
	last := len(q.tasks) - 1
	q.tasks[best] = q.tasks[last]
	q.tasks[last] = task{}
	q.tasks = q.tasks[:last]
	q.turns++
	q.changes++
	t.session.opening = false
	return t, true
}

// promote returns the index of the task that takes this turn from the one at index first, or else first.
func (q *queue) promote(now time.Duration, first int) int {
	p := &q.tasks[first].place
	if q.turns%4 == 0 {
		if p.heavy {
			return q.firstLight(first)
		}
		return first
	}
	if p.rank < longRank && q.aheadOf(!p.heavy).backlog()[0] < standingFrom {
		return first
	}
	anyTier, cheapAreLate := q.turns%4 == 1, q.turns%4 == 2
	best, since := first, now
	for i := range q.tasks {
		other := &q.tasks[i].place
		lateAt := other.lateAt
		if cheapAreLate {
			lateAt = other.cheapLateAt
		}
		if lateAt < since && other.promised && (anyTier || other.tier <= p.tier && (p.heavy || !other.heavy)) {
			best, since = i, lateAt
		}
	}
	return best
}

// firstLight returns the index of the first of the light callers' searches, which are long ones, or else that given.
func (q *queue) firstLight(otherwise int) int {
	best := -1
	for i := range q.tasks {
		t := &q.tasks[i]
		if t.place.deserves && (best < 0 || t.before(&q.tasks[best])) {
			best = i
		}
	}
	if best < 0 {
		return otherwise
	}
	return best
}
