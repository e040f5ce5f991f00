package search

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// fullNode turns down refusable requests, while so many nodes are full that it is one of them.
type fullNode struct {
	wire.Handler
	number int32
	full   *atomic.Int32
}

func (n fullNode) Handle(c *wire.Conn, id uint64, m msg.Message) {
	request, ok := m.(msg.Request)
	if !ok || !request.Asking().Refusable || n.number > n.full.Load() {
		n.Handler.Handle(c, id, m)
		return
	}
	answer := msg.Answer{Attempt: request.Asking().Attempt, Load: msg.Load{Backlog: msg.Backlog{time.Second, time.Second, time.Second}}}
	_ = c.SendNow(id, &msg.ReadRefused{Answer: answer, Reason: "full", Full: true})
}

func TestASearchIsBusyOnlyIfAShardHasNoReplicaWithTime(t *testing.T) {
	var nodes, full atomic.Int32
	wrap := func(h wire.Handler) wire.Handler { return fullNode{h, nodes.Add(1), &full} }
	onFakeClock(t, rigConfig{shards: 3, wrap: wrap}, func(t *testing.T, r *rig) {
		r.fill(100, "a line")
		expect := func(when string, want api.Status, withinMS float64) {
			response := r.open("search", "newest", 5, "timeout", "2s")
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			if _, s := r.parse(body); s.Status != want || s.Stats.ElapsedMS > withinMS || (want == api.Busy) != (response.StatusCode == http.StatusTooManyRequests) {
				t.Errorf("%s: %s %+v", when, response.Status, s)
			}
		}
		full.Store(2)
		expect("with two nodes full", api.Complete, 10)
		expect("once that is known", api.Complete, 10)
		full.Store(3)
		expect("with all full", api.Busy, 10)
		full.Store(0)
		expect("while they work that off", api.Busy, 500)
		time.Sleep(time.Second)
		expect("afterwards", api.Complete, 10)
	})
}
