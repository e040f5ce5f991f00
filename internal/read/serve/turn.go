package serve

import (
	"time"

	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// turn is one spell of work by a goroutine that holds a permit.
type turn struct {
	began     time.Time
	threadCPU time.Duration
}

func newTurn() turn {
	t := turn{began: time.Now()}
	t.threadCPU, _ = machine.ThreadCPU()
	return t
}

// end returns the time, and the processor time of the turn. Go seldom moves a goroutine to another
// thread within a turn. If it has, the two readings are unrelated, and the turn's length stands in.
func (t turn) end() (now time.Time, cpu time.Duration) {
	threadCPU, known := machine.ThreadCPU()
	now = time.Now()
	cpu, length := threadCPU-t.threadCPU, now.Sub(t.began)
	if !known || cpu < 0 || cpu > length {
		return now, length
	}
	return now, cpu
}

// times closes the account of a request that is answered now. What was neither barrier nor work was a wait for a worker.
func (r *request) times(now time.Time) msg.NodeTimes {
	times := msg.NodeTimes{
		Barrier: r.barrierTime, Work: r.workTime, Queue: now.Sub(r.arrival) - r.barrierTime - r.workTime,
		CPU: time.Duration(r.session.cpuNanos.Swap(0)),
	}
	r.server.metrics.observeTimes(r.id.shard, times)
	return times
}

// withoutPermit is the session's, for a wait that is part of the request's work.
func (r *request) withoutPermit(wait func()) bool {
	return r.session.withoutPermit(func() {
		began := time.Now()
		wait()
		r.workTime += time.Since(began)
	})
}
