package search

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// pausedReader reads nothing more from a link until resumed is closed. It passes on the final replies.
type pausedReader struct {
	resumed chan struct{}
	replies chan msg.Message
}

func (p pausedReader) Handle(_ *wire.Conn, _ uint64, m msg.Message) {
	<-p.resumed
	if _, progress := m.(*msg.Working); !progress {
		p.replies <- m
	}
}

func (p pausedReader) Closed(*wire.Conn) { p.replies <- nil }

func endedRequests(node prometheus.Gatherer) uint64 {
	families, _ := node.Gather() // The wait for them fails in any case.
	for _, f := range families {
		if f.GetName() == "shardlight_shard_request_seconds" {
			return f.Metric[0].Histogram.GetSampleCount()
		}
	}
	return 0
}

func TestLargeRepliesToAPausedGatewayLeaveItsLinkOpen(t *testing.T) {
	const scans = 12
	metrics := prometheus.NewRegistry()
	r := newRig(t, rigConfig{shards: 1, firstNodeMetrics: metrics})
	r.fill(1, strings.Repeat("large ", 2<<20))
	paused := pausedReader{make(chan struct{}), make(chan msg.Message, 2*scans)}
	pool := wire.NewPool(wire.PoolConfig{Lane: wire.Search, Handler: paused, Timeout: time.Minute})
	defer pool.Close()
	link := pool.Link(wire.Target{Address: r.service.cluster.Map().Nodes[0].Address})
	eventually(t, "the link is up", link.Up)
	scan := func(id uint64) {
		_ = link.Send(id, &msg.Scan{ // The replies show a failure.
			Ask:  msg.Ask{Attempt: msg.Attempt{Serial: uint32(id)}, Budget: time.Minute, Datasets: line.DefaultDataset},
			Plan: syntax.MustEncode("*"), Start: line.MinKey, End: line.MaxKey, Lines: 1, Bytes: 16 << 20, Overdraw: true,
		})
	}
	for id := range uint64(scans) {
		scan(id + 1)
	}
	eventually(t, "the node has ended the scans", func() bool { return endedRequests(metrics) == scans })
	close(paused.resumed)
	ended, refused := map[uint32]bool{}, 0
	for range scans {
		reply, open := (<-paused.replies).(msg.Reply)
		if !open {
			t.Fatal("the node has closed the link, which every search of that gateway shares")
		}
		ended[reply.Answering().Serial] = true
		if _, ok := reply.(*msg.ReadRefused); ok {
			refused++
		}
	}
	scan(scans + 1)
	if _, answered := (<-paused.replies).(*msg.Lines); !answered || len(ended) != scans || refused == 0 || refused > scans-4 {
		t.Errorf("%d scans ended, of which %d were refused. The next is answered: %t", len(ended), refused, answered)
	}
}
