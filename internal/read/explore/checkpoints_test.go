package explore

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// stallingNode is a cluster of one node, which answers tails until stallsAt.
type stallingNode struct {
	stallsAt time.Time
	mu       sync.Mutex // one message is delivered at a time
}

func (n *stallingNode) Current() *shardmap.Map {
	return &shardmap.Map{
		Version: 1, Nodes: []shardmap.Node{{ID: 1, Name: "n0", Address: "n0"}},
		Shards: []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1}}},
	}
}

func (n *stallingNode) Subscribe(f func(*shardmap.Map)) { f(n.Current()) }

func (n *stallingNode) Watch(l *wire.Link) {
	go func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		var conn wire.FakeConn
		conn = l.ConnectFake(func(id uint64, m msg.Message) {
			if request, ok := m.(*msg.Tail); ok && time.Now().Before(n.stallsAt) {
				reply := &msg.Tailed{Answer: msg.Answer{Attempt: request.Attempt}, Marks: []msg.Cursor{{Incarnation: 1}}}
				go func() {
					n.mu.Lock()
					defer n.mu.Unlock()
					conn.Deliver(id, reply)
				}()
			}
		})
	}()
}

// timedRecorder notes the longest pause between writes.
type timedRecorder struct {
	*httptest.ResponseRecorder
	last    time.Time
	longest time.Duration
}

func (r *timedRecorder) Write(p []byte) (int, error) {
	r.longest, r.last = max(r.longest, time.Since(r.last)), time.Now()
	return r.ResponseRecorder.Write(p)
}

func TestCheckpointsComeEverySecondWheneverAShardStalls(t *testing.T) {
	for stall := time.Second; stall < 2*time.Second; stall += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Second - fanout.Now()) // A bubble begins long before the fan-outs' clock does.
			node := &stallingNode{stallsAt: time.Now().Add(stall)}
			service := search.New(search.Config{Maps: node, Security: wire.Security{Fake: node}})
			defer service.Close()
			mux := http.NewServeMux()
			Routes(mux, service)
			synctest.Wait()
			w := &timedRecorder{ResponseRecorder: httptest.NewRecorder(), last: time.Now()}
			mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/tail?q=*&timeout=5s", nil))
			if w.Code != http.StatusOK || w.longest > time.Second {
				t.Errorf("with a stall at %v, the tail was quiet for %v: %d %s", stall, w.longest, w.Code, w.Body)
			}
		})
	}
}
