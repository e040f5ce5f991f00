package control

import (
	"cmp"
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
	// Maps and the replies to heartbeats share a gateway's connection. So it is sent kept notices only while it owes
	// answers for under noticeWindow, and the others pass it by once maxNoticeBacklog waits there.
	noticeWindow     = 256 << 10
	maxNoticeBacklog = 4 << 20
)

// notices lets gateways, which have no connections to each other, talk of the requests that they have refused.
// It is only in the controller's memory. A notice that is lost can repeat lines, and never loses any.
type notices struct {
	readers   map[*wire.Conn]*noticeReader
	kept      []keptNotice // oldest first
	keptBytes int
	open      map[uint64]*openNotice
	lastID    uint64
}

type keptNotice struct {
	*msg.Notice
	id   uint64
	from *noticeReader
	at   time.Duration
}

// noticeReader is a gateway's connection.
type noticeReader struct {
	send     func(id uint64, m msg.Message) error
	stopping bool
	// next is the lowest ID of a kept notice that it has not been sent.
	next uint64
	// owed has the size of each kept notice that it has yet to answer.
	owed      map[uint64]int
	owedBytes int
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
	return notices{readers: map[*wire.Conn]*noticeReader{}, open: map[uint64]*openNotice{}}
}

// subscribe starts to send a gateway what has been kept, the first time that it is called for a connection.
func (n *notices) subscribe(conn *wire.Conn) {
	if n.readers[conn] == nil {
		n.readers[conn] = n.newReader(conn.Send)
	}
}

func (n *notices) newReader(send func(uint64, msg.Message) error) *noticeReader {
	n.kept = slices.DeleteFunc(n.kept, func(k keptNotice) bool {
		if k.Audience == msg.ToHeir {
			_ = send(0, k.Notice)
			n.keptBytes -= len(k.Body) + noticeOverhead
		}
		return k.Audience == msg.ToHeir
	})
	reader := &noticeReader{send: send, owed: map[uint64]int{}}
	n.feed(reader)
	return reader
}

// feed sends a gateway the next kept notices, as far as its window allows.
func (n *notices) feed(to *noticeReader) {
	first, _ := slices.BinarySearchFunc(n.kept, to.next, func(k keptNotice, id uint64) int { return cmp.Compare(k.id, id) })
	for _, k := range n.kept[first:] {
		if to.stopping || to.owedBytes >= noticeWindow {
			return
		}
		to.next = k.id + 1
		if k.Audience == msg.ToAll && k.from != to {
			to.owed[k.id] = len(k.Body) + noticeOverhead
			to.owedBytes += to.owed[k.id]
			_ = to.send(k.id, k.Notice) // one that has closed is forgotten
		}
	}
}

// answered makes room in a gateway's window.
func (n *notices) answered(by *noticeReader, id uint64) {
	by.owedBytes -= by.owed[id]
	delete(by.owed, id)
	n.feed(by)
}

func (n *notices) keep(k keptNotice) {
	n.kept = append(n.kept, k)
	n.keptBytes += len(k.Body) + noticeOverhead
	n.trim(k.at)
}

// post passes a gateway's notice on.
func (n *notices) post(r *roster, from *wire.Conn, id uint64, m *msg.Notice) {
	n.lastID++
	o := &openNotice{from: from, id: id, until: r.now + m.Wait}
	kept := keptNotice{m, n.lastID, n.readers[from], r.now}
	if m.Audience == msg.ToHeir && kept.from != nil {
		kept.from.stopping = true
	}
	if m.Audience == msg.ToAll {
		n.keep(kept)
	}
	for conn, reader := range n.readers {
		switch {
		case reader.stopping || conn == from:
			continue
		case m.Audience == msg.ToAll:
			n.feed(reader)
		case conn.Queued() > maxNoticeBacklog || !r.isUp(conn):
			continue
		default:
			_ = conn.Send(n.lastID, m) // one that has closed is not up, and is not waited for
		}
		o.awaited = append(o.awaited, conn)
		if m.Audience == msg.ToHeir {
			break
		}
	}
	if m.Audience == msg.ToHeir && len(o.awaited) == 0 {
		n.keep(kept)
	}
	n.open[n.lastID] = o
	n.settle(r, n.lastID)
}

// answer takes one gateway's answer.
func (n *notices) answer(r *roster, from *wire.Conn, id uint64, m *msg.NoticeAnswers) {
	if reader := n.readers[from]; reader != nil {
		n.answered(reader, id)
	}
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
