package explore

import (
	"net/http"
	"net/http/httptest"
	"slices"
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

// fakeNode is a cluster of one node, which says nothing if answer returns nil.
type fakeNode struct {
	shards int
	answer func(msg.Request) msg.Reply
	// answersPolls gives those to answer too. Otherwise their replies are of no use, so the tail asks for itself after each.
	answersPolls bool
	mu           sync.Mutex // one message is delivered at a time
}

func (n *fakeNode) Current() *shardmap.Map {
	return &shardmap.Map{
		Version: 1, Nodes: []shardmap.Node{{ID: 1, Name: "n0", Address: "n0"}},
		Shards: slices.Repeat([]shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1}}}, n.shards),
	}
}

func (n *fakeNode) Subscribe(f func(*shardmap.Map)) { f(n.Current()) }

func (n *fakeNode) Watch(l *wire.Link) {
	go func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		var conn wire.FakeConn
		conn = l.ConnectFake(func(id uint64, m msg.Message) {
			request, ok := m.(msg.Request)
			if !ok {
				return
			}
			if reply := n.replyTo(request); reply != nil {
				reply.Answering().Attempt = request.Asking().Attempt
				go func() {
					n.mu.Lock()
					defer n.mu.Unlock()
					conn.Deliver(id, reply)
				}()
			}
		})
	}()
}

func (n *fakeNode) replyTo(m msg.Request) msg.Reply {
	if _, isPoll := m.(*msg.Poll); isPoll && !n.answersPolls {
		return &msg.Polled{Bookmarks: []msg.Cursor{{Incarnation: 99}}}
	}
	return n.answer(m)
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

// tail serves one connection, inside a synctest bubble.
func (n *fakeNode) tail(t *testing.T, parameters string) *timedRecorder {
	service := search.New(search.Config{Maps: n, Security: wire.Security{Fake: n}})
	defer service.Close()
	mux := http.NewServeMux()
	Routes(mux, service)
	synctest.Wait()
	w := &timedRecorder{ResponseRecorder: httptest.NewRecorder(), last: time.Now()}
	mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/tail?"+parameters, nil))
	return w
}

func TestCheckpointsComeEverySecondWheneverAShardStalls(t *testing.T) {
	for stall := time.Second; stall < 2*time.Second; stall += 50 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Second - fanout.Now()) // A bubble begins long before the fan-outs' clock does.
			stallsAt := time.Now().Add(stall)
			node := &fakeNode{shards: 1, answersPolls: stall%(100*time.Millisecond) != 0, answer: func(m msg.Request) msg.Reply {
				if _, ok := m.(*msg.Poll); ok && time.Now().Before(stallsAt) {
					return &msg.Polled{Bookmarks: []msg.Cursor{{Incarnation: 1}}}
				}
				if _, ok := m.(*msg.Tail); ok && time.Now().Before(stallsAt) {
					return &msg.Tailed{Bookmarks: []msg.Cursor{{Incarnation: 1}}}
				}
				return nil
			}}
			if w := node.tail(t, "q=*&timeout=5s"); w.Code != http.StatusOK || w.longest > time.Second {
				t.Errorf("with a stall at %v, the tail was quiet for %v: %d %s", stall, w.longest, w.Code, w.Body)
			}
		})
	}
}
