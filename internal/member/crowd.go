package member

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
)

// A connection may send freeBytes of a request that has not been let in. What
// goes beyond that is borrowed from sharedBytes, which all of a port share.
const (
	freeBytes   = 8 << 10
	sharedBytes = 64 << 20
)

// crowd is a listener that shares out a port's connections, and the memory for
// half-sent requests. When either runs out it closes a connection that is in
// the way, since refusing newcomers would let one client shut the port.
type crowd struct {
	net.Listener
	maxConnections int

	mu        sync.Mutex
	seated    int
	byAddress map[string]map[*guest]struct{} // those seated
	surplus   list.List                      // of *guest, oldest first
	borrowers list.List                      // likewise
	borrowed  int
}

// guest is one connection of a crowd.
type guest struct {
	net.Conn
	crowd   *crowd
	address string
	// surplus is set if it came to a full port, and is only there to be refused.
	surplus *list.Element
	// running counts its requests that were let in.
	running atomic.Int32
	// unserved is the bytes read since one last was. Up to freeBytes it needs no lock.
	unserved atomic.Int64

	// These are guarded by crowd.mu.
	owed int
	loan *list.Element
	gone bool
}

func newCrowd(listener net.Listener, maxConnections int) *crowd {
	return &crowd{Listener: listener, maxConnections: maxConnections, byAddress: map[string]map[*guest]struct{}{}}
}

func (c *crowd) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g := &guest{Conn: conn, crowd: c}
	g.address, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
	if displaced := c.enter(g); displaced != nil {
		displaced.Conn.Close()
	}
	return g, nil
}

// enter finds g a place, and returns the guest that lost its own, if any.
func (c *crowd) enter(g *guest) (displaced *guest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seated >= c.maxConnections {
		if displaced = c.yieldingTo(g.address); displaced == nil {
			if g.surplus = c.surplus.PushBack(g); c.surplus.Len() > max(c.maxConnections/8, 1) {
				displaced = c.surplus.Front().Value.(*guest)
				c.remove(displaced)
			}
			return displaced
		}
		c.remove(displaced)
	}
	if c.byAddress[g.address] == nil {
		c.byAddress[g.address] = map[*guest]struct{}{}
	}
	c.byAddress[g.address][g] = struct{}{}
	c.seated++
	return displaced
}

// yieldingTo picks a guest of the address that has most, an idle one if it can.
// It returns nil if that would leave the newcomer's address with more.
func (c *crowd) yieldingTo(address string) (g *guest) {
	var most map[*guest]struct{}
	for _, guests := range c.byAddress {
		if len(guests) > len(most) {
			most = guests
		}
	}
	if len(most) <= len(c.byAddress[address])+1 {
		return nil
	}
	for g = range most {
		if g.running.Load() == 0 {
			break
		}
	}
	return g
}

// charge lends g what it has read beyond freeBytes, and returns the guests to close:
// those that have borrowed for longest, as an honest request soon repays.
func (c *crowd) charge(g *guest) (displaced []*guest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	owed := int(g.unserved.Load()) - freeBytes
	if g.gone || g.running.Load() > 0 || owed <= 0 {
		return nil
	}
	c.borrowed += owed - g.owed
	if g.owed = owed; g.loan == nil {
		g.loan = c.borrowers.PushBack(g)
	}
	for c.borrowed > sharedBytes {
		oldest := c.borrowers.Front().Value.(*guest)
		c.remove(oldest)
		displaced = append(displaced, oldest)
	}
	return displaced
}

func (c *crowd) repay(g *guest) {
	c.borrowed -= g.owed
	if g.loan != nil {
		c.borrowers.Remove(g.loan)
	}
	g.owed, g.loan = 0, nil
}

func (c *crowd) remove(g *guest) {
	if g.gone {
		return
	}
	g.gone = true
	c.repay(g)
	if g.surplus != nil {
		c.surplus.Remove(g.surplus)
		return
	}
	c.seated--
	if delete(c.byAddress[g.address], g); len(c.byAddress[g.address]) == 0 {
		delete(c.byAddress, g.address)
	}
}

// letIn stops charging g until done is called.
func (g *guest) letIn() (done func()) {
	g.running.Add(1)
	if g.unserved.Swap(0) > freeBytes {
		g.crowd.mu.Lock()
		defer g.crowd.mu.Unlock()
		g.crowd.repay(g)
	}
	return func() { g.running.Add(-1) }
}

func (g *guest) Read(b []byte) (int, error) {
	n, err := g.Conn.Read(b)
	if g.running.Load() == 0 && g.unserved.Add(int64(n)) > freeBytes {
		for _, displaced := range g.crowd.charge(g) {
			displaced.Conn.Close()
		}
	}
	return n, err
}

func (g *guest) Close() error {
	g.crowd.mu.Lock()
	g.crowd.remove(g)
	g.crowd.mu.Unlock()
	return g.Conn.Close()
}
