package wire_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

type handler struct {
	handle func(c *wire.Conn, id uint64, m msg.Message)
	closed chan struct{}
}

func (h handler) Handle(c *wire.Conn, id uint64, m msg.Message) { h.handle(c, id, m) }

func (h handler) Closed(*wire.Conn) {
	select {
	case h.closed <- struct{}{}:
	default:
	}
}

var echo = handler{handle: func(c *wire.Conn, id uint64, m msg.Message) { _ = c.SendNow(id, m) }}

func serve(t testing.TB, addr string, security wire.Security, h wire.Handler) (bound string, stop func()) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { _ = wire.Serve(ctx, listener, security, map[wire.Lane]wire.Handler{wire.Search: h}) })
	stop = func() { cancel(); wg.Wait() }
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func dial(t testing.TB, addr string, config wire.PoolConfig) *wire.Link {
	pool := wire.NewPool(config)
	t.Cleanup(pool.Close)
	return pool.Link(wire.Target{Address: addr})
}

func awaitUp(t testing.TB, link *wire.Link) {
	for deadline := time.Now().Add(time.Minute); !link.Up(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the link never came up")
		}
	}
}

func newSecurity(t testing.TB) wire.Security {
	_, member := credstest.New(t)
	return wire.Security{Server: member.PeerTLS(), Client: member.PeerTLS()}
}

// Messages of up to 2 MiB overfill the socket, so SendNow must leave a backlog
// and later messages must queue behind it.
func TestEachSendersMessagesArriveWholeAndInOrder(t *testing.T) {
	const senders, each = 4, 300
	text := func(n uint64) string {
		if n%100 == 0 {
			return strings.Repeat("x", 2<<20)
		}
		return strings.Repeat("y", int(n%each))
	}
	for name, security := range map[string]wire.Security{"plain": {}, "tls": newSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			addr, _ := serve(t, "127.0.0.1:0", security, echo)
			var received sync.WaitGroup
			received.Add(senders * each)
			var next [senders]uint64
			link := dial(t, addr, wire.PoolConfig{Security: security, Lane: wire.Search, Timeout: time.Minute,
				Handler: handler{handle: func(_ *wire.Conn, id uint64, m msg.Message) {
					if id%each != next[id/each] || m.(*msg.Error).Text != text(id) {
						t.Errorf("message %d is out of place or changed", id)
					}
					next[id/each]++
					received.Done()
				}}})
			awaitUp(t, link)
			for s := range uint64(senders) {
				go func() {
					for id := s * each; id < (s+1)*each; id++ {
						send := []func(uint64, msg.Message) error{link.SendNow, link.SendNow, link.Send}[id%3]
						if err := send(id, &msg.Error{Text: text(id)}); err != nil {
							t.Error(err)
							received.Done()
						}
					}
				}()
			}
			received.Wait()
		})
	}
}

func TestMessagesOfAFewTLSRecordsOutlastAFullSocket(t *testing.T) {
	const messages = 150
	text := func(id uint64) string { return strings.Repeat(string(rune('a'+id%26)), int(15<<10+id*800)) }
	security, release, whole := newSecurity(t), make(chan struct{}), make(chan bool, messages)
	addr, _ := serve(t, "127.0.0.1:0", security, handler{handle: func(_ *wire.Conn, id uint64, m msg.Message) {
		<-release
		whole <- m.(*msg.Error).Text == text(id)
	}})
	link := dial(t, addr, wire.PoolConfig{Security: security, Lane: wire.Search, Timeout: time.Minute})
	awaitUp(t, link)
	conn := link.Conn()
	for id := range uint64(messages) {
		if err := conn.SendNow(id, &msg.Error{Text: text(id)}); err != nil {
			t.Error(err)
		}
	}
	close(release)
	for id := range messages {
		select {
		case ok := <-whole:
			if !ok {
				t.Fatalf("message %d has changed", id)
			}
		case <-conn.Done():
			t.Fatalf("the connection ended before message %d", id)
		}
	}
}

func TestALinkRedialsAfterItsServerReturns(t *testing.T) {
	// Any outgoing connection could take an ephemeral port while the server is away.
	addr, stop := serve(t, clustertest.Address(clustertest.Ports(t, 1)), wire.Security{}, echo)
	closed := make(chan struct{}, 1)
	link := dial(t, addr, wire.PoolConfig{Lane: wire.Search, Handler: handler{closed: closed}})
	awaitUp(t, link)
	stop()
	<-closed
	if err := link.Send(1, &msg.Ping{}); !errors.Is(err, wire.ErrDown) {
		t.Fatalf("Send on a broken link: %v", err)
	}
	serve(t, addr, wire.Security{}, echo)
	awaitUp(t, link)
	if _, err := link.Call(t.Context(), &msg.Error{Text: "again"}); err == nil || err.Error() != "again" {
		t.Fatalf("Call returned %v", err)
	}
}

func TestAStuckReaderNeverBlocksTheSender(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	addr, _ := serve(t, "127.0.0.1:0", wire.Security{}, handler{handle: func(*wire.Conn, uint64, msg.Message) { <-release }})
	link := dial(t, addr, wire.PoolConfig{Lane: wire.Search})
	awaitUp(t, link)
	conn, big := link.Conn(), &msg.Error{Text: strings.Repeat("x", 1<<20)}
	for sent := 0; conn.SendNow(1, big) == nil; sent++ {
		if sent<<20 > 2*wire.MaxQueuedBytes {
			t.Fatal("the queue has no bound")
		}
	}
	<-conn.Done()
}

func TestASilentConnectionIsDropped(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	addr, _ := serve(t, "127.0.0.1:0", wire.Security{}, handler{handle: func(*wire.Conn, uint64, msg.Message) { <-release }})
	link := dial(t, addr, wire.PoolConfig{Lane: wire.Search, Heartbeat: 10 * time.Millisecond, Timeout: 100 * time.Millisecond})
	if _, err := link.Call(t.Context(), &msg.Error{}); !errors.Is(err, wire.ErrDown) {
		t.Fatalf("Call returned %v", err)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	ours, theirs := newSecurity(t), newSecurity(t)
	foreignCertificate := ours.Client.Clone()
	foreignCertificate.GetClientCertificate = theirs.Client.GetClientCertificate
	noCertificate := ours.Client.Clone()
	noCertificate.GetClientCertificate = nil

	addr, _ := serve(t, "127.0.0.1:0", ours, handler{handle: func(*wire.Conn, uint64, msg.Message) { t.Error("a stranger was heard") }})
	for name, config := range map[string]wire.PoolConfig{
		"no TLS":              {Lane: wire.Search},
		"another cluster":     {Lane: wire.Search, Security: theirs},
		"foreign certificate": {Lane: wire.Search, Security: wire.Security{Client: foreignCertificate}},
		"no certificate":      {Lane: wire.Search, Security: wire.Security{Client: noCertificate}},
		"another role's lane": {Lane: wire.Control, Security: ours},
	} {
		if _, err := dial(t, addr, config).Call(t.Context(), &msg.Error{}); !errors.Is(err, wire.ErrDown) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
