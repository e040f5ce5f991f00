package search

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// saveDated saves a batch that is so old, on each of the shards.
func (r *rig) saveDated(age time.Duration, home int, shards ...int) line.Batch {
	records := make([]line.Record, 1+rand.IntN(5))
	for i := range records {
		records[i] = line.Record{Time: time.Now().Add(-age).UnixNano() + int64(i), Message: "m", Fields: []line.Field{{Name: "v", Value: fmt.Sprint(i)}}}
	}
	return r.save(records, home, shards...)
}

// countNow checks two counts of all lines that share their rounds, as an overview's do. It returns how many shards they asked again.
func (r *rig) countNow() (askedAgain int) {
	request := Request{Name: "overview", Form: url.Values{"timeout": {"10m"}}, Budget: scatter.Budget{Arrival: fanout.Now()}}
	refusal := r.service.Run(context.Background(), request, new(sentParts), func(c *Call) error {
		if err := c.Admit(0, false); err != nil {
			return err
		}
		g, all := c.NewGroup(), msg.Count{Plan: syntax.MustEncode("*"), From: time.Now().Add(-time.Hour).UnixNano(), To: time.Now().Add(time.Hour).UnixNano()}
		byValue := all
		byValue.By = "v"
		var summary api.Summary
		for _, await := range []func() (*sum.Counted, error){g.Count(all, sum.BriefLimits(10)), g.Count(byValue, sum.BriefLimits(10))} {
			counted, err := await()
			if err != nil {
				return err
			}
			summary = c.Fanout.Summary(all.From, counted.Missing)
			if summary.Status != api.Complete || counted.Total != int64(len(r.lines)) {
				return fmt.Errorf("%d of %d lines: %+v", counted.Total, len(r.lines), summary)
			}
		}
		askedAgain = summary.Stats.ShardRequests - summary.Stats.Hedges - summary.Stats.Failovers - c.Shards
		return c.Finish(&summary)
	})
	if refusal != nil {
		r.t.Fatal(refusal.Err)
	}
	return askedAgain
}

func TestACountTakesOneRoundWhileAShardIsDiverting(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3, sealLines: 40}, func(t *testing.T, r *rig) {
		r.saveDated(time.Second, 0, 1)
		if r.countNow() != 1 {
			t.Error("the first batch that a home diverts was not asked about")
		}
		for i := range 20 * diverted.ShortList {
			age := rand.N(diverted.DatedWithin - 2*diverted.DatedAhead)
			r.saveDated(age, 0, 0)
			if i%3 == 0 {
				r.saveDated(age, 0, 0, 1+i%2)
			} else {
				r.saveDated(age, 0, 1+i%2)
			}
			if again := r.countNow(); again > 0 {
				t.Fatalf("count %d asked %d shards again", i, again)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAHomeIsAskedAgainAboutBatchesThatItCouldNotName(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2, sealLines: 500}, func(t *testing.T, r *rig) {
		r.saveDated(time.Second, 0, 1)
		r.countNow()
		for _, age := range []time.Duration{-2 * diverted.DatedWithin, 2 * diverted.DatedWithin} {
			r.saveDated(age, 0, 0, 1)
			if r.countNow() != 1 {
				t.Errorf("a batch that is %v old was not asked about", age)
			}
		}
		for range diverted.MostDated {
			r.saveDated(time.Second, 0, 0)
		}
		r.saveDated(2*time.Second, 0, 0, 1)
		if r.countNow() != 1 {
			t.Error("a batch that newer ones had crowded out was not asked about")
		}
		r.saveDated(0, 0, 0, 1)
		if r.countNow() != 0 {
			t.Error("the newest batch was asked about")
		}
	})
}

func TestNoShardNamesItsBatchesBeforeTheUpgradeOrLongAfterAnOutage(t *testing.T) {
	t.Parallel()
	for version, want := range map[shardmap.ClusterVersion]int64{shardmap.VersionDatedBatches - 1: 0, shardmap.VersionDatedBatches: 1} {
		var asked atomic.Int64
		config := rigConfig{shards: 3, editMap: func(m *shardmap.Map) { m.ClusterVersion = version }}
		config.wrap = filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
			if several, ok := m.(*msg.Several); ok {
				for _, part := range several.Parts {
					if count, ok := part.(*msg.Count); ok && count.Dated.Most > 0 {
						asked.Add(1)
					}
				}
			}
			return true
		})
		config.config.NoRaces = true
		onFakeClock(t, config, func(t *testing.T, r *rig) {
			r.saveDated(time.Second, 0, 1)
			r.countNow()
			r.countNow()
			time.Sleep(diverted.DivertingFor + time.Second)
			r.countNow()
			if asked.Load() != want {
				t.Errorf("at version %d, %d counts asked for a shard's batches", version, asked.Load())
			}
		})
	}
}
