package replica

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/arbiter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	a, b, c, d shardmap.NodeID = 1, 2, 3, 4

	hop = 100 * time.Microsecond
	// shortPart cuts parts down, so that small segments take many.
	shortPart = 200
)

var trace = flag.Bool("trace-replicas", false, "print the replicas' logs")

// world is one shard's replicas on real stores, with a fake clock, network and
// disks. It fails the test if a barrier ever passes without a saved batch.
type world struct {
	t       testing.TB
	rand    *rand.Rand
	now     time.Time
	events  []event // in order of time
	nodes   map[shardmap.NodeID]*testNode
	shard   shardmap.Shard
	saved   []*line.Batch
	batches uint64
	// delay is how long a message or a job takes.
	delay func() time.Duration
	sent  map[msg.Kind]int
	// arbiter runs on d, once a term has begun.
	arbiter *arbiter.Arbiter
}

type event struct {
	at  time.Time
	run func()
}

// testNode is a machine, and process is one run on it, and a replica's Host.
type testNode struct {
	disk   *vfs.Mem
	pace   time.Duration // the wait after each part that it copies
	cut    bool          // its messages are lost, in both directions
	memory testMemory
	*process
}

type testMemory struct{ receipt Receipt }

func (m *testMemory) Load() Receipt   { return m.receipt }
func (m *testMemory) Store(r Receipt) { m.receipt = r }

type process struct {
	w       *world
	id      shardmap.NodeID
	store   *store.Store
	replica *Replica
	free    [Queues]time.Time
	armed   time.Time
	// searches are those for which the next read is made.
	searches []*msg.Ask
	// syncTime is added to every fsync.
	syncTime time.Duration
	// readTime is added to every urgent read.
	readTime time.Duration
}

// newWorld returns a healthy shard on a, b and c.
func newWorld(t testing.TB, seed uint64) *world {
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), nodes: map[shardmap.NodeID]*testNode{},
		shard: shardmap.NewShard(0, []shardmap.NodeID{a, b, c}), sent: map[msg.Kind]int{},
		delay: func() time.Duration { return hop },
	}
	for id := a; id <= d; id++ {
		w.nodes[id] = &testNode{disk: vfs.NewMem()}
		w.start(id)
	}
	w.change(shardmap.Shard.Commit)
	w.awaitHealthy()
	return w
}

func (w *world) at(when time.Time, run func()) {
	i, _ := slices.BinarySearchFunc(w.events, when, func(e event, t time.Time) int { return cmp.Or(e.at.Compare(t), -1) })
	w.events = slices.Insert(w.events, i, event{when, run})
}

// until runs the world until done, and reports whether that came within limit.
func (w *world) until(limit time.Duration, done func() bool) bool {
	end := w.now.Add(limit)
	for !done() {
		if len(w.events) == 0 || w.events[0].at.After(end) {
			w.now = end
			return false
		}
		e := w.events[0]
		w.events, w.now = w.events[1:], e.at
		e.run()
	}
	return true
}

func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

func (w *world) await(what string, done func() bool) {
	w.t.Helper()
	if !w.until(time.Minute, done) {
		w.t.Fatalf("never: %s\nshard %+v\nreports %+v", what, w.shard, w.reports())
	}
}

func (w *world) awaitHealthy() {
	w.t.Helper()
	w.await("healthy", func() bool { return w.shard.Healthy(w.reports()) })
}

func (w *world) reports() shardmap.Reports {
	reports := shardmap.Reports{}
	for id, n := range w.nodes {
		if n.process != nil && !n.cut {
			reports[id] = n.replica.Report()
		}
	}
	return reports
}

// change waits until a transition is allowed, and publishes its result.
func (w *world) change(transition func(shardmap.Shard, shardmap.Reports) (shardmap.Shard, bool)) {
	w.t.Helper()
	w.await("a transition", func() bool { return w.try(transition(w.shard, w.reports())) })
}

func (w *world) try(next shardmap.Shard, ok bool) bool {
	if ok {
		w.shard = next
		w.publish()
	}
	return ok
}

