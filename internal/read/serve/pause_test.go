package serve

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// longJob has one step, which pauses after each virtual millisecond.
type longJob struct {
	rig   *pauseRig
	left  int
	pause query.Pause
}

func (j *longJob) Step() (msg.Reply, error) {
	for ; j.left > 0; j.left-- {
		if j.rig.working.Add(1) > pauseWorkers {
			j.rig.t.Error("more steps are running than there are workers")
		}
		time.Sleep(time.Millisecond)
		j.rig.working.Add(-1)
		j.rig.done.Add(1)
		if err := j.pause(); err != nil {
			return nil, err
		}
	}
	return new(msg.FieldNames), nil
}

func (j *longJob) Close() { j.rig.closed.Add(1) }

const pauseWorkers = 2

// pauseRig is a server with one empty replica. A ListFields starts a longJob.
type pauseRig struct {
	*Server
	t     *testing.T
	store *store.Store
	conn  wire.FakeConn

	working, done, closed, answered, refused, reports atomic.Int32
}

func newPauseRig(t *testing.T) *pauseRig {
	host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true})
	t.Cleanup(host.Close)
	st, err := host.Open("/shard", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { st.Close() })
	r := &pauseRig{t: t, store: st}
	r.Server = New(Config{Replicas: r, Jobs: func(m msg.Request, _ *store.Snapshot, _ replica.LogMapping, pause query.Pause) Job {
		return &longJob{r, m.(*msg.ListFields).Limit, pause}
	}})
	t.Cleanup(r.Close)
	r.workers.free = pauseWorkers
	r.conn = wire.AcceptFake(r.Server, func(_ uint64, m msg.Message) {
		switch m.(type) {
		case *msg.FieldNames:
			r.answered.Add(1)
		case *msg.ReadRefused:
			r.refused.Add(1)
		case *msg.Working:
			r.reports.Add(1)
		}
	})
	return r
}

func (r *pauseRig) Read(_ line.ShardID, _ []*msg.Ask, _ time.Duration, _ func(*store.Store), done func(*store.Store, replica.Verdict)) {
	done(r.store, replica.Verdict{})
}

func (r *pauseRig) ask(search uint64, work int, budget time.Duration) {
	r.conn.Deliver(search, &msg.ListFields{Ask: msg.Ask{Budget: budget, Datasets: line.DefaultDataset}, Limit: work})
}

const longSteps = 8

func TestLongStepsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPauseRig(t)
		for search := range uint64(longSteps) {
			r.ask(search, 1000, time.Hour)
		}
		time.Sleep(time.Second)
		r.ask(longSteps, 1, time.Hour)
		time.Sleep(3 * turnTime)
		if r.answered.Load() != 1 || r.reports.Load() < longSteps {
			t.Errorf("%d answers and %d reports of progress, want the quick one's answer", r.answered.Load(), r.reports.Load())
		}
		time.Sleep(time.Minute)
		if r.answered.Load() != longSteps+1 || r.closed.Load() != longSteps+1 || r.done.Load() != longSteps*1000+1 {
			t.Errorf("%d answered and %d closed, after %d ms of work", r.answered.Load(), r.closed.Load(), r.done.Load())
		}
	})
}

func TestOnlySoManyStepsWaitInTheirMiddle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const long, middling = maxSuspended + 10, 5
		r := newPauseRig(t)
		for round := range int32(2) { // the places are given back
			for search := range uint64(long) {
				r.ask(search, 1000, time.Hour)
			}
			time.Sleep(5 * time.Second)
			for search := range uint64(middling) {
				r.ask(long+search, maxHeldPauses, time.Hour)
			}
			time.Sleep(10 * time.Minute)
			if r.answered.Swap(0) != maxSuspended+middling || r.refused.Swap(0) != long-maxSuspended || r.closed.Swap(0) != long+middling {
				t.Fatalf("round %d: the wrong number were answered, refused or closed", round)
			}
		}
	})
}

func TestLongStepsStopWhenUnwanted(t *testing.T) {
	const budget = time.Second
	for name, end := range map[string]func(*pauseRig){
		"out of time":  func(*pauseRig) { time.Sleep(budget / 2) },
		"disconnected": func(r *pauseRig) { r.conn.Break() },
		"shut down":    func(r *pauseRig) { r.Close() },
		"cancelled": func(r *pauseRig) {
			for search := range uint64(longSteps) {
				r.conn.Deliver(search, new(msg.Cancel))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newPauseRig(t)
				for search := range uint64(longSteps) {
					r.ask(search, 10_000, budget)
				}
				time.Sleep(budget / 2)
				before := r.done.Load()
				if end(r); name == "out of time" {
					before = r.done.Load()
				}
				time.Sleep(time.Minute)
				after := time.Duration(r.done.Load()-before) * time.Millisecond
				if after > pauseWorkers*(turnTime+time.Millisecond) || r.closed.Load() != longSteps || r.answered.Load() != 0 {
					t.Errorf("%v of work afterwards; %d closed and %d answered", after, r.closed.Load(), r.answered.Load())
				}
			})
		})
	}
}

// A scan outlasts its round, and must not go on asking that round whether to stop.
func TestAScanPausesForItsCurrentRound(t *testing.T) {
	st := streamStore(t, 149)
	snapshot, err := st.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	s, plan := &session{server: new(Server), snapshot: snapshot}, segment.NewPlan(syntax.MustParse(`/[a-z ]{900}$|\d$/`).Plan)
	defer s.close()
	m := msg.Scan{Start: line.FirstKey(0), End: line.LastKey(2 * streamLines), Lines: 1, Bytes: 64 << 20, Keep: true}
	for _, stop := range []error{nil, errUnwanted} {
		var reply msg.Reply
		for err == nil && (reply == nil || stop != nil && !reply.(*msg.Lines).Done) {
			j := newScanJob(&m, plan, func() error { return stop }, s)
			for reply = nil; reply == nil && err == nil; {
				reply, err = j.Step()
			}
			m.Start, m.Lines = j.reply.Watermark, streamLines
		}
		if !errors.Is(err, stop) || st.Damage() != nil {
			t.Fatalf("error %v, want %v; damage %v", err, stop, st.Damage())
		}
	}
}
