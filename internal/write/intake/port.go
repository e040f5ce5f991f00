package intake

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/contain"
)

// Port is a listener of its own, for a protocol that is not HTTP/1.
type Port struct {
	// Listener must bound the connections. If it is connlimit's, it is told which are admitted.
	Listener net.Listener
	// TLS is nil for a plain port.
	TLS *tls.Config
	// Authorize admits a peer and names it, as Config.Caller would over HTTP.
	// Nil admits everyone. It is asked again for every request or batch, so
	// that a revocation takes effect.
	Authorize func(Peer) (caller string, err error)
	// Watch, which may be nil, returns a context that ends when an admitted peer is revoked or expires.
	Watch func(context.Context, Peer) (_ context.Context, stop func())
	// HandshakeFailed, which may be nil, is told why a syslog or RELP sender could not connect.
	HandshakeFailed func(net.Addr, error)
}

// Peer is what is known about a sender.
type Peer struct {
	Addr          net.Addr
	Authorization string               // gRPC only
	TLS           *tls.ConnectionState // nil on a plain port
}

// authorize returns the name under which a peer shares memory with others.
func (p Port) authorize(peer Peer) (string, *refusal) {
	if p.Authorize == nil {
		return guard.CallerName(creds.Grant{}, peer.Addr.String()), nil
	}
	name, err := p.Authorize(peer)
	if refused, ok := errors.AsType[*guard.Refusal](err); ok {
		return "", &refusal{refused.Status, refused.Text}
	} else if err != nil {
		return "", &refusal{http.StatusUnauthorized, err.Error()}
	}
	return name, nil
}

// watch is Watch, for any port.
func (p Port) watch(ctx context.Context, peer Peer) (_ context.Context, stop func()) {
	if p.Watch == nil {
		return context.WithCancel(ctx)
	}
	return p.Watch(ctx, peer)
}

const (
	handshakeTimeout = 10 * time.Second
	// drainTimeout is how long a stopping gateway goes on saving what it has read.
	drainTimeout = 5 * time.Second
)

// serveConnections runs serve for each connection until ctx ends, and waits for them. A panic closes its own connection.
func (p Port) serveConnections(ctx context.Context, log *slog.Logger, serve func(net.Conn, Peer)) error {
	defer context.AfterFunc(ctx, func() { p.Listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		conn, err := p.Listener.Accept()
		if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			if conn != nil {
				conn.Close()
			}
			return nil
		}
		if err != nil { // most likely out of file descriptors, which passes
			time.Sleep(100 * time.Millisecond)
			continue
		}
		connections.Go(func() {
			if bug := contain.Catch(func() { p.serveConnection(ctx, conn, serve) }); bug != nil {
				bug.Log(log)
			}
		})
	}
}

func (p Port) serveConnection(ctx context.Context, conn net.Conn, serve func(net.Conn, Peer)) {
	defer func() { conn.Close() }() // which may be the TLS connection by then
	peer := Peer{Addr: conn.RemoteAddr()}
	if p.TLS != nil {
		secure := tls.Server(conn, p.TLS)
		handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := secure.HandshakeContext(handshake); err != nil {
			if p.HandshakeFailed != nil {
				p.HandshakeFailed(peer.Addr, err)
			}
			return
		}
		conn, peer.TLS = secure, new(secure.ConnectionState())
	}
	serve(conn, peer)
}
