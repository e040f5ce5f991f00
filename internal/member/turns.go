package member

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/shardlight/shardlight/internal/turn"
)

// In a flood, every client opens more connections at once. These are about what
// one costs: to accept it and read its first bytes, and its TLS handshake.
const acceptCost, handshakeCost = 100 * time.Microsecond, 500 * time.Microsecond

// StartTurns returns a queue that lasts until Close. It gives way to handshakes,
// since clients go on opening more connections while those wait.
func (e *Env) StartTurns() (*turn.Queue, error) {
	q, err := turn.Start(e.handshakes)
	if err == nil {
		e.turns, e.closers = append(e.turns, q), append(e.closers, q.Close)
	}
	return q, err
}

// HandshakeInTurns makes config's handshakes take turns, and returns it.
func (e *Env) HandshakeInTurns(config *tls.Config) *tls.Config {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		return nil, e.handshakes.Wait(hello.Context(), host, time.Now(), handshakeCost)
	}
	return config
}

// AcceptInTurns returns a listener that takes a turn for each connection. It
// outruns the handshakes, so a crowd waits for those, where hosts alternate.
func (e *Env) AcceptInTurns(listener net.Listener) net.Listener {
	return turnListener{listener, e.accepts}
}

type turnListener struct {
	net.Listener
	turns *turn.Queue
}

func (l turnListener) Accept() (net.Conn, error) {
	if err := l.turns.Wait(context.Background(), "", time.Now(), acceptCost); err != nil {
		return nil, err
	}
	return l.Listener.Accept()
}
