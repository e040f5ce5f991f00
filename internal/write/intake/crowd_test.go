package intake_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	logsv1 "go.opentelemetry.io/proto/otlp/collector/logs/v1"

	"github.com/shardlight/shardlight/internal/base/connlimit"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

// crowd is a listener for many connections, which are in memory.
type crowd struct {
	arrivals chan net.Conn
	closed   chan struct{}
	once     sync.Once
	clients  []net.Conn
	patient  bool // each client waits for the gateway to deal with the one before
	secure   bool // the clients speak HTTP/2 under TLS
}

func (c *crowd) Accept() (net.Conn, error) {
	select {
	case conn := <-c.arrivals:
		return conn, nil
	case <-c.closed:
		return nil, net.ErrClosed
	}
}

func (c *crowd) Close() error   { c.once.Do(func() { close(c.closed) }); return nil }
func (c *crowd) Addr() net.Addr { return &net.TCPAddr{} }

func (c *crowd) dial() net.Conn {
	client, server := net.Pipe()
	c.arrivals <- server
	c.clients = append(c.clients, client)
	if c.secure {
		return tls.Client(client, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}) //nolint:gosec // It is a pipe to this test's own server.
	}
	return client
}

// oldestIsClosed sends data on so many connections, with no time passing.
func (c *crowd) oldestIsClosed(connections int, data []byte) bool {
	ended := make([]chan struct{}, connections)
	for i := range ended {
		conn := c.dial()
		ended[i] = make(chan struct{})
		go func() { _, _ = io.Copy(io.Discard, conn); close(ended[i]) }()
		_, _ = conn.Write(data) // It fails if the gateway has closed it, as it may.
		if c.patient {
			synctest.Wait()
		}
	}
	synctest.Wait()
	select {
	case <-ended[0]:
		return true
	default:
		return false
	}
}

// serveCrowd serves a bounded port until stop is called.
func (g *gateway) serveCrowd(serve func(context.Context, intake.Port) error, secure *tls.Config) (c *crowd, stop func()) {
	c = &crowd{arrivals: make(chan net.Conn), closed: make(chan struct{})}
	ctx, cancel := context.WithCancel(g.t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = serve(ctx, intake.Port{Listener: connlimit.Bound(c, 16384), TLS: secure}) })
	return c, func() {
		for _, conn := range c.clients {
			conn.Close()
		}
		cancel()
		serving.Wait()
		time.Sleep(time.Minute) // for the timers of closed connections
	}
}

func TestHalfSentHandshakesOnASendersPortShareABoundedMemory(t *testing.T) {
	t.Parallel()
	const records, recordBytes = 3, 16 << 10
	// The start of a ClientHello of 65,535 bytes.
	hello := slices.Repeat(append([]byte{22, 3, 1, recordBytes >> 8, 0}, make([]byte, recordBytes)...), records)
	copy(hello[5:], []byte{1, 0, 0xff, 0xff})
	fitting := connlimit.SharedBytes / (len(hello) - connlimit.FreeBytes)
	secure, _ := testTLS(t)
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		for name, serve := range map[string]func(context.Context, intake.Port) error{
			"gRPC": g.service.ServeGRPC, "syslog": g.service.ServeSyslog, "RELP": g.service.ServeRELP,
		} {
			c, stop := g.serveCrowd(serve, secure)
			if c.oldestIsClosed(1, hello) || c.oldestIsClosed(fitting-1, hello) {
				t.Errorf("%s: a handshake was closed while there was room", name)
			}
			if !c.oldestIsClosed(fitting+1, hello) {
				t.Errorf("%s: the oldest is still open past the limit", name)
			}
			stop()
		}
	})
}

func TestAnAdmittedSenderIsNotChargedForWhatItSends(t *testing.T) {
	const size = 512 << 10
	const messages = connlimit.SharedBytes/size + 2
	message := strings.Repeat("x", size)
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		c, stop := g.serveCrowd(g.service.ServeSyslog, nil)
		defer stop()
		conn := c.dial()
		for range messages {
			if _, err := io.WriteString(conn, message+"\n"); err != nil {
				t.Fatal(err)
			}
		}
	})
	g := newGateway(t)
	bounded := func(ctx context.Context, port intake.Port) error {
		port.Listener = connlimit.Bound(port.Listener, 8)
		return g.service.ServeGRPC(ctx, port)
	}
	conn, err := grpc.NewClient(g.listen(bounded, intake.Port{}), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for i := range messages {
		if _, err := logsv1.NewLogsServiceClient(conn).Export(t.Context(), intaketest.OTLP([]line.Record{{Time: int64(i + 1), Message: message}})); err != nil {
			t.Fatal(err)
		}
	}
}

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

