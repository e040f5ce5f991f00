package serve

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestQuickWorkGoesFirstButStarvesNothing(t *testing.T) {
	now := time.Now()
	broad, costly, quick := new(session), &session{expected: time.Millisecond}, &session{expected: time.Millisecond}
	broad.serve(&request{message: &msg.Scan{Ask: msg.Ask{Broad: true}}}, now)
	costly.workedNanos.Store(int64(10 * time.Millisecond))
	var q queue
	q.push(task{session: broad})
	q.push(task{session: costly})
	var turns []*session
	for t := (task{session: quick}); len(turns) < 100; {
		q.push(t)
		t, _ = q.pop(true, now)
		turns = append(turns, t.session)
	}
	share := func(of *session) int {
		return len(slices.DeleteFunc(slices.Clone(turns), func(s *session) bool { return s != of }))
	}
	if turns[0] != quick || share(quick) < 75 || share(costly) < 5 || share(broad) < 5 {
		t.Errorf("turns: %d quick, %d costly, %d broad", share(quick), share(costly), share(broad))
	}
}

func TestTheEarliestRequestOfAClassRunsToItsEnd(t *testing.T) {
	var q queue
	start := time.Now()
	early, late := &session{queued: start}, &session{queued: start.Add(time.Millisecond)}
	q.push(task{session: late})
	for range 3 {
		q.push(task{session: early})
		if next, _ := q.pop(true, start); next.session != early {
			t.Fatal("the later request got a turn")
		}
	}
}

func TestOnlyACheapSearchThatOverrunsGetsTurnsInAStandingQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		expected, worked time.Duration
		turns            int
	}{{ms, 5 * ms, 2}, {ms, 60 * ms, 2}, {ms, 70 * ms, 0}, {100 * ms, 5 * ms, 0}, {0, 5 * ms, 0}} {
		start := time.Now()
		early := &session{queued: start, expected: c.expected, lateAt: start.Add(time.Second)}
		early.addWork(c.worked)
		var q queue
		q.push(task{session: early})
		for range 30 {
			q.push(task{session: &session{queued: start.Add(ms), expected: ms, lateAt: early.lateAt}})
		}
		turns := 0
		for range fairEvery - 1 {
			next, _ := q.pop(true, start.Add(2*ms))
			if next.session == early {
				turns++
			}
			q.push(next)
		}
		if turns != c.turns {
			t.Errorf("%+v: it got %d turns", c, turns)
		}
	}
}

func TestTheBacklogLeavesOutLongSearchesAndALoneOne(t *testing.T) {
	const ms = time.Millisecond
	q, now := queue{permits: 2}, time.Now()
	for _, c := range []struct{ worked, want time.Duration }{{32 * ms, 0}, {time.Second, 0}, {30 * ms, 15 * ms}} {
		s := &session{expected: ms}
		s.workedNanos.Store(int64(c.worked))
		q.push(task{session: s})
		q.estimateBacklog(now)
		if got := q.all.backlog()[0]; got != c.want {
			t.Errorf("with a search that has worked for %v, the backlog is %v", c.worked, got)
		}
	}
}

func TestStreamsThatBeginTogetherAreNoBacklog(t *testing.T) {
	var q queue
	for range 20 {
		stream := new(session)
		stream.workedNanos.Store(int64(2 * firstDrop))
		q.push(task{session: stream})
	}
	job := &session{expected: time.Millisecond}
	job.workedNanos.Store(int64(10 * firstDrop))
	q.push(task{session: job})
	if next, _ := q.pop(true, time.Now()); next.session != job || q.all.backlog() != (msg.Backlog{}) {
		t.Errorf("a stream went first, or the backlog is %v", q.all.backlog())
	}
}

func TestOneOrTwoSearchesOfManyShardsAreNoCrowd(t *testing.T) {
	q, now := queue{permits: 2}, time.Now()
	for search := range uint64(3) {
		for range 32 {
			s := new(session)
			s.serve(&request{id: requestID{sessionID: sessionID{search: search + 1}}, message: &msg.Scan{Ask: msg.Ask{Budget: 2 * time.Second, Expected: 100 * time.Millisecond}}}, now)
			q.push(task{session: s})
		}
		q.estimateBacklog(now.Add(time.Second))
		if load := q.load(new(msg.Ask), nil, 0); load.Crowd != []time.Duration{0, 0, 1600 * time.Millisecond}[search] {
			t.Errorf("%d searches give %+v", search+1, load)
		}
	}
}
