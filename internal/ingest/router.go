package ingest

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/replica"
	"github.com/shardlight/shardlight/internal/shardmap"
)

const (
	// TickEvery is how often a Router with batches in flight wants Tick.
	TickEvery = 20 * time.Millisecond

	// A refused batch is sent again after a delay that doubles between these.
	minRetry = 20 * time.Millisecond
	maxRetry = 320 * time.Millisecond
	// A busy replica is probed at least this often.
	maxProbeDelay = 80 * time.Millisecond

	// A diverted batch adds work to every count that covers it, so a shard must
	// be down this long first. An outage unseen for forgetOutage is over.
	divertAfter  = time.Second
	forgetOutage = 5 * time.Second
)

var errInvalidBatch = errors.New("a replica found the batch malformed")

// Network is a Router's view of the nodes.
type Network interface {
	// Alive reports whether the node is connected and has been heard lately.
	Alive(node shardmap.NodeID) bool
	// Send reports false if the message found no room. Otherwise a Reply or a
	// Disconnected follows, unless the node stays silent.
	Send(node shardmap.NodeID, id uint64, m *msg.Write) bool
}

// Router carries batches to a quorum of replicas. It is a state machine with no
// clock or goroutine of its own; now is any monotonic time.
//
// A batch stays with its home shard for as long as that shard is only busy.
// When the shard is down, the batch moves on to the next shard that is up,
// marked as diverted, since its home or an earlier stand-in may hold it too.
type Router struct {
	// OnDivert, if set, is called each time that a batch is diverted.
	OnDivert func()

	net     Network
	layout  *shardmap.Map
	flights map[uint64]*flight
	outages map[line.ShardID]outage
	gates   map[replicaID]*gate // of the replicas that have ever been busy
	windows []*window           // by NodeID
	lastID  uint64
	next    line.ShardID // where the search for an unkeyed batch's home starts
}

type outage struct{ since, last time.Duration }

// flight is one batch on its way to one shard.
type flight struct {
	id       uint64
	write    msg.Write
	deadline time.Duration
	done     func(error)

	// Before it is begun, it passes each member's window once. If that takes until
	// beginBy it is refused, as the nodes would work on it only for it to expire.
	begun, held bool
	passed      int
	beginBy     time.Duration

	quorum   replica.Quorum
	attempts []attempt
	down     bool // the shard lacked a quorum at the last look
}

// attempt is a flight's standing with one node.
type attempt struct {
	node      shardmap.NodeID
	waiting   bool // for a reply
	confirmed bool
	refusing  bool  // its last reply was a refusal other than busy
	gate      *gate // set if its last reply was busy
	retryAt   time.Duration
	delay     time.Duration
}

// NewRouter returns a router for the given map.
func NewRouter(net Network, layout *shardmap.Map) *Router {
	return &Router{net: net, layout: layout, flights: map[uint64]*flight{}, outages: map[line.ShardID]outage{}, gates: map[replicaID]*gate{}}
}

// SetMap replaces the map. Flights follow it from the next Tick.
func (r *Router) SetMap(layout *shardmap.Map) { r.layout = layout }

// InFlight returns the number of batches that await an outcome.
func (r *Router) InFlight() int { return len(r.flights) }

// Start sends a batch. done is called once, from a method of r: with nil when
// the batch is saved, or with an error at the first Tick past the deadline.
func (r *Router) Start(now, deadline time.Duration, b *line.Batch, keyed bool, done func(error)) {
	home := homeShard(b.ID, len(r.layout.Shards))
	if !keyed {
		home, _ = r.nextUp(now, r.next)
		r.next = home + 1
	}
	b.Home = home
	r.Resume(now, deadline, b, done)
}

// Resume is Start for a batch that keeps the Home that an earlier Start gave it.
func (r *Router) Resume(now, deadline time.Duration, b *line.Batch, done func(error)) {
	f := &flight{write: msg.Write{Shard: b.Home, Batch: *b}, deadline: deadline, beginBy: deadline - min(replyTime, (deadline-now)/8*7), done: done}
	// A gateway whose clock is far behind must not make new lines look expired.
	f.write.Batch.Arrival = max(b.Arrival, r.layout.Present)
	r.launch(f)
	r.advance(now, f)
}

// Reply takes a node's Confirm or Refuse.
func (r *Router) Reply(now time.Duration, from shardmap.NodeID, id uint64, m msg.Message) {
	w := r.window(from)
	w.answered(now, id)
	defer r.release(now, w)
	f := r.flights[id]
	if f == nil {
		return
	}
	a := f.attempt(from)
	key := replicaID{f.write.Shard, from}
	g := r.gates[key]
	a.waiting, a.gate = false, nil
	switch m := m.(type) {
	case *msg.Confirm:
		a.confirmed, a.refusing = true, false
		if g != nil {
			g.confirmed()
		}
		if f.quorum.Add(from, m) {
			delete(r.outages, f.write.Shard)
			r.finish(f, nil)
			return
		}
		for _, node := range f.quorum.Stale() {
			f.attempt(node).confirmed = false
			f.attempt(node).backOff(now)
		}
	case *msg.Refuse:
		if m.Reason == msg.ReasonInvalid {
			r.finish(f, errInvalidBatch)
			return
		}
		if a.refusing = m.Reason != msg.ReasonBusy; a.refusing {
			a.backOff(now)
			break
		}
		if g == nil {
			g = new(gate)
			r.gates[key] = g
		}
		g.refused()
		a.gate, a.retryAt = g, now+1 // at a Tick, which takes the oldest first
	}
	r.advance(now, f)
}

