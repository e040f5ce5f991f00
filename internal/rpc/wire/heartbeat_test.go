package wire

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// beating starts the heartbeat of a connection that has no socket.
func beating(t *testing.T, onPing func(c *Conn)) *Conn {
	c := newConn(nil, nil)
	c.fake = func(uint64, msg.Message) { onPing(c) }
	go c.beat(&PoolConfig{Heartbeat: time.Second, Timeout: 5 * time.Second})
	t.Cleanup(c.Close)
	return c
}

func isClosed(c *Conn) bool {
	select {
	case <-c.Done():
		return true
	default:
		return false
	}
}

func TestIdleLinksArePingedApartAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const links = 600
		var mu sync.Mutex
		together := map[time.Time]int{}
		for range links {
			beating(t, func(c *Conn) {
				if silence := c.silence(); silence < time.Second || silence >= 2*time.Second {
					t.Errorf("a ping after %v", silence)
				}
				c.heard.Store(monotonic())
				mu.Lock()
				defer mu.Unlock()
				together[time.Now().Truncate(10*time.Millisecond)]++
			})
		}
		time.Sleep(time.Minute)
		mu.Lock()
		defer mu.Unlock()
		if len(together) == 0 {
			t.Error("no pings")
		}
		for at, pings := range together {
			if pings > links/10 {
				t.Errorf("%d pings in the 10 ms from %v", pings, at)
			}
		}
	})
}

func TestTrafficStandsInForPingsUntilItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pings := make(chan struct{}, 100)
		c := beating(t, func(*Conn) { pings <- struct{}{} })
		for range 60 {
			time.Sleep(1200 * time.Millisecond)
			c.heard.Store(monotonic())
		}
		if len(pings) > 0 {
			t.Errorf("%d pings on a link in use", len(pings))
		}
		time.Sleep(5 * time.Second)
		if isClosed(c) || len(pings) < 3 {
			t.Errorf("at the timeout: %d pings, closed %v", len(pings), isClosed(c))
		}
		time.Sleep(2 * time.Second)
		if !isClosed(c) {
			t.Error("a dead link stays open")
		}
	})
}
