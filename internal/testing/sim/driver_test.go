package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// driver runs one replica on the simulation's clock and network. It implements host.Driver.
type driver struct {
	host.Replica
	run     *nodeRun
	failing bool // failing is set if the store could not be opened.

	armed       time.Time
	free        [replica.Queues]time.Duration // when each queue's last job ends
	jobs        int
	maintaining bool
	closing     bool
	closed      func()
}

func (d *driver) open(shard shardmap.Shard) (err error) {
	r, w := d.run, d.run.w
	onDamage := func() {
		w.post(0, func() {
			w.took("damage is found while running")
			r.after(w.hop(), d.tick)
		})
	}
	if err := r.claim(d.Shard); err != nil {
		return err
	}
	d.Store, err = r.stores.Open(shardDir(d.Shard), onDamage)
	if err != nil {
		return err
	}
	if d.Store.Damage() != nil {
		w.took("damage is found at a start")
	}
	if shard.Deletions > 0 {
		d.maintain()
	}
	for _, id := range shard.Sources() {
		if id != r.node.id {
			r.peer(id, wire.Peer)
		}
	}
	err = d.Start(d, d.Store, r.replicas.Assignment(), shard, rand.New(rand.NewPCG(w.rand.Uint64(), 0)), w.logger(r.site.name))
	if err != nil {
		w.failf("%s cannot start its replica of shard %d: %v", r.site.name, d.Shard, err)
		return err
	}
	if before, ok := r.reverted.proven[d.Shard]; ok {
		delete(r.reverted.proven, d.Shard)
		resumeAsBefore(d.Core, before, r.reverted.alone[d.Shard])
	}
	d.tick()
	d.maintain()
	r.replicas.Add(d)
	return nil
}

// close stops the replica, waits for its jobs, and closes the store.
func (d *driver) close(then func()) {
	d.run.replicas.Remove(d.Shard)
	d.closing, d.closed = true, then
	d.Event(d.Core.Stop)
}

// Event implements host.Driver.
func (d *driver) Event(f func()) {
	f()
	if d.closing {
		if closed := d.closed; d.jobs == 0 && closed != nil {
			d.closed = nil
			_ = d.Store.Close() // a failing disk loses nothing that was promised
			d.run.after(0, closed)
		}
		return
	}
	if at, now := d.Core.Deadline(), d.Now(); !at.IsZero() && (d.armed.IsZero() || at.Before(d.armed)) {
		d.armed = at
		d.run.after(at.Sub(now), func() {
			if !d.armed.Equal(at) {
				return
			}
			// A deadline that has moved on gets no early tick, which could hide one never asked for.
			d.armed = time.Time{}
			d.Event(func() {
				if due := d.Core.Deadline(); !d.closing && !due.IsZero() && !due.After(d.Now()) {
					d.Core.Tick()
				}
			})
		})
	}
	if d.JustReleased() {
		d.run.after(0, func() { d.run.follow(d.run.layout) })
	}
	if d.PublishReport() {
		report := d.Report()
		d.run.w.tracef("%s reports %+v", d.run.site.name, report)
		d.run.agent.reportNow()
	}
}

func (d *driver) tick() {
	if d.Core != nil && !d.closing {
		d.Event(d.Core.Tick)
	}
}

// maintain seals, merges and expires, for as long as there is such work.
func (d *driver) maintain() {
	if d.maintaining {
		return
	}
	d.maintaining = true
	d.run.after(max(d.run.node.hungUntil-d.run.w.now, 4*d.run.diskTime()), func() {
		d.maintaining = false
		if d.closing {
			return
		}
		if worked, err := d.step(); err != nil && !errors.Is(err, store.ErrDamaged) {
			d.run.after(time.Second, d.maintain)
		} else if worked {
			d.maintain()
		}
	})
}

// Now implements replica.Host.
func (d *driver) Now() time.Time { return epoch.Add(d.run.w.now) }

// Send implements replica.Host.
func (d *driver) Send(m msg.Peer, urgent bool) bool {
	lane := wire.Bulk
	d.run.peer(m.Header().Asked, wire.Peer)
	if urgent {
		lane = wire.Peer
	}
	e := d.run.peer(m.Header().Asked, lane).end
	if e != nil {
		e.send(0, m)
	}
	return e != nil
}

// Go implements replica.Host. A job's work is done at one instant, and other
// events may come both before it and between it and its then.
func (d *driver) Go(q replica.Queue, work, then func()) {
	r, w := d.run, d.run.w
	begin, took := max(d.free[q]-w.now, 0)+w.upTo(w.plan.hop), w.upTo(w.plan.hop)
	if q != replica.Appends {
		begin = max(begin, r.node.hungUntil-w.now) + r.diskTime()
	}
	if q == replica.Syncs {
		begin += r.syncTime()
	}
	d.free[q] = w.now + begin + took
	d.jobs++
	r.after(begin, work)
	r.after(begin+took, func() {
		d.jobs--
		d.Event(then)
		if q == replica.Syncs || q == replica.Appends && d.Store.LatestHorizon() > 0 {
			d.maintain()
		}
	})
}

// Pace implements replica.Host.
func (d *driver) Pace(int) time.Duration { return d.run.w.upTo(d.run.w.plan.pace) }
