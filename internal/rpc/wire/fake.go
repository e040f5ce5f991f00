package wire

import "github.com/shardlight/shardlight/internal/rpc/msg"

// Fake takes the place of TCP in a simulation. A Pool that has one starts no
// goroutine: the simulation opens, feeds and breaks each link's connections.
type Fake interface {
	// Watch is called once for each new link.
	Watch(l *Link)
}

// FakeConn is one end of a simulated connection.
type FakeConn struct {
	conn    *Conn
	handler Handler
}

// AcceptFake opens the accepting end of a connection. send gets each message
// that this end sends, and must encode it before it returns.
func AcceptFake(h Handler, send func(id uint64, m msg.Message)) FakeConn {
	return openFake(nil, h, send)
}

// ConnectFake is AcceptFake for the end that l dialled.
func (l *Link) ConnectFake(send func(id uint64, m msg.Message)) FakeConn {
	return openFake(l, linkHandler{l}, send)
}

// Dropped reports whether l's pool has let go of it.
func (l *Link) Dropped() bool { return l.ctx.Err() != nil }

func openFake(l *Link, h Handler, send func(uint64, msg.Message)) FakeConn {
	c := newConn(nil, nil)
	c.link, c.fake = l, send
	if l != nil {
		l.endAttempt(c, nil)
	}
	if opener, ok := h.(Opener); ok {
		opener.Opened(c)
	}
	return FakeConn{c, h}
}

// Deliver hands this end a message.
func (f FakeConn) Deliver(id uint64, m msg.Message) {
	f.handler.Handle(f.conn, id, m)
	f.conn.runDeferred()
}

// Break tells this end that the connection is over.
func (f FakeConn) Break() {
	f.conn.Close()
	f.handler.Closed(f.conn)
}

// Hear tells this end that the other is alive, as the answer to a ping would.
func (f FakeConn) Hear() { f.conn.heard.Store(monotonic()) }