func (w *world) publish() {
	for id := a; id <= d; id++ {
		if n := w.nodes[id]; n.process != nil && !n.cut {
			p := n.process
			p.after(w.delay(), func() { p.replica.Configure(w.shard) })
		}
	}
}

func (w *world) shrink(drop shardmap.NodeID) {
	w.t.Helper()
	w.change(func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.Shrink(drop, 0, r) })
	w.change(shardmap.Shard.Commit)
}

// crash cuts a node's power.
func (w *world) crash(id shardmap.NodeID) {
	n := w.nodes[id]
	w.kill(id)
	n.memory = testMemory{}
}

// kill ends a node's process. What it had not synced may be lost, which is more than a real kill can do.
func (w *world) kill(id shardmap.NodeID) {
	n := w.nodes[id]
	n.disk, n.process = n.disk.Crash(w.rand), nil
}

func (w *world) start(id shardmap.NodeID) { w.startWith(id, w.shard) }

func (w *world) startWith(id shardmap.NodeID, shard shardmap.Shard) {
	n, p := w.nodes[id], &process{w: w, id: id}
	n.process = p
	var err error
	host := store.NewShared(store.SharedConfig{FS: n.disk, Manual: true, SealLines: 16})
	if p.store, err = host.Open("shard", func() { p.after(0, func() { p.replica.Tick() }) }); err != nil {
		w.t.Fatal(err)
	}
	if p.replica, err = New(Config{Self: id, Shard: shard, Log: p.store, Host: p, Memory: &n.memory, Rand: w.rand, Logger: w.logger(id)}); err != nil {
		w.t.Fatal(err)
	}
	p.arm()
	p.after(0, p.maintain)
	_ = p.store.Scrub() // what it finds is reported to the replica
}

func (w *world) logger(id shardmap.NodeID) *slog.Logger {
	if !*trace {
		return nil
	}
	return slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", id)
}

// restart starts a node again on another disk.
func (w *world) restart(id shardmap.NodeID, disk *vfs.Mem) {
	w.nodes[id].disk = disk
	w.start(id)
}

func (w *world) newBatch() *line.Batch {
	w.batches++
	batch := &line.Batch{Lines: 1, Arrival: w.now.UnixNano(), MaxTime: int64(w.batches)}
	batch.MinTime = batch.MaxTime
	binary.BigEndian.PutUint64(batch.ID[:], w.batches)
	batch.Payload = segment.EncodeBatch([]line.Record{{Time: batch.MinTime, Message: fmt.Sprint("line ", w.batches)}})
	return batch
}

// writing is a gateway's attempt to save one batch.
type writing struct {
	since   int64 // as in msg.Write
	w       *world
	batch   *line.Batch
	quorum  Quorum
	saved   bool
	replies map[shardmap.NodeID]msg.Message
}

func (w *world) write(to ...shardmap.NodeID) *writing {
	wr := &writing{w: w, batch: w.newBatch(), replies: map[shardmap.NodeID]msg.Message{}}
	wr.send(to...)
	return wr
}

func (wr *writing) send(to ...shardmap.NodeID) {
	w := wr.w
	for _, id := range to {
		p := w.nodes[id].process
		if p == nil || w.nodes[id].cut {
			continue
		}
		p.after(w.delay(), func() {
			p.replica.Write(wr.batch, wr.since, func(m msg.Message) {
				w.at(w.now.Add(w.delay()), func() {
					wr.replies[id] = m
					if confirm, ok := m.(*msg.Confirm); ok && !wr.saved && wr.quorum.Add(id, confirm) {
						wr.saved, w.saved = true, append(w.saved, wr.batch)
					}
				})
			})
		})
	}
}

func (w *world) save(to ...shardmap.NodeID) *line.Batch {
	w.t.Helper()
	wr := w.write(to...)
	w.await("saved", func() bool { return wr.saved })
	return wr.batch
}

