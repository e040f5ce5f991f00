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

// A busy machine can only make the dials fewer.
func TestManyLinksThatFailTheirGreetingDialAtABoundedRate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var dials atomic.Int64
	go func() {
		for {
			c, err := listener.Accept()
			if err != nil {
				return
			}
			dials.Add(1)
			c.Close()
		}
	}()
	const links = 200
	start := time.Now()
	pool := NewPool(PoolConfig{Lane: Search})
	for node := range shardmap.NodeID(links) {
		pool.Link(Target{Address: listener.Addr().String(), Identity: Identity{Node: node + 1}})
	}
	time.Sleep(500 * time.Millisecond)
	pool.Close()
	if most := links + redialBurst + int64(time.Since(start).Seconds()*redialsPerSecond); dials.Load() > most {
		t.Errorf("%d links made %d dials, and should have made at most %d", links, dials.Load(), most)
	}
}
