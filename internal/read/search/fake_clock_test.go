package search

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// onFakeClock runs a test on a rig whose time passes only while all its goroutines wait.
// A deadline then costs no time, and work takes none, however busy the machine is.
// Such a rig has no sockets, since a wait for one would stop the clock.
func onFakeClock(t *testing.T, c rigConfig, test func(t *testing.T, r *rig)) {
	t.Helper()
	work, done := make(chan func()), make(chan struct{})
	defer close(work)
	go func() {
		for f := range work {
			f()
			done <- struct{}{}
		}
	}()
	outside := func(f func()) { work <- f; <-done }
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Second - fanout.Now()) // A bubble begins long before the fan-outs' clock does.
		c.network = &fakeNetwork{t: t, nodes: map[string]*fakeNode{}, outside: outside}
		r := newRig(t, c)
		synctest.Wait() // The gateway connects.
		test(t, r)
	})
}

// fakeNetwork joins links to nodes in memory. A link connects once, to a node that is already served.
type fakeNetwork struct {
	t     *testing.T
	nodes map[string]*fakeNode
	// outside runs a function outside the bubble. Sealing must run there: its compressors
	// are pooled for all tests, and each has a channel, which no bubble may share.
	outside func(func())
}

type fakeNode struct {
	handler wire.Handler
	alive   context.Context
	conns   sync.WaitGroup
}

func (n *fakeNetwork) serveNode(address string, handler wire.Handler) (stop func()) {
	alive, kill := context.WithCancel(n.t.Context())
	node := &fakeNode{handler: handler, alive: alive}
	n.nodes[address] = node
	return func() { kill(); node.conns.Wait() }
}

// Watch implements wire.Fake.
func (n *fakeNetwork) Watch(l *wire.Link) {
	node := n.nodes[l.Target().Address]
	requests, replies := newFakeStream(), newFakeStream()
	node.conns.Go(func() { n.deliver(node.alive, requests, wire.AcceptFake(node.handler, replies.send)) })
	node.conns.Go(func() { n.deliver(node.alive, replies, l.ConnectFake(requests.send)) })
}

// fakeStream is one direction of a connection. It has room for more frames than any test has under way.
type fakeStream chan fakeFrame

type fakeFrame struct {
	id   uint64
	kind msg.Kind
	data []byte
}

func newFakeStream() fakeStream { return make(fakeStream, 4096) }

func (s fakeStream) send(id uint64, m msg.Message) { s <- fakeFrame{id, m.Kind(), pb.Append(nil, m)} }

func (n *fakeNetwork) deliver(ctx context.Context, from fakeStream, to wire.FakeConn) {
	defer to.Break()
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-from:
			m, err := msg.Decode(frame.kind, frame.data)
			if err != nil {
				n.t.Error(err)
				return
			}
			to.Deliver(frame.id, m)
		}
	}
}

// serveOverPipes returns a client whose every request goes to the handler, through a real server.
func serveOverPipes(t fatal, handler http.Handler) *http.Client {
	listener := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return &http.Client{Transport: &http.Transport{DialContext: listener.dial}}
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.conns <- far
	return near, nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
