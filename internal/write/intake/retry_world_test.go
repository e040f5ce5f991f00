package intake_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// retryWorld is two real gateways, from their HTTP handlers to their connections, and one shard's replicas that are only memory.
// Each member hears of a change of the settings when the test says so. It must be made in a synctest bubble.
type retryWorld struct {
	latest   *shardmap.Map
	gateways []*modelGateway
	mu       sync.Mutex // guards the replicas
	replicas []*modelReplica
}

type modelGateway struct {
	*intake.Service
	current atomic.Pointer[shardmap.Map]
	follow  func(*shardmap.Map)
}

func (g *modelGateway) Current() *shardmap.Map { return g.current.Load() }

func (g *modelGateway) Subscribe(f func(*shardmap.Map)) {
	g.follow = f
	f(g.Current())
}

func (g *modelGateway) hear(m *shardmap.Map) {
	g.current.Store(m)
	g.follow(m)
}

type modelReplica struct {
	w       *retryWorld
	slot    int
	batches map[line.BatchID]line.Batch
	// rules has its own revision, and those of the others as of its last pull.
	rules  [shardmap.Copies]settings.Revision
	paused bool
	unread []func()
}

func newRetryWorld(t *testing.T) *retryWorld {
	w := &retryWorld{latest: &shardmap.Map{ClusterVersion: shardmap.SupportedClusterVersion, Shards: []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}}}}}
	network := fakewire.New(t)
	for slot := range shardmap.Copies {
		w.replicas = append(w.replicas, &modelReplica{w: w, slot: slot, batches: map[line.BatchID]line.Batch{}})
		w.latest.Nodes = append(w.latest.Nodes, shardmap.Node{ID: shardmap.NodeID(slot + 1), Address: fmt.Sprint("n", slot)})
		network.Serve(fmt.Sprint("n", slot), w.replicas[slot])
		go func() {
			for sleep.For(t.Context(), 500*time.Millisecond) {
				w.replicas[slot].do(func() { network.Ping(fmt.Sprint("n", slot)) })
			}
		}()
	}
	for range 2 {
		g := new(modelGateway)
		g.current.Store(w.latest)
		writer := ingest.NewWriter(ingest.Config{Maps: g, Security: wire.Security{Fake: network}, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
		t.Cleanup(writer.Close)
		c := intake.Config{Writer: writer, Stored: writer.Stored, AreNew: writer.AreNew, Map: g.Current}
		c.Roles = func(ctx context.Context) []string { return []string{ctx.Value(roleKey{}).(string)} }
		c.Access = func(ctx context.Context) settings.Access {
			return settings.AccessOf(g.Current().Settings, c.Roles(ctx)...)
		}
		g.Service = intake.New(c)
		w.gateways = append(w.gateways, g)
	}
	return w
}

func (w *retryWorld) apply(text string) error {
	file, err := settings.ParseFile(text)
	if err != nil {
		return err
	}
	w.latest = w.latest.Clone()
	w.latest.Settings, err = file.Apply(w.latest.Settings, time.Now().UnixNano())
	return err
}

// do runs one of the replica's events, at once or when it wakes.
func (r *modelReplica) do(event func()) {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	if r.paused {
		r.unread = append(r.unread, event)
	} else {
		event()
	}
}

func (r *modelReplica) setPaused(paused bool) {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	r.paused = paused
	for ; !paused && len(r.unread) > 0; r.unread = r.unread[1:] {
		r.unread[0]()
	}
}

func (r *modelReplica) hear(m *shardmap.Map) {
	r.do(func() { r.rules[r.slot] = m.Settings.RulesRevision() })
}

func (r *modelReplica) pull() {
	r.do(func() {
		for _, peer := range r.w.replicas {
			if !peer.paused {
				maps.Copy(r.batches, peer.batches)
				r.rules[peer.slot] = peer.rules[peer.slot]
			}
		}
	})
}

func (r *modelReplica) Handle(c *wire.Conn, id uint64, m msg.Message) {
	r.do(func() {
		switch m := m.(type) {
		case *msg.Write:
			_ = c.Send(id, r.take(m))
		case *msg.AskHeld:
			_ = c.Send(id, r.held(m))
		}
	})
}

func (*modelReplica) Closed(*wire.Conn) {}

func (r *modelReplica) take(m *msg.Write) msg.Message {
	if m.Unless.Rules.Compare(r.rules[r.slot]) < 0 {
		return &msg.Refuse{Reason: msg.ReasonRules}
	}
	if _, held := r.batches[m.Batch.ID]; !held {
		r.batches[m.Batch.ID] = m.Batch
	}
	return &msg.Confirm{Epoch: 1, Slot: uint32(r.slot), Known: []msg.Incarnation{1, 1, 1}}
}

func (r *modelReplica) held(m *msg.AskHeld) *msg.Held {
	answer := &msg.Held{Proven: true, Rules: r.rules[r.slot], Settled: slices.MinFunc(r.rules[:], settings.Revision.Compare)}
	for _, b := range r.batches {
		if slices.Contains(m.Refs, b.BatchRef) {
			signed, _ := segment.MayBear(&b, m.Sign)
			answer.Any = answer.Any || signed || m.Sign.Name == ""
		}
		if m.SurveyFrom != 0 && b.MinTime >= m.SurveyFrom {
			answer.Ahead = shardmap.AddSpan(answer.Ahead, shardmap.Span{First: b.MinTime, Last: b.MinTime}, 4)
		}
	}
	return answer
}
