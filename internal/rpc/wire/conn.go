package wire

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Handler receives a connection's messages. Its methods run on that
// connection's reader, one at a time, and must not block.
type Handler interface {
	// Handle may keep m. A reply reuses id.
	Handle(c *Conn, id uint64, m msg.Message)
	// Closed is the last call for c. On a Link, it returns before the next
	// connection can send anything.
	Closed(c *Conn)
}

// Opener is a Handler that also wants to hear of each new connection.
type Opener interface {
	Opened(c *Conn)
}

// ErrDown means that the message was not sent, for want of a connection.
var ErrDown = errors.New("no connection")

// MaxQueuedBytes bounds what waits to be written on one connection: two of the
// largest frames. Past it the connection closes, since dropping one message
// would leave a gap. Senders of bulk data stay below it by watching Queued, or with Offer.
const MaxQueuedBytes = 2 * MaxFrameBytes

// offerBytes bounds the queue for Offer. The rest is for the small messages that take the place of those refused.
const offerBytes = MaxQueuedBytes / 8 * 7

// ErrNoRoom means that an offered message was not sent, and that the connection is still open.
var ErrNoRoom = errors.New("too much is waiting to be sent on the connection")

const (
	readBufferBytes = 8 << 10
	// A gateway has a few thousand connections, so each keeps little.
	keptBufferBytes = 8 << 10
	// Larger write buffers, up to this size, are shared through largeBuffers.
	largeBufferBytes = 2 << 20
)

var largeBuffers sync.Pool

// Conn is one established connection. Its methods are safe for concurrent use.
type Conn struct {
	// Value is the Handler's, for state that belongs to this connection.
	Value any

	sock   *socket
	stream net.Conn // sock, or TLS over it
	link   *Link
	// greeting is what the other end said when the connection opened.
	greeting greeting
	heard    atomic.Int64 // monotonic(), at the last bytes received
	queued   atomic.Int64
	wake     chan struct{}
	done     chan struct{}
	fake     func(id uint64, m msg.Message) // in place of sock: see Fake

	// Only the reader's goroutine uses these. deferred holds the functions given to Defer, which have waited for deferredBytes.
	deferred      []func()
	deferredBytes int

	mu      sync.Mutex
	pending []byte // frames that no write has taken yet
	spare   []byte
	// writing is set while some goroutine is emptying pending.
	writing bool
	closed  bool
	// flushAt is when flushTimer sends what is pending, by monotonic, or 0.
	flushAt    int64
	flushTimer *time.Timer
}

var processStart = time.Now()

func monotonic() int64 { return int64(time.Since(processStart)) }

func newConn(sock *socket, stream net.Conn) *Conn {
	c := &Conn{sock: sock, stream: stream, wake: make(chan struct{}, 1), done: make(chan struct{})}
	c.heard.Store(monotonic())
	return c
}

// Link returns the link that dialled c, or nil if c was accepted.
func (c *Conn) Link() *Link { return c.link }

// Peer returns who the other end said it was, in its greeting.
func (c *Conn) Peer() Identity { return c.greeting.from }

// Dialled returns the address by which the other end reached an accepted connection.
func (c *Conn) Dialled() string { return c.greeting.address }

// RemoteAddr returns the other end's address.
func (c *Conn) RemoteAddr() net.Addr { return c.sock.RemoteAddr() }

// Queued returns the bytes sent that the kernel has yet to take.
func (c *Conn) Queued() int { return int(c.queued.Load()) }

// Done is closed when the connection is.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Send encodes m and leaves the writing to the connection's own goroutine,
// which joins messages sent close together into one write.
func (c *Conn) Send(id uint64, m msg.Message) error {
	defer c.Flush()
	return c.Hold(id, m)
}

// SendNow is Send, except that it writes from the caller's goroutine when the
// connection is idle. That spends a system call here to save a wake-up.
func (c *Conn) SendNow(id uint64, m msg.Message) error {
	defer c.FlushNow()
	return c.Hold(id, m)
}

// Hold encodes m, to leave with the next write. The caller must see to it that
// a Flush follows soon.
func (c *Conn) Hold(id uint64, m msg.Message) error { return c.hold(id, m, false) }

// Offer is Hold for a message that the receiver can ask for again. If there is no room, the connection stays open.
func (c *Conn) Offer(id uint64, m msg.Message) error { return c.hold(id, m, true) }

