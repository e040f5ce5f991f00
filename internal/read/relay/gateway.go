package relay

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// gateway is what a relay keeps for one connection from a gateway.
type gateway struct {
	conn   *wire.Conn
	number uint64
	debts  map[*wire.Conn]*debt // by the connection to a node
	open   map[uint64]int       // unanswered requests, by search
	unsent []*handover          // Only conn's reader uses the list.
	bundle bundle

	// heldMu guards held. It is taken after the Relay's mutex.
	heldMu sync.Mutex
	held   []heldReply
}

// handover is the requests for one node that came from a gateway together.
type handover struct {
	to      *wire.Conn
	arrived time.Time
	// leeway is the most that any of them has. The Relay's mutex guards it.
	leeway time.Duration
	// in is how long they stayed, in nanoseconds.
	in atomic.Int64
}

// heldReply waits for its bundle. It is encoded only as that leaves, so that it can say how long it was held.
type heldReply struct {
	search  uint64
	arrived time.Time
	relayed msg.Relayed
}

// debt is what one node has yet to answer.
type debt struct {
	node     shardmap.NodeID
	requests map[uint64]int // by search
	// handovers has that of each search's latest request.
	handovers map[uint64]*handover
}

func newGateway(conn *wire.Conn, number uint64) *gateway {
	g := &gateway{conn: conn, number: number, debts: map[*wire.Conn]*debt{}, open: map[uint64]int{}}
	g.bundle.send = g.sendReplies
	return g
}

func (g *gateway) asked(h *handover, node shardmap.NodeID, search uint64) {
	to := h.to
	if g.debts[to] == nil {
		g.debts[to] = &debt{node, map[uint64]int{}, map[uint64]*handover{}}
	}
	g.debts[to].requests[search]++
	g.debts[to].handovers[search] = h
	g.open[search]++
}

func (g *gateway) awaits(from *wire.Conn, search uint64) bool {
	debt := g.debts[from]
	return debt != nil && debt.requests[search] > 0
}

func (g *gateway) answered(from *wire.Conn, search uint64, requests int) {
	debt := g.debts[from]
	subtract(debt.requests, search, requests)
	subtract(g.open, search, requests)
	if debt.requests[search] == 0 {
		delete(debt.handovers, search)
	}
	if len(debt.requests) == 0 {
		delete(g.debts, from)
	}
}

func subtract(counts map[uint64]int, search uint64, n int) {
	counts[search] -= n
	if counts[search] == 0 {
		delete(counts, search)
	}
}

// handoverTo returns the handover that a message for a node joins. Requests
// that came together must reach a node together, to share a barrier.
func (g *gateway) handoverTo(to *wire.Conn) *handover {
	if i := slices.IndexFunc(g.unsent, func(h *handover) bool { return h.to == to }); i >= 0 {
		return g.unsent[i]
	}
	h := &handover{to: to}
	if g.unsent == nil {
		h.arrived = time.Now()
		g.conn.Defer(g.sendRequests)
	} else {
		h.arrived = g.unsent[0].arrived
	}
	g.unsent = append(g.unsent, h)
	return h
}

func (g *gateway) sendRequests() {
	for _, h := range g.unsent {
		h.in.Store(int64(time.Since(h.arrived)))
		h.to.FlushNow()
	}
	g.unsent = nil
}

// hold takes over a reply that a node owes, and returns its request's leeway.
func (g *gateway) hold(from *wire.Conn, search uint64, m msg.Message) time.Duration {
	debt, now := g.debts[from], time.Now()
	h := debt.handovers[search]
	in := time.Duration(h.in.Load())
	times := msg.RelayTimes{In: in, RoundTrip: now.Sub(h.arrived) - in}
	g.heldMu.Lock()
	defer g.heldMu.Unlock()
	g.held = append(g.held, heldReply{search, now, msg.Relayed{Node: debt.node, Message: m, Times: times}})
	return h.leeway
}

// sendReplies sends those that are held, in the order that they came.
func (g *gateway) sendReplies() {
	g.heldMu.Lock()
	now := time.Now()
	for i := range g.held {
		reply := &g.held[i]
		reply.relayed.Times.Held = now.Sub(reply.arrived)
		if err := g.conn.Offer(reply.search, &reply.relayed); errors.Is(err, wire.ErrNoRoom) {
			g.refuse(reply, err.Error())
		}
		release(reply.relayed.Message)
	}
	clear(g.held)
	g.held = g.held[:0]
	g.heldMu.Unlock()
	g.conn.FlushNow()
}

// refuse sends a refusal in place of a final reply. Only for that does a relay decode one.
func (g *gateway) refuse(held *heldReply, reason string) {
	m := held.relayed.Message
	if m.Kind() == workingKind {
		return
	}
	if opaque, ok := m.(*msg.Opaque); ok {
		m, _ = msg.Decode(opaque.Of, opaque.Body) // A later release may have further kinds.
	}
	var instead msg.Message = &msg.RelayLost{Node: held.relayed.Node}
	if reply, ok := m.(msg.Reply); ok {
		instead = &msg.Relayed{Node: held.relayed.Node, Message: reply.Answering().Refusal(reason)}
	}
	_ = g.conn.Hold(held.search, instead) // The gateway sees a closed connection.
}

// sendLoss says that a node will answer nothing more, after the answers that it has given.
func (g *gateway) sendLoss(node shardmap.NodeID) {
	g.sendReplies()
	_ = g.conn.Send(0, &msg.RelayLost{Node: node}) // The gateway sees a closed connection.
}

// A search cannot end before its last reply, so early ones lose nothing by
// waiting for company. The last few wait less: a reply that is still missing
// then may have stalled, and the gateway must see which one that is. So do all, while
// the gateway has at most fewSearches here: packets are then cheap, and it races the last shards the sooner.
// A reply with leeway waits for half of that, or for an eighth among the last few.
const (
	longLinger           = 4 * time.Millisecond
	shortLinger          = time.Millisecond
	lastFew, fewSearches = 2, 2
)

// bundle decides when the replies that are held for a gateway leave.
type bundle struct {
	send func()

	mu    sync.Mutex
	due   time.Time // zero while nothing is held
	timer *time.Timer
}

// add notes a reply whose search awaits that many more, among so many open searches. It reports whether the
// caller should send the bundle now. If not, the timer will.
func (b *bundle) add(awaited, searches int, leeway time.Duration) (sendNow bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if awaited == 0 {
		b.due = time.Time{}
		if b.timer != nil {
			b.timer.Stop()
		}
		return true
	}
	linger := max(longLinger, leeway/2)
	if awaited <= lastFew || searches <= fewSearches && leeway == 0 {
		linger = max(shortLinger, leeway/8)
	}
	due := time.Now().Add(linger)
	if !b.due.IsZero() && b.due.Before(due) {
		return false
	}
	b.due = due
	if b.timer == nil {
		b.timer = time.AfterFunc(linger, b.expire)
	} else {
		b.timer.Reset(linger)
	}
	return false
}

func (b *bundle) expire() {
	b.mu.Lock()
	b.due = time.Time{}
	b.mu.Unlock()
	b.send()
}