// startRead runs a barrier on a node, and checks its verdict.
func (w *world) startRead(id shardmap.NodeID, done func(Verdict)) {
	p, owed := w.nodes[id].process, w.saved
	searches := p.searches
	p.searches = nil
	lacked := slices.ContainsFunc(owed, func(batch *line.Batch) bool {
		pos, err := p.store.Find(batch.BatchRef)
		return pos == 0 && err == nil
	})
	p.replica.Read(searches, time.Second, func(v Verdict) {
		if v.HadAll && v.Loss.Reason == "" && lacked {
			w.t.Fatalf("node %d says that it had every saved batch before its barrier", id)
		}
		for _, batch := range owed {
			if pos, err := p.store.Find(batch.BatchRef); v.Refusal == 0 && v.Loss.Reason == "" && pos == 0 && err == nil {
				w.t.Fatalf("node %d passed a barrier without batch %d", id, batch.MinTime)
			}
		}
		done(v)
	})
	p.arm()
}

func (w *world) read(id shardmap.NodeID) (verdict Verdict, took time.Duration) {
	w.t.Helper()
	start, done := w.now, false
	w.startRead(id, func(v Verdict) { verdict, done = v, true })
	w.await("a verdict", func() bool { return done })
	return verdict, w.now.Sub(start)
}

func (w *world) expectRead(id shardmap.NodeID, want msg.Reason) {
	w.t.Helper()
	if v, _ := w.read(id); v.Refusal != want {
		w.t.Fatalf("read on node %d: got %q, want %q", id, v.Refusal, want)
	}
}

func (p *process) holds(batch *line.Batch) bool {
	pos, _ := p.store.Find(batch.BatchRef)
	return pos != 0
}

// after runs an event of the replica's, if the process is still alive by then.
func (p *process) after(d time.Duration, run func()) {
	p.w.at(p.w.now.Add(d), func() {
		if p.w.nodes[p.id].process == p {
			run()
			p.arm()
		}
	})
}

func (p *process) arm() {
	at := p.replica.Deadline()
	if at.IsZero() || p.armed.After(p.w.now) && !at.Before(p.armed) {
		return
	}
	p.armed = at
	p.after(at.Sub(p.w.now), func() {
		if p.armed.Equal(at) && p.replica.Deadline().Equal(at) {
			p.replica.Tick()
		}
	})
}

func (p *process) Now() time.Time { return p.w.now }

func (p *process) Pace(int) time.Duration { return p.w.nodes[p.id].pace }

func (p *process) Go(q Queue, work, then func()) {
	begin := max(0, p.free[q].Sub(p.w.now)) + p.w.delay()
	if q == Syncs {
		begin += p.syncTime
	}
	if q == Urgent {
		begin += p.readTime
	}
	end := begin + p.w.delay()
	p.free[q] = p.w.now.Add(end)
	p.after(begin, work)
	p.after(end, then)
	if q == Appends {
		p.after(end, p.maintain)
	}
}

// maintain seals and merges. Damage that it finds is reported to the replica.
func (p *process) maintain() {
	if worked, err := p.store.Step(); worked && err == nil {
		p.after(p.w.delay(), p.maintain)
	}
}

func (p *process) Send(m msg.Peer, urgent bool) bool {
	to := p.w.nodes[m.Header().Asked].process
	if to == nil {
		return false
	}
	p.w.sent[m.Kind()]++
	p.carry(to, m, func(request msg.Peer) {
		if plea, ok := request.(*msg.Plea); ok {
			to.carry(p, p.w.arbiter.Serve(plea), p.replica.Receive)
			return
		}
		to.replica.Serve(request, urgent, func(reply msg.Message) {
			if part, ok := reply.(*msg.Part); ok {
				part.Data = part.Data[:min(len(part.Data), shortPart)]
			}
			to.carry(p, reply, p.replica.Receive)
		})
	})
	return true
}

// carry takes a message through its encoding to another process.
func (p *process) carry(to *process, m msg.Message, deliver func(msg.Peer)) {
	decoded, err := msg.Decode(m.Kind(), pb.Append(nil, m))
	if err != nil {
		p.w.t.Fatal(err)
	}
	if !p.w.nodes[p.id].cut && !p.w.nodes[to.id].cut {
		to.after(p.w.delay(), func() { deliver(decoded.(msg.Peer)) })
	}
}