func (c *Conn) hold(id uint64, m msg.Message, offered bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrDown
	}
	if c.fake != nil {
		c.fake(id, m)
		return nil
	}
	if c.pending == nil {
		if large, ok := largeBuffers.Get().(*[]byte); ok {
			c.pending = *large
		}
	}
	before := len(c.pending)
	c.pending = appendFrame(c.pending, id, m)
	size := len(c.pending) - before
	if offered && (c.Queued()+size > offerBytes || size-headerSize > MaxFrameBytes) {
		c.pending = c.pending[:before]
		return ErrNoRoom
	}
	if c.queued.Add(int64(size)) > MaxQueuedBytes || size-headerSize > MaxFrameBytes {
		c.closeLocked()
		return fmt.Errorf("%w: no room for a %T of %d bytes", ErrDown, m, size)
	}
	return nil
}

// Flush sends what is held, in the manner of Send.
func (c *Conn) Flush() {
	if c.startWriting() {
		c.wake <- struct{}{}
	}
}

// FlushNow sends what is held, in the manner of SendNow.
func (c *Conn) FlushNow() {
	if !c.startWriting() {
		return
	}
	c.sock.hurry(true)
	c.writePending()
	if behind := c.sock.hurry(false); behind || !c.finishWriting() {
		c.wake <- struct{}{}
	}
}

// FlushWithin sends what is held after d, unless a write has taken it by then.
func (c *Conn) FlushWithin(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := monotonic() + int64(d)
	if len(c.pending) == 0 || c.flushAt != 0 && c.flushAt <= at {
		return
	}
	c.flushAt = at
	if c.flushTimer == nil {
		c.flushTimer = time.AfterFunc(d, c.FlushNow)
	} else {
		c.flushTimer.Reset(d)
	}
}

// startWriting reports whether the duty of writing has fallen to the caller.
func (c *Conn) startWriting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing || len(c.pending) == 0 {
		return false
	}
	c.writing = true
	return true
}

func (c *Conn) writePending() {
	c.mu.Lock()
	out := c.pending
	c.pending, c.spare = c.spare[:0], nil
	if c.flushAt != 0 {
		c.flushAt = 0
		c.flushTimer.Stop()
	}
	c.mu.Unlock()
	if len(out) > 0 {
		if err := c.sock.send(c.stream, out); err != nil {
			c.Close()
		}
		c.queued.Add(-int64(len(out)))
	}
	if cap(out) <= keptBufferBytes {
		c.spare = out // only the holder of the duty touches spare
	} else if cap(out) <= largeBufferBytes {
		largeBuffers.Put(new(out[:0]))
	}
}

// finishWriting gives up the duty of writing, unless there is more to write.
func (c *Conn) finishWriting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = len(c.pending) > 0
	return !c.writing
}

func (c *Conn) writeLoop() {
	for {
		select {
		case <-c.done:
			return
		case <-c.wake:
		}
		if err := c.sock.drain(); err != nil {
			c.Close()
		}
		c.writePending()
		for !c.finishWriting() {
			c.writePending()
		}
	}
}

// Close ends the connection, dropping what is still queued.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked()
}

func (c *Conn) closeLocked() {
	if !c.closed {
		c.closed, c.pending = true, nil
		close(c.done)
		if c.fake == nil {
			c.sock.Close()
		}
	}
}

// hearing notes when bytes arrive, so that a long frame is not silence.
type hearing struct{ *Conn }

func (h hearing) Read(p []byte) (int, error) {
	n, err := h.stream.Read(p)
	if n > 0 {
		h.heard.Store(monotonic())
	}
	return n, err
}

// run delivers messages to h until the connection ends, and says why it did.
func (c *Conn) run(h Handler) error {
	var writer sync.WaitGroup
	writer.Go(c.writeLoop)
	defer h.Closed(c)
	defer writer.Wait()
	defer c.Close()
	if opener, ok := h.(Opener); ok {
		opener.Opened(c)
	}
	buffer := bufio.NewReaderSize(hearing{c}, readBufferBytes)
	frames := frameReader{r: buffer, opaque: c.link != nil && c.link.pool.config.Opaque}
	for {
		id, m, err := frames.next()
		if err != nil {
			return err
		}
		switch m.(type) {
		case *msg.Ping:
			_ = c.SendNow(id, &msg.Pong{}) // a closed connection ends the next read
		case *msg.Pong:
		default:
			h.Handle(c, id, m)
		}
		if len(c.deferred) > 0 && !c.moreCameTogether(buffer) {
			c.runDeferred()
		}
	}
}
