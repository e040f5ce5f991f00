package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// divert saves a batch of so many lines on a stand-in alone.
func (r *rig) divert(lines, home, standIn int) line.Batch {
	records := make([]line.Record, lines)
	for i := range records {
		records[i] = line.Record{Time: at(len(r.lines) + i), Message: "m", Fields: []line.Field{{Name: "v", Value: fmt.Sprint(i % 3)}}}
	}
	return r.save(records, home, standIn)
}

// learn counts, and has the gateway publish what it met without the usual delay.
func (r *rig) learn() {
	r.checkByValue(r.count("by", "v"))
	r.service.sums.Diversions.Publish(fanout.Now())
}

// meet has the gateway learn of a batch from a count under some map.
func (r *rig) meet(m *shardmap.Map, b line.Batch, home, standIn line.ShardID) {
	earlier := r.service.sums.Diversions.Open(diverted.Config{Map: m, Shards: len(m.Shards), Request: new(msg.Count)}, fanout.Now())
	earlier.Add(standIn, &msg.Counts{Diverted: []msg.DivertedCounts{{Ref: b.BatchRef, Home: home}}}, fanout.Now())
}

// Copies of diverted batches turn up between counts, at their homes and on other stand-ins.
func TestCountsStayExactAsCopiesOfKnownBatchesTurnUp(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		shards := rapid.IntRange(2, 4).Draw(t, "shards")
		r := newRig(t, rigConfig{shards: shards, stall: serve.Stall{Probability: 0.02, For: 10 * time.Millisecond}})
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var batches []line.Batch
		for range 4 {
			for range rng.IntN(3 * diverted.ShortList) {
				batches = append(batches, r.divert(1+rng.IntN(1<<rng.IntN(10)), rng.IntN(shards), rng.IntN(shards)))
			}
			r.learn()
			for range min(len(batches), rng.IntN(4)) {
				r.store(batches[rng.IntN(len(batches))], rng.IntN(shards))
			}
			want := map[cell]int64{}
			for _, l := range r.lines {
				want[cell{value: l.Fields[0].Value, present: true}]++
			}
			if got := r.count("by", "v"); got.Summary.Status != api.Complete || !maps.Equal(cells(got), want) {
				t.Fatalf("got %v, want %v: %+v", cells(got), want, got.Summary)
			}
		}
	})
}

func TestAPastOutageCostsLaterCountsNothing(t *testing.T) {
	t.Parallel()
	var listed atomic.Int64
	onFakeClock(t, rigConfig{shards: 3, wrap: filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if count, ok := m.(*msg.Count); ok {
			listed.Add(int64(len(count.Holds) + count.Known.Listed()))
		}
		return true
	})}, func(t *testing.T, r *rig) {
		for i := range 3000 {
			r.divert(5, 0, 1+i%2)
		}
		r.learn()
		r.learn()
		// Each of the nine replicas is sent its lists once, when it is first asked.
		settles := func() {
			for count := 1; ; count++ {
				listed.Store(0)
				c := r.count("by", "v")
				r.checkByValue(c)
				stats := c.Summary.Stats
				if listed.Load() == 0 && stats.ShardRequests-stats.Hedges-stats.Failovers == 3 && stats.BytesFromShards < 200 {
					return
				}
				if count == 10 {
					t.Fatalf("a count still lists %d batches, and takes %+v", listed.Load(), stats)
				}
			}
		}
		time.Sleep(2 * time.Second) // For so long, a list that has changed comes unasked.
		settles()
	})
}

func TestAStandInThatCannotUnfoldIsMissing(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		b := r.divert(2, 0, 1)
		r.learn()
		r.store(b, 0)
		var asked atomic.Int32
		r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
			if shard != 1 || asked.Add(1) == 1 {
				pass(replica.Verdict{})
			}
		})
		if c := r.count("timeout", "5s"); c.Total != 2 || !slices.Equal(missingShards(c.Summary), []int{1}) {
			t.Errorf("%+v", c)
		}
	})
}

func TestACountOfMoreDivertedValuesThanFitAReply(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{0, 2, 31} {
		r := newRig(t, rigConfig{shards: 2})
		padding := strings.Repeat(".", 9000)
		for batch := range 32 {
			records := make([]line.Record, 100)
			for i := range records {
				records[i] = line.Record{Time: at(len(r.lines) + i), Fields: []line.Field{{Name: "v", Value: fmt.Sprint(max(batch*100+i, 50), padding)}}}
			}
			if b := r.save(records, 0, 1); batch < copies {
				r.store(b, 0)
			}
		}
		c := r.count("by", "v", "timeout", "8m")
		if c.Summary.Status != api.Complete || c.Total != 3200 || c.Buckets[0].Count != 51 {
			t.Errorf("with %d copies: %d lines, %+v", copies, c.Total, c.Summary)
		}
	}
}

// A batch can expire, and be restored with another home.
func TestACountIsExactWhenABatchHasChangedItsHome(t *testing.T) {
	t.Parallel()
	const home, standIn = 1, 0
	for name, c := range map[string]struct {
		formerHome line.ShardID
		atHome     bool
	}{"its stand-in was its home": {standIn, false}, "its new home holds it": {2, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, rigConfig{shards: 3})
			r.learn()
			b := r.divert(2, home, standIn)
			if c.atHome {
				r.store(b, home)
			}
			r.meet(r.service.cluster.Map(), b, c.formerHome, home)
			r.service.sums.Diversions.Publish(fanout.Now())
			for range 3 {
				r.learn()
			}
		})
	}
}

// Under an earlier map the batch had the same stand-in, which would fold it in unseen, and a third shard for its home.
func TestACountIsExactWhenABatchReturnsToItsStandInWithAnotherHome(t *testing.T) {
	t.Parallel()
	const standIn, home, formerHome = 0, 1, 2
	for name, undo := range map[string]func(*shardmap.Map){
		"after a growth":  func(m *shardmap.Map) { m.Shards = m.Shards[:3] },
		"after a restore": func(m *shardmap.Map) { m.Settings = settings.Set{} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, rigConfig{shards: 4, editMap: func(m *shardmap.Map) {
				m.Settings = m.Settings.With(1, settings.Restores.Put(settings.RestoreTarget(""), settings.Restore{Changed: 1}))
			}})
			b := r.divert(2, home, standIn)
			r.store(b, home)
			earlier := r.service.cluster.Map().Clone()
			undo(earlier)
			r.meet(earlier, b, formerHome, standIn)
			r.learn()
		})
	}
}
