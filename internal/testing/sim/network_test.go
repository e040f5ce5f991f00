package sim

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// These follow package wire and TCP.
const (
	minRedial, maxRedial = 20 * time.Millisecond, 500 * time.Millisecond
	linkTimeout          = 5 * time.Second
	maxRetransmitAfter   = 5 * time.Second
	retransmitAfter      = 200 * time.Millisecond
)

// laneHeartbeats follow packages fanout, ingest and node.
var laneHeartbeats = map[wire.Lane]time.Duration{
	wire.Search: time.Second, wire.Ingest: 500 * time.Millisecond, wire.Peer: 2 * time.Second, wire.Bulk: 2 * time.Second,
}

// patience draws the silence after which a connection is closed: 5.6 to 7.5 s, by lane.
// Wire sends its first ping at random, and closes instead once the pings cover linkTimeout.
func (w *world) patience(lane wire.Lane) time.Duration {
	if lane == wire.Control {
		return linkTimeout // an agent gives up on a reply before the pings would
	}
	heartbeat := laneHeartbeats[lane]
	return w.between(heartbeat*5/4, heartbeat*7/4) + max(2*heartbeat, linkTimeout.Truncate(heartbeat))
}

// network keeps wire's contract: on one connection, messages arrive in order
// and with no gaps, until it breaks. So a lost packet is a delay for all that
// is behind it, and a cut holds messages back until it heals.
type network struct {
	links   []*link
	ends    []*end
	lastEnd int
	cuts    [maxSites][maxSites]int           // by sender and receiver, the faults that cut the way
	delays  [maxSites][maxSites]time.Duration // likewise, what is added to each message
	lossy   [maxSites]int                     // by site, the faults that lose its packets
}

// end is one end of a connection.
type end struct {
	id     int
	owner  *process
	peer   *end
	inbox  []packet
	closed bool
	// silentSince is when the other end was found to be out of reach, or 0.
	silentSince time.Duration
	link        *link         // nil if the connection was accepted
	patience    time.Duration // with silence, if it has a link

	onMessage func(id uint64, m msg.Message)
	onClose   func()
}

type packet struct {
	sent, at time.Duration
	deliver  func()
}

// acceptor sets the callbacks of a new connection.
type acceptor func(wire.Lane, *end)

// link is a connection that redials whenever it breaks.
type link struct {
	from    *process
	to      *site
	lane    wire.Lane
	opened  func(*end)
	dropped func() bool // may be nil
	end     *end        // nil while down
	backOff time.Duration
}

func (p *process) dial(to *site, lane wire.Lane, opened func(*end)) *link {
	l := &link{from: p, to: to, lane: lane, opened: opened, backOff: minRedial}
	p.w.links = append(p.w.links, l)
	p.after(p.w.hop(), l.connect)
	return l
}

func (l *link) redial() {
	l.from.after(l.from.w.between(l.backOff/2, l.backOff), l.connect)
	l.backOff = min(2*l.backOff, maxRedial)
}

func (l *link) connect() {
	w := l.from.w
	if l.dropped != nil && l.dropped() {
		return
	}
	to := w.answerer(l)
	if to == nil || !to.running() || to.paused || w.parted(l.from.site, to) {
		l.redial()
		return
	}
	near, far := &end{id: w.lastEnd + 1, owner: l.from, link: l, patience: w.patience(l.lane)}, &end{id: w.lastEnd + 2, owner: to.process}
	near.peer, far.peer = far, near
	w.ends, w.lastEnd = append(w.ends, near, far), far.id
	l.end, l.backOff = near, minRedial
	to.accept(l.lane, far)
	l.opened(near)
}

func (n *network) parted(a, b *site) bool {
	return n.cuts[a.index][b.index]+n.cuts[b.index][a.index] > 0
}

// send takes a message through its encoding to the other end.
func (e *end) send(id uint64, m msg.Message) { e.sendBytes(id, m.Kind(), pb.Append(nil, m)) }

