package leaks

import (
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestTheRuntimesOwnWorkIsNoLeak(t *testing.T) {
	for name, whenCollected := range map[string]func(*[64]byte, func()){
		"runtime.runCleanups":   func(p *[64]byte, work func()) { runtime.AddCleanup(p, func(struct{}) { work() }, struct{}{}) },
		"runtime.runFinalizers": func(p *[64]byte, work func()) { runtime.SetFinalizer(p, func(*[64]byte) { work() }) },
	} {
		t.Run(name, func(t *testing.T) {
			before := goleak.IgnoreCurrent()
			started, finish := make(chan struct{}), make(chan struct{})
			defer close(finish)
			whenCollected(new([64]byte), func() {
				close(started)
				<-finish
			})
			collectUntil(started)

			if err := goleak.Find(append(runtimesOwn, before)...); err != nil {
				t.Errorf("taken for a leak: %v", err)
			}
		})
	}
}

func collectUntil(done <-chan struct{}) {
	for {
		runtime.GC()
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

func TestAGoroutineThatIsLeftIsALeak(t *testing.T) {
	finish := make(chan struct{})
	defer close(finish)
	go func() { <-finish }()

	if err := goleak.Find(runtimesOwn...); err == nil || !strings.Contains(err.Error(), t.Name()) {
		t.Errorf("got %v, want this test's goroutine", err)
	}
}

func TestAConnectionThatNetHTTPIsClosingIsNoLeak(t *testing.T) {
	before := goleak.IgnoreCurrent()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9000000\r\n\r\n")
	if reply, err := io.ReadAll(conn); len(reply) == 0 {
		t.Fatalf("no reply: %v", err)
	}
	server.Close()

	if err := goleak.Find(append(runtimesOwn, before, lingering)...); err != nil {
		t.Errorf("taken for a leak: %v", err)
	}
}
