package wire_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// earlierProtocols has all that a member of each earlier version sends: to open the search lane, and to refuse a greeting.
var earlierProtocols = []struct{ hello, refusal, complaint string }{
	{"SHLT\x01\x01", "SHLT\x01\x00", "protocol version 1, and this one 4"},
	{"SHLT\x02\x01\x00\x00", "SHLT\x02\x00\x00\x00", "protocol version 2, and this one 4"},
	{"SHLT\x03\x01\x00\x00", "SHLT\x03\x00\x00\x00", "protocol version 3, and this one 4"},
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// serveAs runs a server that echoes, until stop has returned.
func serveAs(t *testing.T, self wire.Identity, log *slog.Logger) (addr string, stop func()) {
	listener := listen(t)
	server := wire.Server{
		Self: func() wire.Identity { return self }, Log: log,
		Lanes: map[wire.Lane]wire.Handler{wire.Search: echo, wire.Control: echo},
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		_ = server.Serve(ctx, listener) // it only ends with ctx
		close(done)
	}()
	return listener.Addr().String(), func() { cancel(); <-done }
}

func callTarget(t *testing.T, lane wire.Lane, target wire.Target) error {
	pool := wire.NewPool(wire.PoolConfig{Lane: lane})
	defer pool.Close()
	_, err := pool.Link(target).Call(t.Context(), &msg.Locate{})
	return err
}

func TestOnlyTheNamedMemberIsTalkedTo(t *testing.T) {
	self := wire.Identity{Cluster: "ours", Node: 7}
	addr, stop := serveAs(t, self, nil)
	defer stop()
	for _, c := range []struct {
		lane   wire.Lane
		wanted wire.Identity
		err    string
	}{
		{wire.Search, self, ""},
		{wire.Control, wire.Identity{}, ""},
		{wire.Search, wire.Identity{}, "no connection"},
		{wire.Search, wire.Identity{Cluster: "ours", Node: 8}, "expected node 8 of cluster ours at this address, and found node 7 of cluster ours"},
		{wire.Control, wire.Identity{Cluster: "theirs", Node: 7}, "expected node 7 of cluster theirs at this address, and found node 7 of cluster ours"},
	} {
		err := callTarget(t, c.lane, wire.Target{Address: addr, Identity: c.wanted})
		if (err == nil) != (c.err == "") || err != nil && !strings.Contains(err.Error(), c.err) {
			t.Errorf("wanting %v on lane %d gave %v, not %q", c.wanted, c.lane, err, c.err)
		}
	}
}

func TestAnEarlierDiallerIsRefused(t *testing.T) {
	for _, earlier := range earlierProtocols {
		var log bytes.Buffer
		addr, stop := serveAs(t, wire.Identity{Cluster: "ours", Node: 7}, slog.New(slog.NewTextHandler(&log, nil)))
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.WriteString(conn, earlier.hello); err != nil {
			t.Fatal(err)
		}
		answer, _ := io.ReadAll(conn)
		conn.Close()
		stop()
		// Every version reads these six bytes, and reports the version in them.
		if !strings.HasPrefix(string(answer), "SHLT\x04\x00") {
			t.Errorf("the answer is %q", answer)
		}
		if !strings.Contains(log.String(), earlier.complaint) {
			t.Errorf("the log says %q", &log)
		}
	}
}

func TestAnEarlierServerIsNamedAsSuch(t *testing.T) {
	for _, earlier := range earlierProtocols {
		listener := listen(t)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.ReadFull(conn, make([]byte, len(earlier.hello))) // the dialler reports any failure
				_, _ = io.WriteString(conn, earlier.refusal)
				conn.Close()
			}
		}()
		err := callTarget(t, wire.Control, wire.Target{Address: listener.Addr().String()})
		if err == nil || !strings.Contains(err.Error(), earlier.complaint) || !strings.Contains(err.Error(), "upgrade them all") {
			t.Errorf("Call returned %v", err)
		}
	}
}
