package intake_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

// pipePort is a listener that accepts one connection, which is in memory.
type pipePort struct {
	net.Conn
	accepted bool
	closed   chan struct{}
	// reset is what the first read after the sender's close gives, in place of io.EOF.
	reset error
}

type pipeListener struct{ *pipePort }

func (p pipeListener) Accept() (net.Conn, error) {
	if !p.accepted {
		p.accepted = true
		return p.pipePort, nil
	}
	<-p.closed
	return nil, net.ErrClosed
}

func (p pipeListener) Close() error   { close(p.closed); return nil }
func (p pipeListener) Addr() net.Addr { return p.LocalAddr() }

func (p *pipePort) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	if err == io.EOF && p.reset != nil { //nolint:errorlint // a pipe never wraps it
		err, p.reset = p.reset, nil
	}
	return n, err
}

// connect serves a port for one sender. stop stops the gateway, and waits for it.
func (g *gateway) connect(serve func(context.Context, intake.Port) error, port intake.Port, reset error) (sender net.Conn, stop func()) {
	sender, server := net.Pipe()
	port.Listener = pipeListener{&pipePort{Conn: server, closed: make(chan struct{}), reset: reset}}
	ctx, cancel := context.WithCancel(g.t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = serve(ctx, port) })
	return sender, func() { cancel(); serving.Wait() }
}

func hasField(r line.Record, name, value string) bool {
	return slices.Contains(r.Fields, line.Field{Name: name, Value: value})
}

func TestASyslogMessageThatIsCutIsMarked(t *testing.T) {
	const whole, half = "<14>app: amount=125000", "<14>app: amount=12"
	counted := fmt.Sprintf("%d ", len(whole))
	for _, c := range []struct {
		sent, end string
		cut       bool
	}{
		{counted + half, "close", true},
		{counted + half, "reset", true},
		{counted + half, "stop", true},
		{half, "reset", true},
		{half, "stop", true},
		{whole + "\n" + half, "close", true},
		{half + strings.Repeat(" ", 5000), "silence", true},
		{"9999999 " + half + strings.Repeat("x", 2*syslog.MaxFrameBytes-len(half)-8), "close", true},
		{"9999999 " + half + strings.Repeat("x", syslog.MaxFrameBytes+100), "close", true},
		{whole, "close", false},
		{whole + "\n", "reset", false},
		{counted + whole, "stop", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			var reset error
			if c.end == "reset" {
				reset = syscall.ECONNRESET
			}
			sender, stop := g.connect(g.service.ServeSyslog, intake.Port{}, reset)
			_, _ = io.WriteString(sender, c.sent)
			time.Sleep(time.Second)
			if c.end == "close" || c.end == "reset" {
				sender.Close()
			}
			if c.end != "stop" {
				time.Sleep(2 * time.Minute)
			}
			stop()
			records := g.store.Records()
			if len(records) == 0 || hasField(records[len(records)-1], syslog.Cut, "true") != c.cut {
				t.Errorf("%.50q, and then a %s: stored %.200v", c.sent, c.end, records)
			}
		})
	}
}

func TestEveryPieceOfASyslogMessageHasItsHeader(t *testing.T) {
	g := newGateway(t)
	converse(dial(t, g.listen(g.service.ServeSyslog, intake.Port{}), nil),
		"<11>1 2027-01-05T10:00:00Z web-17 app - - - "+strings.Repeat("x", 2*syslog.MaxFrameBytes+100)+"\n")
	size := 0
	for _, r := range g.store.Records() {
		size += len(r.Message)
		if r.Time != 1799143200e9 || !hasField(r, "level", "error") || !hasField(r, "host", "web-17") {
			t.Fatalf("a piece has the time %d and the fields %v", r.Time, r.Fields)
		}
	}
	if size != 2*syslog.MaxFrameBytes+100 {
		t.Errorf("the pieces have %d bytes", size)
	}
}
