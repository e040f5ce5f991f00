package ingest

import (
	"cmp"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestACopyThatARetryMadeDoesNotServeWhateverItsLinesTimes(t *testing.T) {
	known.Bug(t, "bug-resend-after-diversion-goes-early.md", func(t *testing.T) {
		s := resendDated(t, 2, 0, outlivedAt-10*retention)
		s.confirmAll(midway, 1, 2)
		if s.outcome == nil {
			t.Error("the retry is acknowledged for a copy that may not be the first")
		}
	})
}

func TestAThirdSendOfAnImportArrivesOnTwoShardsWhileTheHorizonLags(t *testing.T) {
	known.Bug(t, "bug-resends-use-up-a-small-cluster.md", func(t *testing.T) {
		const first, dated = resentAt - retention*32/30, resentAt - retention*59/30
		var held [2]int64 // each shard's copy, by its arrival
		for _, arrival := range []int64{first, first + retention/6, resentAt} {
			s := newScene(t)
			m := s.router.layout
			m.Shards, m.Retention, m.Present = m.Shards[:2], time.Duration(retention), min(arrival, resentAt-retention/3)
			m.Horizon = m.Present - retention
			s.router = NewRouter(s, m)
			b := &line.Batch{Lines: 1, Arrival: arrival}
			b.MinTime, b.MaxTime = dated, dated
			s.router.Start(0, 10*time.Second, b, func(err error) { s.outcome = err })
			for s.router.InFlight() > 0 {
				for shard, nodes := range [][]shardmap.NodeID{{1, 2, 3}, {4, 5, 6}} {
					if _, sent := s.inbox[nodes[0]]; sent {
						s.confirmAll(held[shard], nodes...)
						held[shard] = cmp.Or(held[shard], arrival)
					}
				}
				s.wait(TickEvery)
			}
			s.expect(nil)
		}
		if max(held[0], held[1]) != resentAt {
			t.Errorf("the third send is acknowledged for copies from %v", held)
		}
	})
}
