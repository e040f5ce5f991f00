package wire

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestManyLinksThatFailDialAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		pool := NewPool(PoolConfig{Lane: Search})
		defer pool.Close()
		pool.dial = func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			return nil, syscall.ECONNREFUSED
		}
		const links = 200
		start := time.Now()
		for node := range shardmap.NodeID(links) {
			pool.Link(Target{Identity: Identity{Node: node + 1}})
		}
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
			if most := links + redialBurst + time.Since(start).Milliseconds()*redialsPerSecond/1000; dials.Load() > most {
				t.Fatalf("in %v, %d links made %d dials, and should have made at most %d", time.Since(start), links, dials.Load(), most)
			}
		}
		if dials.Load() < 4*links {
			t.Errorf("in %v, %d links made only %d dials", time.Since(start), links, dials.Load())
		}
	})
}
