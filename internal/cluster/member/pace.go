package member

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/base/gosched"
)

// In a flood, every client opens more connections at once. These are about what
// one costs: to accept it and read its first bytes, and its TLS handshake.
const acceptCost, handshakeCost = 100 * time.Microsecond, 500 * time.Microsecond

// StartPacer returns a pacer that lasts until Close. It gives way to handshakes,
// since clients go on opening more connections while those wait.
func (e *Env) StartPacer() (*gosched.Pacer, error) {
	p, err := gosched.StartPacer(e.handshakes)
	if err != nil {
		return nil, err
	}
	e.closers = append(e.closers, p.Close)
	return p, nil
}

// PaceHandshakes makes config's handshakes wait for a processor, and returns it.
func (e *Env) PaceHandshakes(config *tls.Config) *tls.Config {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		return nil, e.handshakes.Wait(hello.Context(), fair.Flow{Caller: host}, time.Now(), handshakeCost)
	}
	return config
}

// PaceAccepts returns a listener that waits for a processor before each connection.
// It outruns the handshakes, so a crowd waits for those, where hosts alternate.
func (e *Env) PaceAccepts(listener net.Listener) net.Listener {
	return pacedListener{listener, e.accepts}
}

type pacedListener struct {
	net.Listener
	pacer *gosched.Pacer
}

func (l pacedListener) Accept() (net.Conn, error) {
	if err := l.pacer.Wait(context.Background(), fair.Flow{}, time.Now(), acceptCost); err != nil {
		return nil, err
	}
	return l.Listener.Accept()
}