func http2Frame(kind, flags byte, stream uint32, payload string) string {
	head := binary.BigEndian.AppendUint32([]byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, flags}, stream)
	return string(head) + payload
}

func TestHalfSentHTTP2HeadersAreCountedAsDecoded(t *testing.T) {
	t.Parallel()
	// Each byte stands for "accept-encoding: gzip, deflate", which HTTP/2 counts as 60.
	const fields, fieldBytes = 1000, 60
	const connections = connlimit.SharedBytes * 3 / 2 / (fields * fieldBytes)
	data := []byte(http2Preface + http2Frame(4, 0, 0, "") + http2Frame(1, 0, 1, strings.Repeat("\x90", fields))) // HEADERS, with more to come
	secure, _ := testTLS(t)
	for _, config := range []*tls.Config{nil, secure} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			c, stop := g.serveCrowd(g.service.ServeGRPC, config)
			defer stop()
			c.secure = config != nil
			if c.oldestIsClosed(100, data) || !c.oldestIsClosed(connections, data) {
				t.Errorf("TLS %t: the oldest is closed early, or is still open after 96 MiB of half-sent headers", c.secure)
			}
		})
	}
}

func TestRequestsThatAStrangerKeepsWaitingAreCounted(t *testing.T) {
	// The window is 0, so no reply can be written. Each request is POST http /, and its cookies are 12 references to one of 3,000 bytes.
	const streams, cookies, cookieBytes = 15, 12, 3000
	const noWindow = "\x00\x04\x00\x00\x00\x00"
	data := http2Preface + http2Frame(4, 0, 0, noWindow)
	for i := range uint32(streams) {
		block := "\x83\x86\x84"
		if i == 0 {
			block += "\x60\x7f\xb9\x16" + strings.Repeat("c", cookieBytes)
		}
		data += http2Frame(1, 5, 2*i+1, block+strings.Repeat("\xbe", cookies))
	}
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		c, stop := g.serveCrowd(g.service.ServeGRPC, nil)
		defer stop()
		if !c.oldestIsClosed(connlimit.SharedBytes*3/2/(streams*cookies*cookieBytes), []byte(data)) {
			t.Error("the oldest is still open after 96 MiB of requests")
		}
	})
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		c, stop := g.serveCrowd(g.service.ServeGRPC, nil)
		defer stop()
		c.patient = true
		answered := strings.Replace(data, http2Frame(4, 0, 0, noWindow), http2Frame(4, 0, 0, ""), 1)
		if c.oldestIsClosed(connlimit.SharedBytes*3/2/(streams*cookies*cookieBytes), []byte(answered)) {
			t.Error("requests are still charged for once they are answered")
		}
	})
}

func TestASyslogMessageThatWaitsForMemoryIsNotCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		c, stop := g.serveCrowd(g.service.ServeSyslog, nil)
		defer stop()
		message := strings.Repeat("x", 700<<10)
		time.AfterFunc(2*time.Minute, g.service.HoldReserve(t.Context()))
		sender, began := c.dial(), time.Now()
		_, err := io.WriteString(sender, message)
		waited := time.Since(began)
		time.Sleep(time.Second)
		_, _ = io.WriteString(sender, "\nnext\n")
		time.Sleep(time.Minute)
		if err != nil || waited < 2*time.Minute {
			t.Fatalf("the sender was held for %v: %v", waited, err)
		}
		for _, want := range []string{message, "next"} {
			if !slices.ContainsFunc(g.store.Records(), func(r line.Record) bool { return r.Message == want && !hasField(r, syslog.Cut, "true") }) {
				t.Errorf("the message of %d bytes was not stored whole", len(want))
			}
		}
	})
}
