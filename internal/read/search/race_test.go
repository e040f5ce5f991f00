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

// raceRig has barriers that take barrierTime.
type raceRig struct {
	*rig
	barriers atomic.Int32
	// first has the node that is asked first for each shard.
	first sync.Map
}

const barrierTime = 10 * time.Millisecond

func giveOwnMachines(m *shardmap.Map) {
	for i := range m.Nodes {
		m.Nodes[i].Machine = m.Nodes[i].Name
	}
}

func withRaces(t *testing.T, c rigConfig, spare *atomic.Bool, test func(t *testing.T, r *raceRig)) {
	t.Helper()
	spare.Store(true)
	c.spare = spare.Load
	if c.editMap == nil {
		c.editMap = giveOwnMachines
	}
	onFakeClock(t, c, func(t *testing.T, plain *rig) {
		r := &raceRig{rig: plain}
		r.fill(2, "a line")
		r.delayFirst(0, 0)
		r.timed(t) // The gateway learns what the search costs.
		test(t, r)
		time.Sleep(time.Minute)
	})
}

func (r *raceRig) isFirst(node int, shard line.ShardID) bool {
	first, _ := r.first.LoadOrStore(shard, node)
	return first == node
}

// delayFirst makes the barriers of so many shards' first replicas take that long.
func (r *raceRig) delayFirst(shards line.ShardID, delay time.Duration) {
	r.setBarrier(func(node int, shard line.ShardID, pass func(replica.Verdict)) {
		r.barriers.Add(1)
		wait := barrierTime
		if r.isFirst(node, shard) && shard < shards {
			wait = delay
		}
		time.AfterFunc(wait, func() { pass(replica.Verdict{}) })
	})
}

// timed checks a search, and returns how long it took, and how many barriers.
func (r *raceRig) timed(t *testing.T) (time.Duration, int) {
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

func TestARaceAnswersForAStalledReplica(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]rigConfig{
		"direct":  {shards: 24, perMachine: 8},
		"relayed": {shards: 24, perMachine: 8, config: Config{Tree: fanout.Tree{SectorSize: 4, Seed: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			withRaces(t, c, new(atomic.Bool), func(t *testing.T, r *raceRig) {
				r.delayFirst(1, time.Second)
				if took, _ := r.timed(t); took > 2*barrierTime {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestTheThirdReplicaIsRacedWhenTheSecondRefuses(t *testing.T) {
	t.Parallel()
	withRaces(t, rigConfig{shards: 24, perMachine: 8}, new(atomic.Bool), func(t *testing.T, r *raceRig) {
		var asked atomic.Int32
		r.setBarrier(func(node int, shard line.ShardID, pass func(replica.Verdict)) {
			wait, verdict := barrierTime, replica.Verdict{}
			switch {
			case shard == 0 && r.isFirst(node, shard):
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

// Six shards are a little late, which is too little for a hedge.
func TestRacesStopWithTheFirstSearchThatMeetsBusyNodes(t *testing.T) {
	t.Parallel()
	var spare atomic.Bool
	withRaces(t, rigConfig{shards: 24, perMachine: 8}, &spare, func(t *testing.T, r *raceRig) {
		r.delayFirst(6, barrierTime*13/10)
		for i, has := range []bool{true, false, false, true} {
			spare.Store(has)
			_, barriers := r.timed(t)
			if raced := barriers - 24; has && (raced < 6 || raced > 7) || !has && raced > 0 {
				t.Errorf("search %d took %d barriers", i, barriers)
			}
		}
	})
}

func TestSomeClustersHaveNoRaces(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]rigConfig{
		"shared machines": {shards: 24, perMachine: 8, editMap: func(*shardmap.Map) {}},
		"switched off":    {shards: 24, perMachine: 8, config: Config{NoRaces: true}},
		"many shards":     {shards: 24},
		"few shards":      {shards: 12, perMachine: 4},
	} {
		t.Run(name, func(t *testing.T) {
			withRaces(t, c, new(atomic.Bool), func(t *testing.T, r *raceRig) {
				r.delayFirst(3, barrierTime*13/10)
				if _, barriers := r.timed(t); barriers != c.shards {
					t.Errorf("%d barriers", barriers)
				}
			})
		})
	}
}

// A gateway of release 0.5.0 sends those during an upgrade.
func TestAStandbyIsIgnored(t *testing.T) {
	t.Parallel()
	withRaces(t, rigConfig{shards: 3, wrap: func(h wire.Handler) wire.Handler { return standbySender{h} }}, new(atomic.Bool), func(t *testing.T, r *raceRig) {
		if _, barriers := r.timed(t); barriers != 3 {
			t.Errorf("%d barriers", barriers)
		}
	})
}

// standbySender puts a standby before each scan.
type standbySender struct{ wire.Handler }

func (s standbySender) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if scan, ok := m.(*msg.Scan); ok {
		standby := *scan
		standby.Standby, standby.Serial, standby.Term = true, 0, scan.Term+1 // That term would have a barrier of its own.
		s.Handler.Handle(c, id, &standby)
	}
	s.Handler.Handle(c, id, m)
}
