package relay

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// gateway is what a relay keeps for one connection from a gateway.
type gateway struct {
	conn   *wire.Conn
	number uint64
	debts  map[*wire.Conn]*debt // by the connection to a node
	open   map[uint64]int       // unanswered requests, by search
	unsent []*wire.Conn         // These hold requests. Only conn's reader uses the list.
	bundle bundle
}

// debt is what one node has yet to answer.
type debt struct {
	node     shardmap.NodeID
	requests map[uint64]int // by search
}

func newGateway(conn *wire.Conn, number uint64) *gateway {
	g := &gateway{conn: conn, number: number, debts: map[*wire.Conn]*debt{}, open: map[uint64]int{}}
	g.bundle.send = conn.FlushNow
	return g
}

func (g *gateway) asked(to *wire.Conn, node shardmap.NodeID, search uint64) {
	if g.debts[to] == nil {
		g.debts[to] = &debt{node, map[uint64]int{}}
	}
	g.debts[to].requests[search]++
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

func (g *gateway) sendRequests() {
	for _, to := range g.unsent {
		to.FlushNow()
	}
	g.unsent = nil
}

// A search cannot end before its last reply, so early ones lose nothing by
// waiting for company. The last few wait less: a reply that is still missing
// then may have stalled, and the gateway must see which one that is.
const (
	longLinger  = 4 * time.Millisecond
	shortLinger = time.Millisecond
	lastFew     = 2
)

// bundle decides when the replies that are held for a gateway leave.
type bundle struct {
	send func()

	mu    sync.Mutex
	due   time.Time // zero while nothing is held
	timer *time.Timer
}

// add notes a reply whose search awaits that many more. It reports whether the
// caller should send the bundle now. If not, the timer will.
func (b *bundle) add(awaited int) (sendNow bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if awaited == 0 {
		b.due = time.Time{}
		if b.timer != nil {
			b.timer.Stop()
		}
		return true
	}
	linger := longLinger
	if awaited <= lastFew {
		linger = shortLinger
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
