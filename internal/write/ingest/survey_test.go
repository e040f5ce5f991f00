package ingest_test

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// unsettledStandIn is a node whose shard 0 is empty. Its shard 1 has stood in for every batch, and cannot speak for its peers.
type unsettledStandIn struct{}

func (unsettledStandIn) Closed(*wire.Conn) {}

func (unsettledStandIn) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if question, ok := m.(*msg.AskHeld); ok {
		answer := &msg.Held{Proven: true, Rules: question.Rules}
		if question.Shard == 1 {
			answer.Any, answer.Diverted = len(question.Refs) > 0, []shardmap.Span{{First: 1, Last: 9}}
			for b := range ingest.Batches(ingest.Receipt{Time: 5, Plan: []byte("plan")}.Request(), line.BatchID{}) {
				answer.Payload = string(b.Payload)
			}
		}
		_ = c.Send(id, answer)
	}
}

func TestADivertedFirstTryIsFoundBesideADeadNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dead = 4
		m := &shardmap.Map{
			ClusterVersion: shardmap.VersionReceipts,
			Nodes:          []shardmap.Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c"}},
			Shards:         []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}}, {Epoch: 1, Members: []shardmap.NodeID{1, 2, dead}}},
		}
		m.Settings = m.Settings.WithIntakeChange(time.Now().UnixNano())
		network := fakewire.New(t)
		for _, node := range m.Nodes {
			network.Serve(node.Address, unsettledStandIn{})
		}
		w := ingest.NewWriter(ingest.Config{Maps: onlyMap{m}, Security: wire.Security{Fake: network}, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
		defer w.Close()
		for i := range byte(16) {
			receipt := ingest.Receipt{Name: sha256.Sum256([]byte{i}), Time: 5}
			if plan, err := w.Recall(t.Context(), receipt, m.Settings.LastIntakeChange()); string(plan) != "plan" {
				t.Errorf("request %d is not found: %v", i, err)
			}
		}
	})
}

type onlyMap struct{ m *shardmap.Map }

func (o onlyMap) Current() *shardmap.Map          { return o.m }
func (o onlyMap) Subscribe(f func(*shardmap.Map)) { f(o.m) }
