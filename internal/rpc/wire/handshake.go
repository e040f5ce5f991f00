package wire

import (
	"crypto/tls"
	"errors"
	"net"
	"time"
)

// Lane is a kind of traffic. Each has its own connections, so that bulk bytes
// never queue ahead of a search.
type Lane uint8

// The lanes.
const (
	Search  Lane = iota + 1 // gateway to node
	Ingest                  // gateway to node
	Peer                    // node to node: barriers
	Bulk                    // node to node: repair
	Control                 // any member to control
)

// Security holds a member's mutual TLS settings. The zero value is plain TCP,
// which works on loopback only.
type Security struct {
	Server, Client *tls.Config
	// Fake is set only by the simulation.
	Fake Fake
}

const handshakeTimeout = 10 * time.Second

var errNotLoopback = errors.New("members need credentials to talk beyond loopback")

// handshake secures tcp with config, if any, and runs greet over the result,
// which returns the other end's greeting. It closes tcp on failure.
func handshake(tcp *net.TCPConn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn, greet func(net.Conn) (greeting, error)) (c *Conn, err error) {
	defer func() {
		if err != nil {
			tcp.Close()
		}
	}()
	sock, err := newSocket(tcp)
	if err != nil {
		return nil, err
	}
	var stream net.Conn = sock
	if config != nil {
		stream = wrap(sock, config)
	} else if addr, ok := tcp.RemoteAddr().(*net.TCPAddr); !ok || !addr.IP.IsLoopback() {
		return nil, errNotLoopback
	}
	if err := tcp.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	heard, err := greet(stream)
	if err != nil {
		return nil, err
	}
	c = newConn(sock, stream)
	c.greeting = heard
	return c, tcp.SetDeadline(time.Time{})
}
