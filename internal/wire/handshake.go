package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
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

// Version is the protocol's version. Both ends must have the same.
const Version = 1

const (
	magic            = "SHLT"
	handshakeTimeout = 10 * time.Second
)

var errNotLoopback = errors.New("members need credentials to talk beyond loopback")

// greeting is the first thing that each end sends.
func greeting(lane Lane) []byte { return append([]byte(magic), Version, byte(lane)) }

func readGreeting(r io.Reader) (Lane, error) {
	var b [len(magic) + 2]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return 0, fmt.Errorf("no greeting (do both members have the same credentials?): %w", err)
	}
	if string(b[:len(magic)]) != magic {
		return 0, errors.New("the other end is not a member (do both have the same credentials?)")
	}
	if version := b[len(magic)]; version != Version {
		return 0, fmt.Errorf("the other end speaks protocol version %d, and this one %d", version, Version)
	}
	return Lane(b[len(magic)+1]), nil
}

// handshake secures tcp with config, if any, and runs greet over the result.
// It closes tcp on failure.
func handshake(tcp *net.TCPConn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn, greet func(net.Conn) error) (c *Conn, err error) {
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
	if err := greet(stream); err != nil {
		return nil, err
	}
	return newConn(sock, stream), tcp.SetDeadline(time.Time{})
}
