package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/replica"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/store"
	"github.com/shardlight/shardlight/internal/wire"
)

// slot is one replica with its store, and is that replica's Host.
type slot struct {
	run     *nodeRun
	shard   line.ShardID
	store   *store.Store
	replica *replica.Replica // nil until open
	report  shardmap.Report
	lostAt  time.Duration // when report last came to say lost

	armed       time.Time
	free        [replica.Queues]time.Duration // when each queue's last job ends
	jobs        int
	maintaining bool
	closing     bool
	closed      func()
}

func (s *slot) open(shard shardmap.Shard) (err error) {
	r, w := s.run, s.run.w
	onDamage := func() {
		w.post(0, func() {
			w.took("damage is found while running")
			r.after(w.hop(), s.tick)
		})
	}
	if s.store, err = r.stores.Open(shardDir(s.shard), onDamage); err != nil {
		return err
	}
	if s.store.Damage() != nil {
		w.took("damage is found at a start")
	}
	for _, id := range shard.Sources() {
		if id != r.node.id {
			r.peer(id, wire.Peer)
		}
	}
	s.replica, err = replica.New(replica.Config{
		Self: r.node.id, Shard: shard, Log: s.store, Host: s,
		Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Logger: w.logger(r.site.name).With("shard", s.shard),
	})
	if err != nil {
		w.failf("%s cannot start its replica of shard %d: %v", r.site.name, s.shard, err)
		return err
	}
	s.tick()
	s.maintain()
	return nil
}

// close stops the replica, waits for its jobs, and closes the store.
func (s *slot) close(then func()) {
	s.closing, s.closed = true, then
	s.event(s.replica.Stop)
}

// event runs f, which may use the replica, and then acts on what has changed.
func (s *slot) event(f func()) {
	f()
	if s.closing {
		if closed := s.closed; s.jobs == 0 && closed != nil {
			s.closed = nil
			_ = s.store.Close() // a failing disk loses nothing that was promised
			s.run.after(0, closed)
		}
		return
	}
	if at, now := s.replica.Deadline(), s.Now(); !at.IsZero() && (s.armed.IsZero() || at.Before(s.armed)) {
		s.armed = at
		s.run.after(at.Sub(now), func() {
			if !s.armed.Equal(at) {
				return
			}
			// A deadline that has moved on gets no early tick, which could hide one never asked for.
			s.armed = time.Time{}
			s.event(func() {
				if due := s.replica.Deadline(); !s.closing && !due.IsZero() && !due.After(s.Now()) {
					s.replica.Tick()
				}
			})
		})
	}
	if report := s.replica.Report(); report != s.report {
		s.run.w.tracef("%s reports %+v", s.run.site.name, report)
		if report.Lost && !s.report.Lost {
			s.lostAt = s.run.w.now
		}
		s.report = report
		s.run.agent.reportNow()
	}
}

func (s *slot) tick() {
	if s.replica != nil && !s.closing {
		s.event(s.replica.Tick)
	}
}

// maintain seals, merges and expires, for as long as there is such work.
func (s *slot) maintain() {
	if s.maintaining {
		return
	}
	s.maintaining = true
	s.run.after(max(s.run.node.hungUntil-s.run.w.now, 4*s.run.diskTime()), func() {
		if s.maintaining = false; s.closing {
			return
		}
		if worked, err := s.store.Step(); err != nil && !errors.Is(err, store.ErrDamaged) {
			s.run.after(time.Second, s.maintain)
		} else if worked {
			s.maintain()
		}
	})
}

// Now implements replica.Host.
func (s *slot) Now() time.Time { return epoch.Add(s.run.w.now) }

// Send implements replica.Host.
func (s *slot) Send(m msg.Peer, urgent bool) bool {
	lane := wire.Bulk
	s.run.peer(m.Header().Asked, wire.Peer)
	if urgent {
		lane = wire.Peer
	}
	e := s.run.peer(m.Header().Asked, lane).end
	if e != nil {
		e.send(0, m)
	}
	return e != nil
}

// Go implements replica.Host. A job's work is done at one instant, and other
// events may come both before it and between it and its then.
func (s *slot) Go(q replica.Queue, work, then func()) {
	r, w := s.run, s.run.w
	begin, took := max(s.free[q]-w.now, 0)+w.upTo(w.plan.hop), w.upTo(w.plan.hop)
	if q != replica.Appends {
		begin = max(begin, r.node.hungUntil-w.now) + r.diskTime()
	}
	s.free[q] = w.now + begin + took
	s.jobs++
	r.after(begin, work)
	r.after(begin+took, func() {
		s.jobs--
		s.event(then)
		if q == replica.Syncs {
			s.maintain()
		}
	})
}

// Pace implements replica.Host.
func (s *slot) Pace(int) time.Duration { return s.run.w.upTo(s.run.w.plan.pace) }
