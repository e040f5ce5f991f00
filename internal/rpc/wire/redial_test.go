package wire

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A busy machine can only make the dials fewer.
func TestManyLinksThatFailDialAtABoundedRate(t *testing.T) {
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
