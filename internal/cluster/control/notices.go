package control

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// The controller keeps the newest notices for gateways that connect later, within these limits.
	keptNoticeBytes = 16 << 20
	keptNoticeTime  = time.Hour
	// noticeOverhead is what a kept notice takes beyond its body.
	noticeOverhead = 128
	// maxNoticeBacklog is what may wait on a gateway's connection before notices pass it by. Maps share that connection.
	maxNoticeBacklog = keptNoticeBytes + 4<<20
)

// notices lets gateways, which have no connections to each other, talk of the requests that they have refused.
// It is only in the controller's memory. A notice that is lost can repeat lines, and never loses any.
type notices struct {
	readers   map[*wire.Conn]bool // false once the gateway is stopping
	kept      []keptNotice        // oldest first
	keptBytes int
	open      map[uint64]*openNotice
	lastID    uint64
}

type keptNotice struct {
	*msg.Notice
	at time.Duration
}

// openNotice is a notice whose sender awaits the answers.
type openNotice struct {
	from    *wire.Conn
	id      uint64
	until   time.Duration
	awaited []*wire.Conn
	answers msg.NoticeAnswers
}

func newNotices() notices {
	return notices{readers: map[*wire.Conn]bool{}, open: map[uint64]*openNotice{}}
}

// subscribe sends a gateway what has been kept, the first time that it is called for a connection.
func (n *notices) subscribe(conn *wire.Conn) {
	if _, known := n.readers[conn]; known {
		return
	}
	n.readers[conn] = true
	n.kept = slices.DeleteFunc(n.kept, func(k keptNotice) bool {
		_ = conn.Send(0, k.Notice)
		if k.Audience == msg.ToHeir {
			n.keptBytes -= len(k.Body) + noticeOverhead
		}
		return k.Audience == msg.ToHeir
	})
}

// post passes a gateway's notice on.
func (n *notices) post(r *roster, from *wire.Conn, id uint64, m *msg.Notice) {
	n.lastID++
	o := &openNotice{from: from, id: id, until: r.now + m.Wait}
	if m.Audience == msg.ToHeir {
		n.readers[from] = false
	}
	for conn, reading := range n.readers {
		if !reading || conn == from || conn.Queued() > maxNoticeBacklog || m.Audience != msg.ToAll && !r.isUp(conn) {
			continue
		}
		_ = conn.Send(n.lastID, m) // one that has closed is not up, and is not waited for
		o.awaited = append(o.awaited, conn)
		if m.Audience == msg.ToHeir {
			break
		}
	}
	if m.Audience == msg.ToAll || m.Audience == msg.ToHeir && len(o.awaited) == 0 {
		n.kept = append(n.kept, keptNotice{m, r.now})
		n.keptBytes += len(m.Body) + noticeOverhead
		n.trim(r.now)
	}
	n.open[n.lastID] = o
	n.settle(r, n.lastID)
}

// answer takes one gateway's answer.
func (n *notices) answer(r *roster, from *wire.Conn, id uint64, m *msg.NoticeAnswers) {
	if o := n.open[id]; o != nil {
		o.answers.Bodies = append(o.answers.Bodies, m.Bodies...)
		o.awaited = slices.DeleteFunc(o.awaited, func(conn *wire.Conn) bool { return conn == from })
		n.settle(r, id)
	}
}

// settle replies to a notice's sender, unless an answer may yet come in time.
func (n *notices) settle(r *roster, id uint64) {
	o := n.open[id]
	if r.now > o.until || !slices.ContainsFunc(o.awaited, r.isUp) {
		delete(n.open, id)
		_ = o.from.Send(o.id, &o.answers) // the gateway may be gone
	}
}

// advance follows the roster's clock.
func (n *notices) advance(r *roster) {
	for id := range n.open {
		n.settle(r, id)
	}
	n.trim(r.now)
}

func (n *notices) trim(now time.Duration) {
	for len(n.kept) > 0 && (n.keptBytes > keptNoticeBytes || now-n.kept[0].at > keptNoticeTime) {
		n.keptBytes -= len(n.kept[0].Body) + noticeOverhead
		n.kept[0], n.kept = keptNotice{}, n.kept[1:]
	}
}

func (r *roster) isUp(conn *wire.Conn) bool {
	s := r.byConn[conn]
	return s != nil && s.up
}
