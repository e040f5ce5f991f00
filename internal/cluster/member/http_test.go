package member

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/base/connlimit"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
)

// port serves /logs and /form, which read their bodies, and /held, which then
// waits for its client to leave.
type port struct {
	*testing.T
	address string
}

func startPort(t *testing.T, maxConnections int) port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	servePort(t, listener, maxConnections)
	return port{t, listener.Addr().String()}
}

func servePort(t *testing.T, listener net.Listener, maxConnections int) {
	read := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/held" {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
	})
	mux := http.NewServeMux()
	mux.Handle("/logs", LetIn(read))
	mux.Handle("/", LetInWhole(read))
	server, _ := (&Env{Log: slog.New(slog.DiscardHandler)}).ServeHTTP(listener, maxConnections, mux)
	t.Cleanup(func() { server.Close() })
}

func (p port) dial(ip string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}).Dial("tcp", p.address)
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func post(conn net.Conn, path string, declared, sent int) net.Conn {
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, declared, strings.Repeat("x", sent))
	return conn
}

// ask returns the status of a whole request, or 0 if the connection is closed.
func ask(conn net.Conn, path string, bytes int) int {
	reply, err := http.ReadResponse(bufio.NewReader(post(conn, path, bytes, bytes)), nil) //nolint:bodyclose // /held never ends
	if err != nil {
		return 0
	}
	return reply.StatusCode
}

func stillOpen(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	_, err := conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestOneAddressMayFillAPortButNotShutIt(t *testing.T) {
	const limit = 64
	p := startPort(t, limit)
	var busy []net.Conn
	for i := range limit {
		conn, path := p.dial("127.0.0.2"), "/form"
		if i%8 == 0 {
			busy, path = append(busy, conn), "/held"
		}
		if status := ask(conn, path, 0); status != http.StatusOK {
			t.Fatalf("connection %d got %d while there was room", i, status)
		}
	}
	for range limit {
		p.dial("127.0.0.2") // silent, so never refused
	}
	if status := ask(p.dial("127.0.0.2"), "/form", 0); status != http.StatusServiceUnavailable {
		t.Errorf("one more from the same address got %d", status)
	}
	for i := range limit / 2 {
		if status := ask(p.dial("127.0.0.3"), "/form", 0); status != http.StatusOK {
			t.Fatalf("connection %d of another address got %d", i, status)
		}
	}
	if status := ask(p.dial("127.0.0.3"), "/form", 0); status != http.StatusServiceUnavailable {
		t.Errorf("past its half, the other address got %d", status)
	}
	for _, conn := range busy {
		if !stillOpen(conn) {
			t.Error("a running request was displaced before an idle connection")
		}
	}
}

// On a real clock, a slow machine would reach bodyTimeout, which closes the spared requests too.
func TestOnlyHalfSentRequestsAreClosedForMemory(t *testing.T) {
	synctest.Test(t, floodWithHalfSentForms)
}

func floodWithHalfSentForms(t *testing.T) {
	const mib = 1 << 20
	listener := fakewire.NewListener()
	t.Cleanup(func() { time.Sleep(time.Second) }) // net/http lingers before it closes a connection.
	servePort(t, listener, 1024)
	dial := func() net.Conn {
		conn, err := listener.Dial(t.Context(), "", "")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
	idle, running := dial(), dial()
	if ask(idle, "/form", mib) != http.StatusOK || ask(running, "/held", mib) != http.StatusOK {
		t.Fatal("a whole form was refused")
	}
	spared := map[string]net.Conn{
		"an idle connection": idle, "a running request": running,
		"an upload": post(dial(), "/logs", 2*mib, mib), "a small form": post(dial(), "/form", mib, connlimit.FreeBytes/2),
	}
	oldest := post(dial(), "/form", 2*mib, mib)
	for range 2 * connlimit.SharedBytes / mib {
		post(dial(), "/form", 2*mib, mib)
	}
	if reply, _ := io.ReadAll(oldest); len(reply) > 0 { // at its timeout it would get one
		t.Errorf("the oldest half-sent form was kept until %q", reply)
	}
	for name, conn := range spared {
		if !stillOpen(conn) {
			t.Errorf("%s was closed", name)
		}
	}
	if status := ask(dial(), "/form", mib); status != http.StatusOK {
		t.Errorf("a new form got %d", status)
	}
}
