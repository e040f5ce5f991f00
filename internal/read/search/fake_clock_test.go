package search

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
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
		c.bubble = &bubble{fakewire.New(t), outside}
		r := newRig(t, c)
		synctest.Wait() // The gateway connects.
		test(t, r)
	})
}

// bubble is what a rig needs on a fake clock.
type bubble struct {
	network *fakewire.Network
	// outside runs a function outside the bubble. Sealing must run there: its compressors
	// are pooled for all tests, and each has a channel, which no bubble may share.
	outside func(func())
}

// serveOverPipes returns a client whose every request goes to the handler, through a real server.
func serveOverPipes(t fatal, handler http.Handler) *http.Client {
	listener := fakewire.NewListener()
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return &http.Client{Transport: &http.Transport{DialContext: listener.Dial}}
}
