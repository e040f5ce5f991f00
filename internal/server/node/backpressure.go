package node

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	reviewEvery = 10 * time.Millisecond
	// noticeEvery is well within the silence after which a gateway stops waiting for a node.
	noticeEvery = 40 * time.Millisecond
	// exemptLines a second, in small writes, are never held. That is a third of a node's usual load.
	exemptLines = 2000
)

// backpressure slows gateways to the pace of sealing. While a store is behind, the
// replies to its writes wait here, and so fill the gateways' windows. Refusing the
// writes would leave this replica to fetch them from its peers, at far more cost.
// Replies wait in the same way while the node lacks the headroom for its searches.
//
// A gateway goes around a node that is silent. So while the sealing makes progress, or searches are the cause,
// those kept waiting are sent a msg.Throttled. A node
// that is stuck on its disk sends none, and holds nobody up.
type backpressure struct {
	// sealing reports whether tables are being worked on.
	sealing func() bool

	mu       sync.Mutex
	headroom *headroom
	held     []heldReply // each counts against maxWriteBytes
	noticed  time.Time
	exempt   *rate.Limiter
}

type heldReply struct {
	behind func() bool
	conn   *wire.Conn
	send   func()
	lines  int
	since  time.Time
}

// reply calls send once behind reports false and there is headroom, or at once for a small write that is exempt.
func (b *backpressure) reply(w *msg.Write, behind func() bool, c *wire.Conn, send func()) {
	isBehind := behind()
	held := b.hold(heldReply{behind, c, send, int(w.Batch.Lines), time.Now()}, w.Small(), isBehind)
	if !held {
		send()
	}
}

// hold keeps a reply if it has to wait, and reports whether it does.
func (b *backpressure) hold(h heldReply, small, behind bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	passes := !behind && b.headroom.allows(h.lines, h.since) || small && b.exempts(h.lines)
	if passes {
		return false
	}
	b.held = append(b.held, h)
	if len(b.held) == 1 {
		time.AfterFunc(reviewEvery, b.review)
	}
	return true
}

// exempts reports whether so many more lines may be answered at once, and counts them if so. The caller holds mu.
func (b *backpressure) exempts(lines int) bool {
	if b.exempt == nil {
		b.exempt = rate.NewLimiter(exemptLines, exemptLines)
	}
	return b.exempt.AllowN(time.Now(), lines)
}

// review runs for as long as replies are held. A closed store is not behind.
func (b *backpressure) review() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, forSearches := time.Now(), false
	b.held = slices.DeleteFunc(b.held, func(h heldReply) bool {
		if h.behind() {
			return false
		}
		due := now.Sub(h.since) >= maxHoldForSearches || !forSearches && b.headroom.allows(h.lines, now)
		if due {
			h.send()
		} else {
			forSearches = true
		}
		return due
	})
	if len(b.held) == 0 {
		return
	}
	time.AfterFunc(reviewEvery, b.review)
	if time.Since(b.noticed) < noticeEvery || !forSearches && !b.sealing() {
		return
	}
	b.noticed = time.Now()
	told := map[*wire.Conn]bool{}
	for _, h := range b.held {
		if !told[h.conn] {
			told[h.conn] = true
			_ = h.conn.Send(0, &msg.Throttled{}) // the gateway sees a closed connection
		}
	}
}
