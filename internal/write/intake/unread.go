package intake

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/contain"
)

// The unread bytes of a request that is held back fill its HTTP/2 connection's window, and the other requests there then get
// no bodies. A window for all streams would let each connection take much memory. So a connection has just one stream's window
// to spare for requests that wait, and all connections together have a bound too.
// Any other requests are read ahead meanwhile, into memory that all connections share, or else are refused.

const (
	// inWindowsBytes bounds what waits in the windows of all connections.
	inWindowsBytes = 128 << 20
	// aheadBytes bounds what has been read ahead. One token gets three quarters.
	aheadBytes      = 192 << 20
	tokenAheadBytes = aheadBytes / 4 * 3
	aheadPieceBytes = 32 << 10
	// waiterBytes is the memory of a request that waits, beside its body.
	waiterBytes = 32 << 10
	// aheadAfter is how long a wait may be, and still not be worth a copy.
	aheadAfter = 5 * time.Millisecond
)

var errTooManyWaiting = errors.New("too many HTTP/2 requests are waiting")

// unreadBodies accounts for the bodies of all HTTP/2 requests that wait.
type unreadBodies struct {
	inWindows byteBudget // by connection
	ahead     byteBudget // by token
}

// byteBudget counts bytes by name.
type byteBudget struct {
	mu     sync.Mutex
	total  int
	byName map[string]int
}

// take adds bytes if that keeps the name within each, and the total within all, unless that is 0.
func (t *byteBudget) take(name string, bytes, each, all int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName[name]+bytes > each || all > 0 && t.total+bytes > all {
		return false
	}
	if t.byName == nil {
		t.byName = map[string]int{}
	}
	t.total += bytes
	t.byName[name] += bytes
	return true
}

// room returns the most that take would add.
func (t *byteBudget) room(name string, each, all int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(each-t.byName[name], all-t.total)
}

func (t *byteBudget) give(name string, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.total -= bytes
	t.byName[name] -= bytes
	if t.byName[name] == 0 {
		delete(t.byName, name)
	}
}

// heldBody is a body whose request may have to wait before all of it has been read.
type heldBody struct {
	from        io.Reader
	all         *unreadBodies
	conn, token string
	length      int // -1 if unknown
	// window is how much of it may arrive unread, or 0 if that holds up no other request. spare is the connection's room for such bytes.
	window, spare int

	pieces  [][]byte // read ahead
	charged int
	err     error // from's, which follows the pieces
}

// hold wraps an upload's body. The caller must close the result.
func (all *unreadBodies) hold(r *http.Request, u upload, token string) *heldBody {
	b := &heldBody{from: u.body, all: all, conn: r.RemoteAddr, token: token, length: u.length}
	server, _ := r.Context().Value(http.ServerContextKey).(*http.Server)
	if r.ProtoMajor != 2 || server == nil || server.HTTP2 == nil {
		return b
	}
	config := server.HTTP2
	if streams := config.MaxConcurrentStreams; streams > 0 && streams*config.MaxReceiveBufferPerStream <= config.MaxReceiveBufferPerConnection {
		return b
	}
	b.window, b.spare = config.MaxReceiveBufferPerStream, config.MaxReceiveBufferPerConnection-config.MaxReceiveBufferPerStream
	if u.length >= 0 {
		b.window = min(b.window, u.length)
	}
	return b
}

func (b *heldBody) Read(p []byte) (n int, err error) {
	if len(b.pieces) == 0 {
		b.close()
		if b.err == nil {
			n, b.err = b.from.Read(p)
		}
		return n, b.err
	}
	n = copy(p, b.pieces[0])
	b.pieces[0] = b.pieces[0][n:]
	if len(b.pieces[0]) == 0 {
		b.pieces[0], b.pieces = nil, b.pieces[1:]
	}
	return n, nil
}

// close gives up what has been read ahead.
func (b *heldBody) close() {
	if b.charged > 0 {
		b.all.ahead.give(b.token, b.charged)
		b.pieces, b.charged = nil, 0
	}
}

// isHopeless reports whether the request is one of a flood that has used up its room. It is not worth a place in any
// queue: thousands would be on their way in and out at once, each with its memory.
func (b *heldBody) isHopeless() bool {
	return b.window > 0 && b.all.inWindows.room(b.conn, b.spare+waiterBytes, inWindowsBytes) < b.window+waiterBytes &&
		b.all.ahead.room(b.token, tokenAheadBytes, aheadBytes) < waiterBytes+aheadPieceBytes
}

// await runs wait, which must end with its context, and keeps the connection's window open meanwhile.
func (b *heldBody) await(ctx context.Context, wait func(context.Context) error) error {
	if b.window == 0 || b.err != nil {
		return wait(ctx)
	}
	if b.all.inWindows.take(b.conn, b.window+waiterBytes, b.spare+waiterBytes, inWindowsBytes) {
		defer b.all.inWindows.give(b.conn, b.window+waiterBytes)
		return wait(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waited := make(chan error, 1)
	go func() {
		if bug := contain.Catch(func() { waited <- wait(ctx) }); bug != nil {
			bug.Log(nil)
			waited <- retry(bug)
		}
	}()
	select {
	case err := <-waited:
		return err
	case <-time.After(aheadAfter):
	}
	for len(waited) == 0 && b.err == nil {
		if !b.readAhead() {
			cancel()
			if <-waited != nil {
				return retry(errTooManyWaiting)
			}
			return nil
		}
	}
	return <-waited
}

// readAhead reads one piece, unless there is no room for it.
func (b *heldBody) readAhead() bool {
	size := aheadPieceBytes
	if b.length >= 0 {
		size = min(size, b.length+1) // to see the end
	}
	charge := size
	if b.charged == 0 {
		charge += waiterBytes
	}
	if !b.all.ahead.take(b.token, charge, tokenAheadBytes, aheadBytes) {
		return false
	}
	b.charged += charge
	piece, filled := make([]byte, size), 0
	for filled < size && b.err == nil {
		var n int
		n, b.err = b.from.Read(piece[filled:])
		filled += n
	}
	b.pieces = append(b.pieces, piece[:filled])
	return true
}
