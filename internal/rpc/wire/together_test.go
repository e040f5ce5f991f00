package wire_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// counter reports how many messages each deferred function has waited for.
func counter() (wire.Handler, chan int) {
	runs, n := make(chan int, 1000), 0
	return handler{handle: func(c *wire.Conn, _ uint64, _ msg.Message) {
		if n++; n == 1 {
			c.Defer(func() { runs <- n; n = 0 })
		}
	}}, runs
}

func TestDeferWaitsForAWholeWriteUnlessItIsHuge(t *testing.T) {
	for name, security := range map[string]wire.Security{"plain": {}, "tls": newSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			h, runs := counter()
			addr, _ := serve(t, "127.0.0.1:0", security, h)
			link := dial(t, addr, wire.PoolConfig{Security: security, Lane: wire.Search, Heartbeat: time.Hour, Timeout: time.Hour})
			awaitUp(t, link)
			write := func(sizes ...int) {
				for _, size := range sizes {
					if err := link.Conn().Hold(1, &msg.Error{Text: strings.Repeat("x", size)}); err != nil {
						t.Fatal(err)
					}
				}
				link.Conn().FlushNow()
			}
			write(3000, 3000, 3000, 3000, 3000, 3000, 3000, 3000, 3000, 3000)
			if n := <-runs; n != 10 {
				t.Errorf("it waited for %d messages of 10", n)
			}
			write(10, 1<<20)
			if n := <-runs; n != 1 {
				t.Errorf("it waited for %d messages, with a huge one", n)
			}
		})
	}
}

func TestFlushWithinSendsByTheEarliestTimeAsked(t *testing.T) {
	h, runs := counter()
	addr, _ := serve(t, "127.0.0.1:0", wire.Security{}, h)
	link := dial(t, addr, wire.PoolConfig{Lane: wire.Search, Heartbeat: time.Hour, Timeout: time.Hour})
	awaitUp(t, link)
	c := link.Conn()
	for range 3 {
		for _, d := range []time.Duration{time.Hour, time.Hour, time.Millisecond} {
			if err := c.Hold(1, new(msg.Error)); err != nil {
				t.Fatal(err)
			}
			c.FlushWithin(d)
		}
		c.FlushWithin(time.Hour)
		if n := <-runs; n != 3 {
			t.Errorf("%d messages came together, want 3", n)
		}
	}
}
