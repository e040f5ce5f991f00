// Package connlimit shares out a port's connections between addresses, and the memory
// for half-sent requests. When either runs out it closes a connection that is in
// the way, since refusing newcomers would let one client shut the port.
package connlimit

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

// A connection may send FreeBytes of a request that has not been admitted. What
// goes beyond that is borrowed from SharedBytes, which all of a port share.
const (
	FreeBytes   = 8 << 10
	SharedBytes = 64 << 20
)

// Bound limits a listener whose server calls MarkAdmitted once it knows a peer. Past the limit,
// a newcomer displaces a connection of the address that has most, or else is closed at once.
func Bound(inner net.Listener, limit int) net.Listener {
	return &listener{Listener: inner, limit: limit, byAddress: map[string]map[*Conn]struct{}{}}
}

// ForRequests is Bound for a server that can answer a stranger. A newcomer
// that displaces nobody is handed over as Surplus, so that it can be told why it is refused.
func ForRequests(inner net.Listener, limit int) net.Listener {
	return &listener{Listener: inner, limit: limit, requests: true, byAddress: map[string]map[*Conn]struct{}{}}
}

type listener struct {
	net.Listener
	limit    int
	requests bool // the listener was made by ForRequests

	mu          sync.Mutex
	open        int                           // the connections that are not surplus
	byAddress   map[string]map[*Conn]struct{} // the same connections
	surplus     list.List                     // of *Conn, oldest first
	borrowers   list.List                     // of *Conn, oldest first
	borrowed    int
	multiplexed int // the connections that LimitHTTP2 has let have HTTP/2
}

// Conn is what the listeners accept.
type Conn struct {
	net.Conn
	listener *listener
	address  string
	surplus  *list.Element
	// running counts the requests that were admitted and have not ended.
	running atomic.Int32
	// unadmitted is the bytes read since the last admission. Up to FreeBytes it needs no lock.
	unadmitted atomic.Int64
	// known says that it has been admitted at least once. Until then it is also charged for what its HTTP/2 headers may decode to.
	known atomic.Bool
	http2 http2Charge

	// These are guarded by listener.mu.
	owed        int
	loan        *list.Element
	gone        bool
	multiplexed bool
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &Conn{Conn: conn, listener: l}
		c.address, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
		displaced := l.enter(c)
		if displaced != nil {
			displaced.Conn.Close()
		}
		if displaced != c {
			return c, nil
		}
	}
}

// enter counts c, and returns the connection that must be closed for it, if any. That may be c.
func (l *listener) enter(c *Conn) (displaced *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open >= l.limit {
		displaced = l.yieldingTo(c.address)
		if displaced == nil {
			return l.enterAsSurplus(c)
		}
		l.remove(displaced)
	}
	if l.byAddress[c.address] == nil {
		l.byAddress[c.address] = map[*Conn]struct{}{}
	}
	l.byAddress[c.address][c] = struct{}{}
	l.open++
	return displaced
}

func (l *listener) enterAsSurplus(c *Conn) (displaced *Conn) {
	if !l.requests {
		return c
	}
	c.surplus = l.surplus.PushBack(c)
	if l.surplus.Len() > max(l.limit/8, 1) {
		displaced = l.surplus.Front().Value.(*Conn)
		l.remove(displaced)
	}
	return displaced
}

// yieldingTo picks a connection of the address that has most, an idle one if it can.
// It returns nil if that would leave the newcomer's address with more.
func (l *listener) yieldingTo(address string) (c *Conn) {
	var most map[*Conn]struct{}
	for _, conns := range l.byAddress {
		if len(conns) > len(most) {
			most = conns
		}
	}
	if len(most) <= len(l.byAddress[address])+1 {
		return nil
	}
	for c = range most {
		if c.running.Load() == 0 {
			break
		}
	}
	return c
}

// charge lends c what it has read beyond FreeBytes, and returns the connections to close:
// those that have borrowed for longest, as an honest request soon repays.
func (l *listener) charge(c *Conn) (displaced []*Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed := c.charged() - FreeBytes
	if c.gone || c.running.Load() > 0 || owed <= 0 {
		return nil
	}
	l.borrowed += owed - c.owed
	c.owed = owed
	if c.loan == nil {
		c.loan = l.borrowers.PushBack(c)
	}
	for l.borrowed > SharedBytes {
		oldest := l.borrowers.Front().Value.(*Conn)
		l.remove(oldest)
		displaced = append(displaced, oldest)
	}
	return displaced
}

func (l *listener) repay(c *Conn) {
	l.borrowed -= c.owed
	if c.loan != nil {
		l.borrowers.Remove(c.loan)
	}
	c.owed, c.loan = 0, nil
}

func (l *listener) remove(c *Conn) {
	if c.gone {
		return
	}
	c.gone = true
	if c.multiplexed {
		l.multiplexed--
	}
	l.repay(c)
	if c.surplus != nil {
		l.surplus.Remove(c.surplus)
		return
	}
	l.open--
	delete(l.byAddress[c.address], c)
	if len(l.byAddress[c.address]) == 0 {
		delete(l.byAddress, c.address)
	}
}

// Surplus reports whether c came to a full port, and is only there to be refused.
func (c *Conn) Surplus() bool { return c.surplus != nil }

// MarkAdmitted stops charging c for what it reads, until done is called.
func (c *Conn) MarkAdmitted() (done func()) {
	c.running.Add(1)
	wasKnown := c.known.Swap(true)
	unadmitted := c.unadmitted.Swap(0)
	if unadmitted > FreeBytes || !wasKnown {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.listener.repay(c)
	}
	return func() { c.running.Add(-1) }
}

// MarkAdmitted is Conn.MarkAdmitted for a connection that may be under TLS, or from another listener.
func MarkAdmitted(conn net.Conn) (done func()) {
	if c := under(conn); c != nil {
		return c.MarkAdmitted()
	}
	return func() {}
}

// under returns nil for a connection from another listener.
func under(conn net.Conn) *Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c, _ := conn.(*Conn)
	return c
}

func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.running.Load() > 0 {
		return n, err
	}
	c.unadmitted.Add(int64(n))
	c.borrow()
	return n, err
}

// borrow pays for what c is charged beyond FreeBytes, which may close it or others.
func (c *Conn) borrow() {
	if c.charged() > FreeBytes {
		for _, displaced := range c.listener.charge(c) {
			displaced.Conn.Close()
		}
	}
}

// Close frees the connection's share.
func (c *Conn) Close() error {
	c.listener.mu.Lock()
	c.listener.remove(c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}
