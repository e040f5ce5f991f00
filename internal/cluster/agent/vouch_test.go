package agent

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
)

// leaseWorld is a gateway that hears no controller and can fetch no map, and its nodes.
type leaseWorld struct {
	gateway *Agent
	nodes   []*Agent
	cut     []atomic.Bool
}

func startLeaseWorld(m *shardmap.Map, delays []time.Duration) (_ *leaseWorld, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	w := &leaseWorld{gateway: idleAgent(ctx, m, 0, Config{}), cut: make([]atomic.Bool, len(m.Nodes))}
	w.gateway.published.Store(m)
	w.gateway.leaseWanted = make(chan struct{}, 1)
	for i := range m.Nodes {
		w.nodes = append(w.nodes, idleAgent(ctx, m, shardmap.NodeID(i+1), Config{}))
	}
	var running sync.WaitGroup
	running.Go(func() {
		w.gateway.KeepLease(func(_ context.Context, node shardmap.NodeID, _ msg.Message) (msg.Message, error) {
			if w.cut[node-1].Load() {
				return nil, wire.ErrDown
			}
			defer time.Sleep(delays[node-1])
			return &msg.Held{Progress: w.nodes[node-1].GrantLease()}, nil
		})
	})
	return w, func() { cancel(); running.Wait(); time.Sleep(time.Minute) }
}

func (w *leaseWorld) vouchesWithin(patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return w.gateway.Vouch(ctx) == nil
}

func sixNodes() *shardmap.Map {
	return &shardmap.Map{Version: 1, Nodes: make([]shardmap.Node, 6), Shards: []shardmap.Shard{
		{Members: []shardmap.NodeID{1, 2, 3}}, {Members: []shardmap.NodeID{4, 5, 6}}, {Members: []shardmap.NodeID{1, 3, 5}},
	}}
}

func TestAGatewayNeverVouchesForAMapWithoutAConfirmedChange(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		rapid.SyncTest(rt, func(rt *rapid.T) {
			old, changed := sixNodes(), sixNodes()
			switch rapid.SampledFrom([]string{"a setting", "a delete", "new shards"}).Draw(rt, "change") {
			case "a setting":
				changed.SetRetention(time.Hour, 1)
			case "a delete":
				changed.Deletions = make([]shardmap.Deletion, 1)
			case "new shards":
				changed.Growths = []shardmap.Growth{{Before: 2, After: 3, Step: 1}}
			}
			spans := rapid.SampledFrom([]time.Duration{0, 10 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second})
			w, stop := startLeaseWorld(old, rapid.SliceOfN(spans, 6, 6).Draw(rt, "delays"))
			defer stop()
			settled := func(n shardmap.NodeID) bool {
				return w.nodes[n-1].received.Load() == changed && w.nodes[n-1].grants.before(changed.CommonSum()) == 0
			}
			for range 40 {
				node := rapid.IntRange(0, 5).Draw(rt, "node")
				if rapid.Bool().Draw(rt, "hears of it") {
					w.nodes[node].received.Store(changed)
				}
				w.cut[node].Store(rapid.Bool().Draw(rt, "cut"))
				time.Sleep(spans.Draw(rt, "wait"))
				if confirmed := changed.IsQuorum(settled); w.vouchesWithin(spans.Draw(rt, "patience")) && confirmed {
					rt.Fatal("the gateway goes by its old map")
				}
			}
		})
	})
}

func TestWithoutControlAndOneNodeNoRequestWaitsForALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 100 * time.Millisecond
		w, stop := startLeaseWorld(sixNodes(), []time.Duration{delay, delay, delay, delay, delay, delay})
		defer stop()
		w.cut[0].Store(true)
		w.gateway.controlLease.asked.Store(new(time.Now()))
		for range 1000 {
			time.Sleep(30 * time.Millisecond)
			if !w.vouchesWithin(0) {
				t.Fatal("the lease ran out")
			}
		}
	})
}

// operations is a controller that notes what it is asked, and agrees to it all.
type operations chan string

func (o operations) Handle(c *wire.Conn, id uint64, m msg.Message) {
	o <- m.(*msg.Admin).Operation
	_ = c.Send(id, &msg.AdminReply{Status: http.StatusOK})
}

func (operations) Closed(*wire.Conn) {}

func TestNoChangeIsSentAheadOfAMapThatShutsItsCallerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, asked := fakewire.New(t), make(operations, 2)
		network.Serve("control", asked)
		gateway, revoking := idleAgent(t.Context(), sixNodes(), 0, Config{}), sixNodes()
		gateway.controller.Store(wire.NewPool(wire.PoolConfig{Security: wire.Security{Fake: network}}).Link(wire.Target{Address: "control"}))
		synctest.Wait()
		revoking.Version++
		gateway.received.Store(revoking)
		ctx, revoke := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, revoke) // as its publishing does
		if _, err := gateway.AskController(ctx, &msg.Admin{Operation: "apply"}); err == nil || len(asked) != 1 {
			t.Errorf("control got %d requests: %v", len(asked), err)
		}
	})
}

// BenchmarkRenewFromNodes is what a gateway spends, about once a second while control is down, with a zone of its nodes silent.
func BenchmarkRenewFromNodes(b *testing.B) {
	for _, nodes := range []int{600, 2001} {
		m := &shardmap.Map{Cluster: "test", Version: 1, Gateways: []shardmap.Gateway{{}}}
		for i := range nodes {
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1)})
			first := shardmap.NodeID(i/3*3 + 1)
			m.Shards = append(m.Shards, shardmap.NewShard(line.ShardID(i), []shardmap.NodeID{first, first + 1, first + 2}))
		}
		held := &msg.Held{Progress: m.Progress()}
		call := func(ctx context.Context, node shardmap.NodeID, _ msg.Message) (msg.Message, error) {
			if node%3 == 0 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return held, nil
		}
		b.Run(strconv.Itoa(nodes), func(b *testing.B) {
			gateway := idleAgent(b.Context(), m, 0, Config{})
			for b.Loop() {
				gateway.awake.asked.Store(new(time.Now()))
				if !gateway.renewFromNodes(call) {
					b.Error("the lease was not renewed")
				}
			}
		})
	}
}
