package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	dialTimeout = 2 * time.Second

	// callBit marks the IDs that Call uses. Those given to Send must lack it.
	callBit = 1 << 63
)

var redial = backoff.Policy{Min: 20 * time.Millisecond, Max: 500 * time.Millisecond}

// Link is a connection to one Target that redials whenever it breaks.
type Link struct {
	pool   *Pool
	target Target
	ctx    context.Context
	cancel context.CancelFunc
	conn   atomic.Pointer[Conn]

	mu       sync.Mutex
	changed  chan struct{} // closed when an attempt to connect ends
	lastErr  error
	lastCall uint64
	calls    map[uint64]chan msg.Message
}

func newLink(p *Pool, target Target) *Link {
	l := &Link{pool: p, target: target, changed: make(chan struct{}), calls: map[uint64]chan msg.Message{}}
	l.ctx, l.cancel = context.WithCancel(p.ctx)
	return l
}

// Target returns what l dials.
func (l *Link) Target() Target { return l.target }

// Conn returns the current connection, or nil.
func (l *Link) Conn() *Conn { return l.conn.Load() }

// Up reports whether l has a connection.
func (l *Link) Up() bool { return l.conn.Load() != nil }

// Silence returns the time since l last heard anything. Down, it is endless.
func (l *Link) Silence() time.Duration {
	if c := l.conn.Load(); c != nil {
		return c.silence()
	}
	return math.MaxInt64
}

// Send is Conn.Send on the current connection. The top bit of id must be 0.
func (l *Link) Send(id uint64, m msg.Message) error {
	if c := l.conn.Load(); c != nil {
		return c.Send(id, m)
	}
	return ErrDown
}

// SendNow is Conn.SendNow on the current connection.
func (l *Link) SendNow(id uint64, m msg.Message) error {
	if c := l.conn.Load(); c != nil {
		return c.SendNow(id, m)
	}
	return ErrDown
}

// Call sends m and waits for one reply, which the Handler does not see. On a
// link that is down, it first waits out the next attempt to connect. A reply
// of *msg.Error is returned as the error.
func (l *Link) Call(ctx context.Context, m msg.Message) (msg.Message, error) {
	c, err := l.await(ctx)
	if err != nil {
		return nil, err
	}
	replies := make(chan msg.Message, 1)
	l.mu.Lock()
	l.lastCall++
	id := l.lastCall | callBit
	l.calls[id] = replies
	l.mu.Unlock()
	defer l.takeCall(id)

	if err := c.SendNow(id, m); err != nil {
		return nil, err
	}
	select {
	case reply := <-replies:
		if failure, ok := reply.(*msg.Error); ok {
			return nil, failure
		}
		return reply, nil
	case <-c.done:
		return nil, fmt.Errorf("%s: %w", l.target.Address, ErrDown)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *Link) await(ctx context.Context) (*Conn, error) {
	l.mu.Lock()
	changed := l.changed
	l.mu.Unlock()
	if c := l.conn.Load(); c != nil {
		return c, nil
	}
	select {
	case <-changed:
	case <-l.ctx.Done():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c := l.conn.Load(); c != nil {
		return c, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lastErr == nil {
		return nil, fmt.Errorf("%s: %w", l.target.Address, ErrDown)
	}
	return nil, fmt.Errorf("%s: %w: %w", l.target.Address, ErrDown, l.lastErr)
}

func (l *Link) takeCall(id uint64) chan msg.Message {
	l.mu.Lock()
	defer l.mu.Unlock()
	replies := l.calls[id]
	delete(l.calls, id)
	return replies
}

// endAttempt records the outcome of one to connect, and wakes the calls that await it.
func (l *Link) endAttempt(c *Conn, err error) {
	l.conn.Store(c)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastErr = err
	close(l.changed)
	l.changed = make(chan struct{})
}

// maintain connects, and connects again, until the link is closed.
func (l *Link) maintain() {
	delay, reported := redial.Min, ""
	for {
		c, err := l.dial()
		failed := err != nil
		l.endAttempt(c, err)
		if err == nil {
			stop := context.AfterFunc(l.ctx, c.Close)
			l.pool.wg.Go(func() { c.beat(&l.pool.config) })
			err = c.run(linkHandler{l})
			stop()
			delay, reported = redial.Min, ""
		}
		cause := rootCause(err)
		if delay == redial.Max && cause != reported && l.ctx.Err() == nil && l.pool.warnings.Allow() {
			l.pool.config.Log.Warn("cannot reach member", "addr", l.target.Address, "error", err)
			reported = cause
		}
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
		if failed && !sleep.For(l.ctx, l.pool.redials.Reserve(1)) {
			return
		}
		delay = redial.Next(delay)
	}
}

// rootCause leaves out what differs between two failures of one kind, such as a local port.
func rootCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

func (l *Link) dial() (*Conn, error) {
	tcp, err := l.pool.dial(l.ctx, "tcp", l.target.Address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(l.ctx, func() { tcp.Close() })()
	c, err := handshake(tcp.(*net.TCPConn), l.pool.config.Security.Client, tls.Client, l.greet)
	if err != nil {
		return nil, err
	}
	c.link = l
	return c, nil
}

// greet sends this end's greeting, and checks the answer.
func (l *Link) greet(stream net.Conn) (greeting, error) {
	config := &l.pool.config
	hello := greeting{lane: config.Lane, from: Identity{Cluster: l.target.Cluster}, to: l.target.Node, address: l.target.Address}
	if config.Self != nil {
		hello.from.Node = config.Self().Node
	}
	if err := hello.write(stream); err != nil {
		return greeting{}, err
	}
	answer, err := readGreeting(stream)
	if err != nil {
		return greeting{}, err
	}
	if err := l.target.Check(answer.from); err != nil {
		return greeting{}, err
	}
	if answer.lane != config.Lane {
		return greeting{}, errors.New("the other end is a member with another role")
	}
	return answer, nil
}

// linkHandler picks out the replies to calls, and passes on the rest.
type linkHandler struct{ *Link }

func (h linkHandler) Opened(c *Conn) {
	if opener, ok := h.pool.config.Handler.(Opener); ok {
		opener.Opened(c)
	}
}

func (h linkHandler) Handle(c *Conn, id uint64, m msg.Message) {
	if id&callBit != 0 {
		if replies := h.takeCall(id); replies != nil {
			replies <- m
		}
	} else if next := h.pool.config.Handler; next != nil {
		next.Handle(c, id, m)
	}
}

func (h linkHandler) Closed(c *Conn) {
	h.conn.Store(nil)
	if next := h.pool.config.Handler; next != nil {
		next.Closed(c)
	}
}
