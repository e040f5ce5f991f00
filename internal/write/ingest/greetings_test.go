package ingest

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// eagerNetwork opens each link's connection at the first moment that the writer lets it.
type eagerNetwork struct {
	writer  *Writer
	opening sync.WaitGroup
	greeted atomic.Int32
}

func (n *eagerNetwork) Watch(l *wire.Link) {
	connect := func() {
		l.ConnectFake(func(_ uint64, m msg.Message) {
			if m, ok := m.(*msg.ShowMarks); ok && m.Gateway != 0 {
				n.greeted.Add(1)
			}
		})
	}
	if !n.writer.mu.TryLock() {
		n.opening.Go(connect)
		return
	}
	n.writer.mu.Unlock()
	connect()
}

func TestANodeThatConnectsAtOnceIsGreeted(t *testing.T) {
	network := new(eagerNetwork)
	network.writer = NewWriter(Config{
		Maps: shardmap.Fixed{Map: &shardmap.Map{}}, Security: wire.Security{Fake: network}, GatewayID: 7,
		Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	})
	defer network.writer.Close()
	network.writer.setMap(&shardmap.Map{Nodes: []shardmap.Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c"}}})
	network.opening.Wait()
	if got := network.greeted.Load(); got != 3 {
		t.Errorf("%d of 3 nodes were greeted", got)
	}
}
