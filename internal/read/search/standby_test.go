package search

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// standbyRig has barriers that take barrierTime.
type standbyRig struct {
	*rig
	barriers atomic.Int32
	// first is the node that is asked first for shard 0.
	first int
}

const barrierTime = 10 * time.Millisecond

func giveOwnMachines(m *shardmap.Map) {
	for i := range m.Nodes {
		m.Nodes[i].Machine = m.Nodes[i].Name
	}
}

func withStandbys(t *testing.T, c rigConfig, spare *atomic.Bool, test func(t *testing.T, r *standbyRig)) {
	t.Helper()
	spare.Store(true)
	c.spare = spare.Load
	if c.editMap == nil {
		c.editMap = giveOwnMachines
	}
	onFakeClock(t, c, func(t *testing.T, plain *rig) {
		r := &standbyRig{rig: plain}
		r.fill(2, "a line")
		var once sync.Once
		r.setBarrier(func(node int, shard line.ShardID, pass func(replica.Verdict)) {
			r.barriers.Add(1)
			if shard == 0 {
				once.Do(func() { r.first = node })
			}
			time.AfterFunc(barrierTime, func() { pass(replica.Verdict{}) })
		})
		r.timed(t) // The gateway learns that the nodes have time.
		test(t, r)
		time.Sleep(time.Minute)
	})
}

// timed checks a search, and returns how long it took, and how many barriers.
func (r *standbyRig) timed(t *testing.T) (time.Duration, int) {
	t.Helper()
	r.barriers.Store(0)
	start := time.Now()
	lines, s := r.search("oldest", 1000, "timeout", "2s")
	if s.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) {
		t.Fatalf("%d lines, and %+v", len(lines), s)
	}
	took := time.Since(start)
	time.Sleep(barrierTime)
	return took, int(r.barriers.Load())
}

func TestAStandbyAnswersForAStalledReplica(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]rigConfig{
		"direct":  {shards: 24, perMachine: 8},
		"relayed": {shards: 24, perMachine: 8, config: Config{Tree: fanout.Tree{SectorSize: 4, Seed: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			withStandbys(t, c, new(atomic.Bool), func(t *testing.T, r *standbyRig) {
				r.setBarrier(func(node int, shard line.ShardID, pass func(replica.Verdict)) {
					r.barriers.Add(1)
					wait := barrierTime
					if shard == 0 && node == r.first {
						wait = time.Second
					}
					time.AfterFunc(wait, func() { pass(replica.Verdict{}) })
				})
				if took, barriers := r.timed(t); took >= 2*barrierTime || barriers != 2*c.shards {
					t.Errorf("it took %v, and %d barriers", took, barriers)
				}
			})
		})
	}
}

func TestAClaimDoesTheWorkOfAStandbyThatWasRefused(t *testing.T) {
	t.Parallel()
	withStandbys(t, rigConfig{shards: 24, perMachine: 8}, new(atomic.Bool), func(t *testing.T, r *standbyRig) {
		var asked atomic.Int32
		r.setBarrier(func(node int, shard line.ShardID, pass func(replica.Verdict)) {
			wait, verdict := barrierTime, replica.Verdict{}
			switch {
			case shard == 0 && node == r.first:
				wait = time.Second
			case shard == 0 && asked.Add(1) == 1:
				verdict.Refusal = 1
			}
			time.AfterFunc(wait, func() { pass(verdict) })
		})
		if took, _ := r.timed(t); took < 2*barrierTime || took > 3*barrierTime {
			t.Errorf("it took %v", took)
		}
	})
}

func TestStandbysStopWithTheFirstSearchThatMeetsBusyNodes(t *testing.T) {
	t.Parallel()
	var spare atomic.Bool
	var standbys atomic.Int32
	count := onRequest(func(ask *msg.Ask) {
		if ask.Standby {
			standbys.Add(1)
		}
	})
	withStandbys(t, rigConfig{shards: 24, perMachine: 8, wrap: count}, &spare, func(t *testing.T, r *standbyRig) {
		for i, want := range []struct {
			spare          bool
			sent, barriers int
		}{{true, 24, 48}, {false, 24, 24}, {false, 0, 24}, {true, 0, 24}, {true, 24, 48}} {
			spare.Store(want.spare)
			standbys.Store(0)
			_, barriers := r.timed(t)
			if raced := want.spare && barriers == want.barriers+1; barriers != want.barriers && !raced || int(standbys.Load()) != want.sent {
				t.Errorf("search %d sent %d standbys, and took %d barriers", i, standbys.Load(), barriers)
			}
		}
	})
}

func TestSomeClustersHaveNoStandbys(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]rigConfig{
		"upgrading": {shards: 24, perMachine: 8, editMap: func(m *shardmap.Map) {
			giveOwnMachines(m)
			m.ClusterVersion = shardmap.VersionStandbys - 1
		}},
		"shared machines": {shards: 24, perMachine: 8, editMap: func(*shardmap.Map) {}},
		"switched off":    {shards: 24, perMachine: 8, config: Config{NoStandbys: true}},
		"many shards":     {shards: 24},
		"few shards":      {shards: 3},
	} {
		t.Run(name, func(t *testing.T) {
			withStandbys(t, c, new(atomic.Bool), func(t *testing.T, r *standbyRig) {
				if _, barriers := r.timed(t); barriers != c.shards {
					t.Errorf("%d barriers", barriers)
				}
			})
		})
	}
}

type requestWatcher struct {
	wire.Handler
	see func(*msg.Ask)
}

func (w requestWatcher) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if request, ok := m.(msg.Request); ok {
		w.see(request.Asking())
	}
	w.Handler.Handle(c, id, m)
}

func onRequest(see func(*msg.Ask)) func(wire.Handler) wire.Handler {
	return func(h wire.Handler) wire.Handler { return requestWatcher{h, see} }
}
