package intake

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/guard"
)

// Port is a listener of its own, for a protocol that is not HTTP/1.
type Port struct {
	Listener net.Listener
	// TLS is nil for a plain port.
	TLS *tls.Config
	// Authorize admits a peer and names it. Nil admits everyone. It is asked
	// again for every request or batch, so that a revocation takes effect.
	Authorize func(Peer) (caller string, err error)
}

// Peer is what is known about a sender.
type Peer struct {
	Addr          net.Addr
	Authorization string               // gRPC only
	TLS           *tls.ConnectionState // nil on a plain port
}

// authorize returns the name under which a peer shares memory with others.
func (p Port) authorize(peer Peer) (string, *refusal) {
	host, _, _ := net.SplitHostPort(peer.Addr.String())
	if p.Authorize == nil {
		return host, nil
	}
	name, err := p.Authorize(peer)
	if refused, ok := errors.AsType[*guard.Refusal](err); ok {
		return "", &refusal{refused.Status, refused.Text}
	} else if err != nil {
		return "", &refusal{http.StatusUnauthorized, err.Error()}
	}
	return name + "@" + host, nil
}

const (
	// maxConnections is for each port: two from each of 4,000 hosts, twice
	// over. Further senders wait in the kernel's queue.
	maxConnections   = 16384
	handshakeTimeout = 10 * time.Second
	// drainTimeout is how long a stopping gateway goes on saving what it has read.
	drainTimeout = 5 * time.Second
)

// serveConnections runs serve for each connection until ctx ends, and waits for them.
func (p Port) serveConnections(ctx context.Context, serve func(net.Conn, Peer)) error {
	defer context.AfterFunc(ctx, func() { p.Listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	slots := make(chan struct{}, maxConnections)
	for {
		slots <- struct{}{}
		conn, err := p.Listener.Accept()
		if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			if conn != nil {
				conn.Close()
			}
			return nil
		}
		if err != nil { // most likely out of file descriptors, which passes
			<-slots
			time.Sleep(100 * time.Millisecond)
			continue
		}
		connections.Go(func() {
			defer func() { conn.Close(); <-slots }()
			peer := Peer{Addr: conn.RemoteAddr()}
			if p.TLS != nil {
				secure := tls.Server(conn, p.TLS)
				handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
				defer cancel()
				if secure.HandshakeContext(handshake) != nil {
					return
				}
				conn, peer.TLS = secure, new(secure.ConnectionState())
			}
			serve(conn, peer)
		})
	}
}
