package search

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const relayShards, relaySectors, relayLines = 36, 3, 40

// relayRig is three sectors of 12 nodes. It watches what reaches a relay.
type relayRig struct {
	*rig
	requests atomic.Int64
	conns    sync.Map // that brought a relayed request
	// intercept, if set, says whether to swallow a relayed request.
	intercept atomic.Pointer[func(node int) bool]
}

type relayWatcher struct {
	wire.Handler
	rig  *relayRig
	node int
}

func (w relayWatcher) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if _, ok := m.(*msg.Relayed); ok {
		w.rig.requests.Add(1)
		w.rig.conns.Store(c, nil)
		if f := w.rig.intercept.Load(); f != nil && (*f)(w.node) {
			return
		}
	}
	w.Handler.Handle(c, id, m)
}

func newRelayRig(t *testing.T, c rigConfig) *relayRig {
	r, node := new(relayRig), -1
	c.shards, c.perMachine = relayShards, relayShards/3
	c.config.Tree.SectorSize = relayShards / relaySectors
	c.wrap = func(h wire.Handler) wire.Handler {
		node++
		return relayWatcher{h, r, node}
	}
	r.rig = newRig(t, c)
	r.fill(relayLines, "a line")
	return r
}

// ask checks a page that takes several rounds, and a count.
func (r *relayRig) ask() api.Summary {
	r.t.Helper()
	want := r.allIDs()
	lines, s := r.search("newest", 500)
	if s.Status != api.Complete || !slices.Equal(gotIDs(lines), want[len(want)-500:]) {
		r.t.Fatalf("%d lines, %+v", len(lines), s)
	}
	if c := r.count(); c.Summary.Status != api.Complete || c.Total != relayShards*relayLines {
		r.t.Fatalf("%+v", c)
	}
	return s
}

// settle waits until every shard is asked through a relay, and one node of each sector is one.
// That takes a search with no hedge, so these tests are not parallel: beside costly ones, some node is always late.
func (r *relayRig) settle(t *testing.T) {
	eventually(t, "a relay for each sector carries a whole search", func() bool {
		r.conns.Clear()
		r.requests.Store(0)
		r.ask()
		relays := 0
		for range r.conns.Range {
			relays++
		}
		return relays == relaySectors && r.requests.Load() >= 2*relayShards
	})
}

func TestRelaysCarrySearchesThatStall(t *testing.T) {
	r := newRelayRig(t, rigConfig{stall: serve.Stall{Probability: 0.02, For: 300 * time.Millisecond}})
	r.settle(t)
	for range 10 {
		r.ask()
	}
}

func TestASilentRelayIsHedged(t *testing.T) {
	r := newRelayRig(t, rigConfig{})
	r.settle(t)
	r.intercept.Store(new(func(node int) bool { return node%3 == 0 }))
	if s := r.ask(); s.Stats.Hedges == 0 {
		t.Errorf("nothing was hedged: %+v", s.Stats)
	}
}

// broadCount asks every shard for a count as a stream's rounds do, which take no relay.
type broadCount struct{}

func (broadCount) Request(line.ShardID) msg.Request {
	return &msg.Count{Ask: msg.Ask{Broad: true}, Plan: syntax.MustEncode("*"), To: 1}
}
func (broadCount) Reply(line.ShardID, msg.Reply) error { return nil }
func (broadCount) Excluded(line.ShardID)               {}

// askDirectly keeps the nodes from falling silent, as other searches would.
func (r *relayRig) askDirectly(t *testing.T) {
	budget := scatter.Budget{Arrival: fanout.Now(), Timeout: time.Second}
	f := r.service.cluster.Start(t.Context(), line.DefaultDataset, relayShards, budget, false)
	defer f.Close()
	f.Use(broadCount{})
	for f.AskAll(); f.Open() > 0 && f.Wait(budget.Stop()) == nil; {
	}
}

// With most shards unheard the cluster looks overloaded, though each node would answer at once.
func TestASearchGoesRoundRelaysThatAreAllStuck(t *testing.T) {
	r := newRelayRig(t, rigConfig{})
	r.settle(t)
	r.intercept.Store(new(func(int) bool { return true }))
	counted := make(chan api.Count)
	go func() { counted <- r.count("timeout", "20s") }()
	for {
		select {
		case c := <-counted:
			if c.Summary.Status != api.Complete || c.Total != relayShards*relayLines {
				t.Errorf("%d lines, with %d shards missing", c.Total, len(c.Summary.Missing))
			}
			return
		case <-time.After(50 * time.Millisecond):
			r.askDirectly(t)
		}
	}
}

func TestRelaysThatDieMidSearchAreReplaced(t *testing.T) {
	r := newRelayRig(t, rigConfig{})
	r.settle(t)
	var once sync.Once
	var victim atomic.Int64
	r.intercept.Store(new(func(node int) bool {
		once.Do(func() {
			victim.Store(int64(node))
			go r.kill[node]()
		})
		return int64(node) == victim.Load()
	}))
	r.ask()
	r.settle(t)
}

func TestNodesThatNoRelayReachesAreAskedDirectly(t *testing.T) {
	r := newRelayRig(t, rigConfig{})
	r.settle(t)
	for _, relay := range r.relays {
		relay.Follow(&shardmap.Map{}, "")
	}
	eventually(t, "a search needs no failover", func() bool { return r.ask().Stats.Failovers == 0 })
}

// The other shards set the pace by which a search hedges those of a stuck relay.
func TestNoRelayCarriesHalfOfASearch(t *testing.T) {
	r := newRelayRig(t, rigConfig{})
	r.settle(t)
	for node, kill := range r.kill {
		if node%3 != 0 {
			kill()
		}
	}
	eventually(t, "one sector takes every first attempt", func() bool { return r.ask().Stats.Failovers == 0 })
	eventually(t, "its relay carries some of a count, and under half", func() bool {
		r.requests.Store(0)
		r.count()
		return r.requests.Load() > 0 && r.requests.Load() < relayShards/2
	})
}
