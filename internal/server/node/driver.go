package node

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// driver runs one replica with real goroutines, sockets and timers. It implements host.Driver.
type driver struct {
	host.Replica
	node *Node
	log  *checkedStore
	// workers counts the queues that have a goroutine.
	workers sync.WaitGroup

	mu     sync.Mutex // mu lets one event run at a time, and guards Core and the fields below.
	queues [replica.Queues]queue
	timer  *time.Timer
	armed  time.Time // armed is when timer will fire, or zero.
	breaks uint64    // breaks counts the breaks in the node's continuity that the replica has been told of.
}

// queue has a goroutine only while it has jobs. The replica bounds their number.
type queue struct {
	jobs    []job
	running bool
}

type job struct{ work, then func() }

func openReplica(n *Node, dir string, a *host.Assignment, shard shardmap.Shard) (*driver, error) {
	opened, err := n.disk.pinned.Pin(dir)
	if err != nil {
		return nil, err
	}
	d := &driver{Replica: host.Replica{Shard: shard.ID, Memory: n.receipts.of(a, shard.ID)}, node: n, breaks: n.continuity.count()}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer = time.AfterFunc(time.Hour, d.tick)
	d.Store, err = n.stores.Open(dir, func() { go d.tick() })
	if err != nil {
		d.timer.Stop()
		return nil, err
	}
	d.log = &checkedStore{Store: d.Store, dir: dir, opened: opened}
	if err := d.Start(d, watchedLog{d.log, n, shard.ID}, a, shard, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), n.env.Log); err != nil {
		d.timer.Stop()
		return nil, errors.Join(err, d.Store.Close())
	}
	return d, nil
}

// close waits for the replica's jobs, and closes its store.
func (d *driver) close() {
	d.Event(d.Core.Stop)
	d.workers.Wait()
	d.timer.Stop()
	if err := d.Store.Close(); err != nil {
		d.node.env.Log.Error("cannot close a replica's store", "shard", d.Shard, "error", err)
	}
}

// Event implements host.Driver.
func (d *driver) Event(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.checkContinuity()
	f()
	d.afterEvent()
}

// checkContinuity comes before an event, so that a restored process says nothing on its old proof.
func (d *driver) checkContinuity() {
	if breaks := d.node.continuity.count(); breaks != d.breaks {
		d.breaks = breaks
		d.Core.Interrupted()
	}
}

func (d *driver) afterEvent() {
	for q := d.claim(); q != nil; q = d.claim() {
		d.workers.Go(func() { d.drain(q) })
	}
	if at := d.Core.Deadline(); !at.Equal(d.armed) {
		d.armed = at
		if at.IsZero() {
			d.timer.Stop()
		} else {
			d.timer.Reset(time.Until(at))
		}
	}
	if d.PublishReport() {
		d.node.agent.ReportNow()
	}
	if d.JustReleased() {
		d.node.wake()
	}
}

func (d *driver) tick() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Core != nil {
		d.armed = time.Time{}
		d.checkContinuity()
		d.Core.Tick()
		d.afterEvent()
	}
}

// Now implements replica.Host.
func (d *driver) Now() time.Time { return time.Now() }

// Send implements replica.Host.
func (d *driver) Send(m msg.Peer, urgent bool) bool { return d.node.send(m, urgent) }

// send sends a request to another node, and reports whether there was a connection.
func (n *Node) send(m msg.Peer, urgent bool) bool {
	a, route := n.replicas.Assignment(), m.Header()
	to := a.Node(route.Asked)
	if to == nil {
		return false
	}
	route.Cluster = a.ClusterSum
	pool := n.bulk
	if urgent {
		pool = n.urgent
	}
	return pool.Link(wire.NodeTarget(a.Map, to.ID)).SendNow(0, m) == nil
}

// Go implements replica.Host. The job starts when the event ends.
func (d *driver) Go(name replica.Queue, work, then func()) {
	q := &d.queues[name]
	q.jobs = append(q.jobs, job{work, then})
}

// claim returns a queue that has jobs and no goroutine, for the caller to
// provide one, or nil.
func (d *driver) claim() *queue {
	for i := range d.queues {
		if q := &d.queues[i]; len(q.jobs) > 0 && !q.running {
			q.running = true
			return q
		}
	}
	return nil
}

// drain runs a queue's jobs, and then those of any queue that the last one fed.
// So one goroutine appends a batch, syncs it and confirms it.
func (d *driver) drain(q *queue) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for q != nil {
		j := q.jobs[0]
		q.jobs[0], q.jobs = job{}, q.jobs[1:]
		d.mu.Unlock()
		j.work()
		d.mu.Lock()
		j.then()
		if len(q.jobs) == 0 {
			q.running = false
			q = d.claim()
		}
		d.afterEvent()
	}
}

// Pace implements replica.Host. All of a node's replicas share one rate.
func (d *driver) Pace(bytes int) time.Duration {
	wait := d.node.repair.Reserve(bytes)
	if a := d.node.replicas.Assignment(); a != nil && pacedLearner(a, d.Shard) == a.Self {
		wait = max(wait, d.node.copies.take(bytes, time.Now()))
	}
	return wait
}
