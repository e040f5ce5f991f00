package search

import (
	"encoding/json"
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

// endlessNode reports progress on every request, with a load, and answers none.
type endlessNode struct {
	wire.Handler
	load msg.Load
	// reports is how many it sends, 50 ms apart.
	reports int
}

func (n endlessNode) Handle(c *wire.Conn, id uint64, m msg.Message) {
	request, ok := m.(msg.Request)
	if !ok {
		n.Handler.Handle(c, id, m)
		return
	}
	answer := msg.Answer{Attempt: request.Asking().Attempt, Load: n.load}
	for i := range n.reports {
		time.AfterFunc(time.Duration(i)*50*time.Millisecond, func() { _ = c.SendNow(id, &msg.Working{Answer: answer}) })
	}
}

func TestASearchThatRunsOutOfTimeBehindOthersIsBusy(t *testing.T) {
	queue := msg.Backlog{time.Second, time.Second, time.Second}
	for name, c := range map[string]struct {
		node endlessNode
		want api.Status
	}{
		"it gets few turns":        {endlessNode{load: msg.Load{Crowd: time.Second, Backlog: queue}, reports: 40}, api.Busy},
		"it gets no further turn":  {endlessNode{load: msg.Load{Crowd: time.Second, Backlog: queue}, reports: 1}, api.Busy},
		"it is too slow by itself": {endlessNode{load: msg.Load{Crowd: time.Second, Backlog: queue, Worked: 1500 * time.Millisecond}, reports: 40}, api.Partial},
		"it waits for itself":      {endlessNode{load: msg.Load{Backlog: queue}, reports: 40}, api.Partial},
		"idle nodes hang":          {endlessNode{reports: 1}, api.Partial},
	} {
		for _, question := range [][]any{{"search", "newest", 5}, {"count"}, {"stats", "q", "* | stats count() by host"}} {
			wrap := func(h wire.Handler) wire.Handler { return endlessNode{h, c.node.load, c.node.reports} }
			onFakeClock(t, rigConfig{shards: 3, wrap: wrap}, func(t *testing.T, r *rig) {
				response := r.open(question[0].(string), append(question[1:], "timeout", "2s")...)
				defer response.Body.Close()
				var got api.Trailer
				if err := json.NewDecoder(response.Body).Decode(&got); err != nil {
					t.Fatal(err)
				}
				if s := got.Summary; s.Status != c.want || s.Stats.ElapsedMS > 2000 || (c.want == api.Busy) != (response.StatusCode == http.StatusTooManyRequests) {
					t.Errorf("%s, a %s: %s %+v", name, question[0], response.Status, s)
				}
				time.Sleep(time.Minute) // for the last reports
			})
		}
	}
}
