// Package fakewire joins links to handlers in memory. A test of members can
// then run in a synctest bubble, whose clock a wait for a socket would stop.
package fakewire

import (
	"context"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Network is a wire.Fake that loses and delays nothing. Each link connects once.
type Network struct {
	t       testing.TB
	servers map[string]*server
}

type server struct {
	handler wire.Handler
	alive   context.Context
	conns   sync.WaitGroup
	dialled sync.Map // *wire.FakeConn → nil
}

// New returns a Network whose connections end with the test.
func New(t testing.TB) *Network { return &Network{t: t, servers: map[string]*server{}} }

// Serve gives an address to a handler, before any link is made. stop breaks its connections.
func (n *Network) Serve(address string, handler wire.Handler) (stop func()) {
	alive, kill := context.WithCancel(n.t.Context())
	s := &server{handler: handler, alive: alive}
	n.servers[address] = s
	stop = func() { kill(); s.conns.Wait() }
	n.t.Cleanup(stop)
	return stop
}

// Watch implements wire.Fake.
func (n *Network) Watch(l *wire.Link) {
	s := n.servers[l.Target().Address]
	requests, replies := make(stream, streamFrames), make(stream, streamFrames)
	s.conns.Go(func() { n.deliver(s.alive, requests, wire.AcceptFake(s.handler, replies.send)) })
	s.conns.Go(func() {
		dialled := l.ConnectFake(requests.send)
		s.dialled.Store(&dialled, nil)
		n.deliver(s.alive, replies, dialled)
	})
}

// Ping ends the silence of every link to an address.
func (n *Network) Ping(address string) {
	for conn := range n.servers[address].dialled.Range {
		conn.(*wire.FakeConn).Hear()
	}
}

// streamFrames is more frames than any test has under way. Past it a sender waits.
const streamFrames = 4096

// stream is one direction of a connection.
type stream chan frame

type frame struct {
	id   uint64
	kind msg.Kind
	data []byte
}

func (s stream) send(id uint64, m msg.Message) { s <- frame{id, m.Kind(), pb.Append(nil, m)} }

func (n *Network) deliver(ctx context.Context, from stream, to wire.FakeConn) {
	defer to.Break()
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-from:
			m, err := msg.Decode(f.kind, f.data)
			if err != nil {
				n.t.Error(err)
				return
			}
			to.Deliver(f.id, m)
		}
	}
}
