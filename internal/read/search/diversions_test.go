package search

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func TestALongListThatGrowsIsNotSentAgain(t *testing.T) {
	t.Parallel()
	for version, inPieces := range map[shardmap.ClusterVersion]bool{shardmap.VersionReceipts: false, shardmap.VersionDiversionPieces: true} {
		const batches = 6000
		var listed, pieces atomic.Int64
		r := newRig(t, rigConfig{shards: 2, editMap: func(m *shardmap.Map) { m.ClusterVersion = version }, wrap: filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
			if count, ok := m.(*msg.Count); ok {
				listed.Add(int64(count.Known.Listed()))
				pieces.Add(int64(len(count.Known.Pieces)))
			}
			return true
		})})
		var saved []line.Batch
		for range batches {
			saved = append(saved, r.divert(1, 0, 1))
		}
		least := int64(2 * batches)
		for round := range diverted.FreshChanges {
			r.divert(1, 0, 1)
			if round%4 == 3 { // A copy turns up at home, in any piece.
				r.store(saved[rand.IntN(batches)], 0)
			}
			listed.Store(0)
			r.learn()
			if round > 0 {
				least = min(least, listed.Load())
			}
		}
		if least < batches/2 != inPieces || pieces.Load() > 0 != inPieces {
			t.Errorf("at version %d, each count listed at least %d batches, and %d pieces were named", version, least, pieces.Load())
		}
	}
}

func TestOnlyTheFirstCountToMeetABatchTakesASecondRound(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 3})
	r.divert(4, 0, 1)
	r.count("by", "v")
	r.service.sums.Diversions.Publish(fanout.Now() + 24*time.Hour) // Nothing more is published.
	for i := range 6 {
		b := r.divert(4, 0, 1+i%2)
		for _, want := range []int{4, 3, 3} {
			c := r.count("by", "v")
			r.checkByValue(c)
			if s := c.Summary.Stats; s.ShardRequests-s.Hedges-s.Failovers > want {
				t.Errorf("batch %d: want %d requests, got %+v", i, want, s)
			}
			if want == 3 && i%3 == 0 {
				r.store(b, 0) // A copy turns up at home.
			}
		}
	}
}