// Disconnected says that no reply will come to what the node was sent so far.
func (r *Router) Disconnected(node shardmap.NodeID) {
	r.window(node).forget()
	for _, f := range r.flights {
		for i := range f.attempts {
			if f.attempts[i].node == node {
				f.attempts[i].waiting = false
			}
		}
	}
}

// Tick retries, diverts and expires flights, oldest first.
func (r *Router) Tick(now time.Duration) {
	for _, w := range r.windows {
		r.release(now, w)
	}
	for _, id := range slices.Sorted(maps.Keys(r.flights)) {
		switch f := r.flights[id]; {
		case now < f.deadline && (f.begun || now < f.beginBy):
			r.advance(now, f)
		case f.down:
			r.finish(f, ErrUnavailable)
		default:
			r.finish(f, ErrBusy)
		}
	}
}

func (r *Router) window(node shardmap.NodeID) *window {
	for len(r.windows) <= int(node) {
		r.windows = append(r.windows, new(window))
	}
	return r.windows[node]
}

// release moves on the flights that w no longer holds back.
func (r *Router) release(now time.Duration, w *window) {
	for f := w.next(now); f != nil; f = w.next(now) {
		if f.held = false; r.flights[f.id] == f && now < f.beginBy {
			f.passed++
			r.advance(now, f)
		}
	}
}

// begin reports whether f may be sent. If not, it is waiting at a window.
func (r *Router) begin(now time.Duration, f *flight) bool {
	members := r.layout.Shards[f.write.Shard].Members
	for !f.begun && !f.held {
		if f.passed >= len(members) {
			f.begun = true
		} else if w := r.window(members[f.passed]); w.full(now) {
			f.held, w.waiting = true, append(w.waiting, f)
		} else {
			f.passed++
		}
	}
	return f.begun
}

// launch gives f a new ID, so that replies from another shard cannot count.
func (r *Router) launch(f *flight) {
	delete(r.flights, f.id)
	r.lastID++
	f.id, f.quorum, f.attempts = r.lastID, replica.Quorum{}, nil
	r.flights[f.id] = f
}

func (r *Router) finish(f *flight, err error) {
	delete(r.flights, f.id)
	f.done(err)
}

// advance sends the batch to each member that is owed it, on another shard if
// need be.
func (r *Router) advance(now time.Duration, f *flight) {
	if !r.begin(now, f) {
		return
	}
	if f.down = !r.viable(f); f.down && r.noteOutage(now, f.write.Shard) >= divertAfter {
		if standIn, ok := r.nextUp(now, f.write.Shard+1); ok && standIn != f.write.Shard {
			f.write.Shard, f.write.Batch.Diverted = standIn, standIn != f.write.Batch.Home
			r.launch(f)
			if r.OnDivert != nil {
				r.OnDivert()
			}
		}
	}
	for _, node := range r.layout.Shards[f.write.Shard].Members {
		a := f.attempt(node)
		if !a.waiting && !a.confirmed && now >= a.retryAt && r.net.Alive(node) && (a.gate == nil || a.gate.pass(now)) {
			if a.waiting = r.net.Send(node, f.id, &f.write); a.waiting {
				r.window(node).sent(now, f.id, len(f.write.Batch.Payload))
			}
		}
	}
}

// viable reports whether f's shard may yet give it two confirmations.
func (r *Router) viable(f *flight) bool {
	willing := 0
	for _, node := range r.layout.Shards[f.write.Shard].Members {
		if a := f.attempt(node); a.confirmed || !a.refusing && r.net.Alive(node) {
			willing++
		}
	}
	return willing >= 2
}

// noteOutage records that the shard is down, and returns for how long it has been.
func (r *Router) noteOutage(now time.Duration, shard line.ShardID) time.Duration {
	o, known := r.outages[shard]
	if !known || now-o.last > forgetOutage {
		o.since = now
	}
	o.last = now
	r.outages[shard] = o
	return now - o.since
}

// nextUp returns the first shard, counting round from start, that looks able to
// take a write.
func (r *Router) nextUp(now time.Duration, start line.ShardID) (_ line.ShardID, found bool) {
	shards := r.layout.Shards
	for i := range shards {
		id := line.ShardID((int(start) + i) % len(shards))
		alive := 0
		for _, node := range shards[id].Members {
			if r.net.Alive(node) {
				alive++
			}
		}
		if o, known := r.outages[id]; alive >= 2 && shards[id].Serving() && (!known || now-o.last > divertAfter) {
			return id, true
		}
	}
	return start % line.ShardID(len(shards)), false
}

// attempt returns f's standing with the node, valid until the next call.
func (f *flight) attempt(node shardmap.NodeID) *attempt {
	for i := range f.attempts {
		if f.attempts[i].node == node {
			return &f.attempts[i]
		}
	}
	f.attempts = append(f.attempts, attempt{node: node})
	return &f.attempts[len(f.attempts)-1]
}

// backOff delays the next sending, except the first time: most refusals and
// outdated confirmations come from a change of epoch that is already over.
func (a *attempt) backOff(now time.Duration) {
	a.retryAt = now + a.delay
	a.delay = min(max(2*a.delay, minRetry), maxRetry)
}