// sendFromAnyGoroutine is send for the real search path.
func (e *end) sendFromAnyGoroutine(id uint64, m msg.Message) {
	kind, data, tie := m.Kind(), pb.Append(nil, m), 0
	// A gateway reads clocks on a goroutine of its own. Its timer may be due at the
	// same instant as a search's, and a bubble fires such timers in a random order.
	if _, ok := m.(*msg.Clock); ok {
		tie = 1
	}
	var backlog time.Duration
	if reply, ok := m.(interface{ Answering() *msg.Answer }); ok {
		backlog = reply.Answering().Load.Backlog[0]
	}
	e.owner.w.postTied(e.id, tie, func() {
		e.owner.w.noteBacklog(e.owner.site, backlog)
		e.sendBytes(id, kind, data)
	})
}

func (e *end) sendBytes(id uint64, kind msg.Kind, data []byte) {
	w := e.owner.w
	w.mix(uint64(e.id)<<8 | uint64(kind))
	e.carry(func() {
		m, err := msg.Decode(kind, data)
		if err != nil {
			w.failf("a message does not decode: %v", err)
			return
		}
		w.observe(e, e.peer, id, m)
		e.peer.onMessage(id, m)
	})
}

// carry runs deliver at the other end, after all that was sent before.
func (e *end) carry(deliver func()) {
	w, to := e.owner.w, e.peer
	if e.closed || e.owner.dead {
		return
	}
	delay := w.hop() + w.delays[e.owner.site.index][to.owner.site.index]
	if w.lossy[e.owner.site.index]+w.lossy[to.owner.site.index] > 0 {
		for wait := retransmitAfter; w.oneIn(4); wait *= 2 {
			delay += min(wait, maxRetransmitAfter)
		}
	}
	to.inbox = append(to.inbox, packet{w.now, w.now + delay, deliver})
	to.owner.after(delay, to.receive)
}

func (e *end) receive() {
	w := e.owner.w
	for len(e.inbox) > 0 && e.inbox[0].at <= w.now && !e.closed && !e.owner.dead &&
		w.cuts[e.peer.owner.site.index][e.owner.site.index] == 0 {
		p := e.inbox[0]
		e.inbox = e.inbox[1:]
		p.deliver()
	}
}

// hangUp closes the other end, once it has had all that was sent.
func (e *end) hangUp() { e.carry(e.peer.close) }

func (e *end) close() {
	if e.closed {
		return
	}
	e.hangUp()
	e.closed = true
	if e.link != nil {
		e.link.end = nil
		e.link.redial()
	}
	if e.onClose != nil {
		e.onClose()
	}
}

// watchConnections stands in for retransmission and for wire's heartbeats.
func (w *world) watchConnections() {
	w.ends = slices.DeleteFunc(w.ends, func(e *end) bool { return e.closed || e.owner.dead })
	for _, e := range w.ends {
		if len(e.inbox) > 0 && e.inbox[0].at < w.now {
			e.owner.after(w.between(0, retransmitAfter), e.receive)
		}
		if e.link == nil || e.owner.paused {
			continue
		}
		other := e.peer.owner
		parted := w.parted(e.owner.site, other.site)
		if !parted && !other.dead && !other.paused {
			e.silentSince = 0
		} else if e.silentSince == 0 {
			e.silentSince = w.now
		}
		reset := other.dead && other.site.running() && !parted
		if reset || max(e.silence(), e.stuck(), e.peer.stuck()) > e.patience || e.link.dropped != nil && e.link.dropped() {
			e.owner.after(w.hop(), e.close)
		}
	}
	w.after(retransmitAfter, w.watchConnections)
}

// stuck is how long the next message to e has been retransmitted. A ping, or its
// reply, would be waiting behind it.
func (e *end) stuck() time.Duration {
	if now := e.owner.w.now; len(e.inbox) > 0 && e.inbox[0].at > now {
		return now - e.inbox[0].sent
	}
	return 0
}

// anyOutlasted reports whether a message is still held for over a second by a fault that has
// ended. Its retransmissions were all drawn when it was sent, so to that connection the fault goes on.
func (w *world) anyOutlasted() bool {
	return slices.ContainsFunc(w.ends, func(e *end) bool {
		return !e.closed && !e.owner.dead && slices.ContainsFunc(e.inbox, func(p packet) bool { return p.at > w.now+time.Second })
	})
}

func (e *end) silence() time.Duration {
	if e.silentSince == 0 {
		return 0
	}
	return e.owner.w.now - e.silentSince
}
