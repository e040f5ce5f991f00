package serve

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// helpedJob has helpers do all of its pieces, and waits for the last.
type helpedJob struct {
	rig     *pauseRig
	search  uint64
	piece   func(segment.Worker) error
	started atomic.Int32
	ended   atomic.Int32
	done    chan struct{}
}

const helpedPieces = 200

// askHelped starts a helpedJob as search 0. Any other search is a longJob, as before.
func (r *pauseRig) askHelped(piece func(segment.Worker) error) *helpedJob {
	j := &helpedJob{rig: r, piece: piece, done: make(chan struct{})}
	others := r.config.Jobs
	r.config.Jobs = func(m msg.Request, n *store.Snapshot, logs replica.LogMapping, pause query.Pause) Job {
		if m.(*msg.ListFields).Limit == 0 {
			return j
		}
		return others(m, n, logs, pause)
	}
	r.ask(0, 0, time.Hour)
	return j
}

func (j *helpedJob) Step() (msg.Reply, error) {
	var s *session
	j.rig.mu.Lock()
	for id, r := range j.rig.pending {
		if id.search == j.search {
			s = r.served.Load()
		}
	}
	j.rig.mu.Unlock()
	var help func(segment.Worker)
	help = func(w segment.Worker) {
		if w.Pause() != nil {
			return
		}
		if j.started.Add(1) < helpedPieces {
			s.Offer(help, true)
		}
		if j.piece(w) == nil && j.ended.Add(1) == helpedPieces {
			close(j.done)
		}
	}
	s.Offer(help, true)
	return new(msg.FieldNames), s.Await(j.done)
}

func (j *helpedJob) Close() { j.rig.closed.Add(1) }

// computing is a piece of 10 ms.
func (r *pauseRig) computing(w segment.Worker) error {
	_, err := (&longJob{r, 10, w.Pause}).Step()
	return err
}

func TestHelpersUseIdlePermitsAndGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPauseRig(t)
		j := r.askHelped(r.computing)
		time.Sleep(500 * time.Millisecond)
		if running := j.started.Load() - j.ended.Load(); running > pauseWorkers || r.reports.Load() < 10 {
			t.Errorf("%d helpers hold memory, and there were %d reports of progress", running, r.reports.Load())
		}
		r.ask(1, 1, time.Hour)
		time.Sleep(4 * yieldEvery)
		if r.answered.Load() != 1 {
			t.Error("a quick request waits behind helpers")
		}
		time.Sleep(550 * time.Millisecond)
		if r.answered.Load() != 2 {
			t.Errorf("two permits did only %d ms of work in a second", r.done.Load())
		}
	})
}

func TestWaitsForTheDiskOverlapAndHoldNoPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readTime = time.Second
		r := newPauseRig(t)
		j := r.askHelped(func(w segment.Worker) error { return w.WaitForDisk(func() { time.Sleep(readTime) }) })
		time.Sleep(readTime / 2)
		r.ask(1, 1, time.Hour)
		time.Sleep(2 * yieldEvery)
		if j.started.Load() != maxHelpers || r.answered.Load() != 1 {
			t.Errorf("%d reads at once, and %d quick answers", j.started.Load(), r.answered.Load())
		}
		time.Sleep((helpedPieces/maxHelpers + 1) * readTime)
		if r.answered.Load() != 2 {
			t.Errorf("only %d reads have ended", j.ended.Load())
		}
	})
}

func TestHelpersStopWithTheirSearch(t *testing.T) {
	for name, end := range map[string]func(*pauseRig){
		"cancelled":    func(r *pauseRig) { r.conn.Deliver(0, new(msg.Cancel)) },
		"disconnected": func(r *pauseRig) { r.conn.Break() },
		"shut down":    func(r *pauseRig) { r.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newPauseRig(t)
				r.askHelped(r.computing)
				time.Sleep(100 * time.Millisecond)
				synctest.Wait() // for the work that ends at this same instant
				before := r.done.Load()
				end(r)
				time.Sleep(firstProgress + yieldEvery)
				closed := r.closed.Load()
				time.Sleep(time.Minute)
				if after := r.done.Load() - before; after > pauseWorkers || closed != 1 || r.answered.Load() != 0 {
					t.Errorf("%d ms of work afterwards; %d closed and %d answered", after, closed, r.answered.Load())
				}
			})
		})
	}
}
