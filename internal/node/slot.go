package node

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/replica"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/store"
)

// slot is one replica with its store, and is that replica's Host.
type slot struct {
	node   *Node
	shard  line.ShardID
	store  *store.Store
	report atomic.Pointer[shardmap.Report]
	// workers counts the queues that have a goroutine.
	workers sync.WaitGroup

	mu      sync.Mutex // makes events take turns, and guards the rest
	replica *replica.Replica
	queues  [replica.Queues]queue
	timer   *time.Timer
	armed   time.Time
}

// queue has a goroutine only while it has jobs. The replica bounds their number.
type queue struct {
	jobs    []job
	running bool
}

type job struct{ work, then func() }

func openSlot(n *Node, dir string, self shardmap.NodeID, shard shardmap.Shard) (*slot, error) {
	s := &slot{node: n, shard: shard.ID}
	s.report.Store(&shardmap.Report{Shard: shard.ID})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(time.Hour, s.tick)
	var err error
	if s.store, err = n.stores.Open(dir, func() { go s.tick() }); err != nil {
		s.timer.Stop()
		return nil, err
	}
	s.replica, err = replica.New(replica.Config{
		Self: self, Shard: shard, Log: s.store, Host: s,
		Rand:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger: n.env.Log.With("shard", shard.ID),
	})
	if err != nil {
		s.timer.Stop()
		return nil, errors.Join(err, s.store.Close())
	}
	return s, nil
}

// close waits for the replica's jobs, and closes its store.
func (s *slot) close() {
	s.event(s.replica.Stop)
	s.workers.Wait()
	s.timer.Stop()
	if err := s.store.Close(); err != nil {
		s.node.env.Log.Error("cannot close a replica's store", "shard", s.shard, "error", err)
	}
}

// event runs f, which may use the replica, and then acts on what has changed.
func (s *slot) event(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.afterEvent()
}

func (s *slot) afterEvent() {
	for q := s.claim(); q != nil; q = s.claim() {
		s.workers.Go(func() { s.drain(q) })
	}
	if at := s.replica.Deadline(); !at.Equal(s.armed) {
		if s.armed = at; at.IsZero() {
			s.timer.Stop()
		} else {
			s.timer.Reset(time.Until(at))
		}
	}
	if report := s.replica.Report(); report != *s.report.Load() {
		s.report.Store(new(report))
		s.node.agent.ReportNow()
	}
}

func (s *slot) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replica != nil {
		s.armed = time.Time{}
		s.replica.Tick()
		s.afterEvent()
	}
}

// Now implements replica.Host.
func (s *slot) Now() time.Time { return time.Now() }

// Send implements replica.Host.
func (s *slot) Send(m msg.Peer, urgent bool) bool {
	v, route := s.node.view.Load(), m.Header()
	to := v.Node(route.Asked)
	if to == nil {
		return false
	}
	route.Cluster = v.cluster
	pool := s.node.bulk
	if urgent {
		pool = s.node.urgent
	}
	return pool.Link(to.Address).SendNow(0, m) == nil
}

// Go implements replica.Host. The job starts when the event ends.
func (s *slot) Go(name replica.Queue, work, then func()) {
	q := &s.queues[name]
	q.jobs = append(q.jobs, job{work, then})
}

// claim returns a queue that has jobs and no goroutine, for the caller to
// provide one, or nil.
func (s *slot) claim() *queue {
	for i := range s.queues {
		if q := &s.queues[i]; len(q.jobs) > 0 && !q.running {
			q.running = true
			return q
		}
	}
	return nil
}

// drain runs a queue's jobs, and then those of any queue that the last one fed.
// So one goroutine appends a batch, syncs it and confirms it.
func (s *slot) drain(q *queue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for q != nil {
		j := q.jobs[0]
		q.jobs[0], q.jobs = job{}, q.jobs[1:]
		s.mu.Unlock()
		j.work()
		s.mu.Lock()
		if j.then(); len(q.jobs) == 0 {
			q.running = false
			q = s.claim()
		}
		s.afterEvent()
	}
}

// Pace implements replica.Host. All of a node's replicas share one rate.
func (s *slot) Pace(bytes int) time.Duration {
	limiter := s.node.repair
	return limiter.ReserveN(time.Now(), min(bytes, limiter.Burst())).Delay()
}
