package search

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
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

// tell gives every node the notice that a batch is being diverted.
func (r *rig) tell(b line.Batch) {
	for _, server := range r.servers {
		server.Diverting(&msg.Diverting{Home: b.Home, Ref: b.BatchRef})
	}
}

func TestACountTakesOneRoundWhileAShardIsDiverting(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3, sealLines: 40}, func(t *testing.T, r *rig) {
		for i := range 20 * diverted.ShortList {
			age := rand.N(10 * serve.DatedWithin)
			r.saveDated(age, 0, 0)
			if i%3 == 0 {
				r.tell(r.saveDated(age, 0, 0, 1+i%2))
			} else {
				r.tell(r.saveDated(age, 0, 1+i%2))
			}
			time.Sleep(time.Duration(i%2) * serve.DivertingFor)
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
		expect := func(age time.Duration, again int, what string) {
			r.saveDated(age, 0, 0, 1)
			r.tell(r.saveDated(time.Second, 0, 1))
			if got := r.countNow(); got != again {
				t.Errorf("%s, with no notice, took %d further rounds", what, got)
			}
		}
		expect(serve.DatedWithin/2, 0, "a recent batch")
		expect(-2*serve.DatedWithin, 1, "a batch from the future")
		expect(2*serve.DatedWithin, 1, "an old batch")
		for range serve.MostDated {
			r.saveDated(time.Second, 0, 0)
		}
		expect(2*time.Second, 1, "a batch that newer ones had crowded out")
		expect(0, 0, "the newest batch")
	})
}

func TestAHomeForgetsItsNotices(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		for wait, want := range map[time.Duration]int{serve.NoticedFor / 2: 0, serve.NoticedFor + time.Second: 1} {
			r.tell(r.saveDated(time.Second, 0, 0, 1))
			time.Sleep(wait)
			if got := r.countNow(); got != want {
				t.Errorf("after %v, %d shards were asked again", wait, got)
			}
		}
		time.Sleep(serve.DivertingFor)
		r.saveDated(time.Second, 0, 0, 1)
		if r.countNow() != 1 {
			t.Error("a home that is no longer diverting named all of its batches")
		}
	})
}
