package search

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// listHosts lists values as an overview does, but with room for few, and holds them to a plain count.
// It reports whether they are the true top, and came in one round.
func (r *rig) listHosts(t *testing.T, q string) (exact bool) {
	const listed = 10
	want, total := map[string]int64{}, int64(0)
	for _, l := range r.matches(q, at(0), at(1e9)) {
		if host, ok := l.Field("host"); ok {
			want[host]++
		}
		total++
	}
	top := slices.SortedFunc(maps.Keys(want), func(a, b string) int { return cmp.Or(cmp.Compare(want[b], want[a]), cmp.Compare(a, b)) })
	request := Request{Name: "overview", Form: url.Values{"timeout": {"10m"}}, Budget: scatter.Budget{Arrival: fanout.Now()}}
	refusal := r.service.Run(t.Context(), request, new(sentParts), func(c *Call) error {
		if err := c.Admit(0, false); err != nil {
			return err
		}
		limits := sum.BriefLimits(listed)
		limits.FirstBytes, limits.SecondBytes = 0, 6000
		counted, err := c.NewGroup().Count(msg.Count{Plan: syntax.MustEncode(q), From: at(0), To: at(1e9), By: "host"}, limits)()
		if err != nil {
			return err
		}
		var got []string
		for b := range counted.Buckets() {
			if b.Value != nil {
				if b.Count != want[*b.Value] {
					t.Errorf("%s: %.20s has %d lines, want %d", q, *b.Value, b.Count, want[*b.Value])
				}
				got = append(got, *b.Value)
				delete(want, *b.Value)
			}
		}
		summary := c.Fanout.Summary(at(0), counted.Missing)
		if most := slices.Max(slices.AppendSeq([]int64{0}, maps.Values(want))); counted.Total != total || most > counted.UnlistedAtMost || summary.Status != api.Complete {
			t.Errorf("%s: %s, %d lines of %d, and an unlisted value has %d, over %d", q, summary.Status, counted.Total, total, most, counted.UnlistedAtMost)
		}
		exact = slices.Equal(got, top[:min(listed, len(top))]) && summary.Stats.ShardRequests-summary.Stats.Hedges-summary.Stats.Failovers == c.Shards
		return c.Finish(&summary)
	})
	if refusal != nil {
		t.Fatal(refusal.Err)
	}
	return exact
}

func (r *rig) saveHosts(rng *rand.Rand, hosts, home int, shards ...int) {
	records := make([]line.Record, 150)
	for i := range records {
		records[i] = line.Record{Time: at(len(r.lines) + i), Message: []string{"often", "often", "seldom"}[rng.IntN(3)]}
		switch host := rng.IntN(hosts); host {
		case 0:
		case 1:
			records[i].Fields = []line.Field{{Name: "host"}}
		default:
			records[i].Fields = []line.Field{{Name: "host", Value: fmt.Sprint("web-", host)}}
		}
	}
	r.save(records, home, shards...)
}

func TestListsAreRightWhileValuesAreLearnt(t *testing.T) {
	t.Parallel()
	const shards = 6
	onFakeClock(t, rigConfig{shards: shards}, func(t *testing.T, r *rig) {
		rng := rand.New(rand.NewPCG(1, 2))
		for round := range 12 {
			for shard := range shards {
				r.saveHosts(rng, 200+100*round, shard, shard)
			}
			switch round {
			case 4:
				r.kill[0]()
			case 6:
				r.service.sums = r.service.newSums(0)
			case 8:
				r.saveHosts(rng, 5000, 0, 1)
			case 10:
				r.saveHosts(rng, 100, 2, 2, 3)
				long := line.Record{Time: at(1), Message: "often", Fields: []line.Field{{Name: "host", Value: strings.Repeat("long", 1<<10)}}}
				r.save(slices.Repeat([]line.Record{long}, 100), 4, 4)
			}
			if r.listHosts(t, []string{"*", "seldom", "often"}[round%3]) && round == 0 {
				t.Error("the test needs more values than a first reply holds")
			}
			if round == 9 {
				exact := false
				for range 30 {
					time.Sleep(time.Second)
					exact = exact || r.listHosts(t, "*") && r.listHosts(t, "seldom")
				}
				if !exact {
					t.Error("the lists never came whole in one round")
				}
			}
		}
	})
}

// A retry can leave a batch on its home and on a stand-in. The stand-in then counts it apart for as long as it is in range.
func TestListsTakeOneRoundBesideBatchesOnTwoShards(t *testing.T) {
	t.Parallel()
	const shards = 6
	onFakeClock(t, rigConfig{shards: shards}, func(t *testing.T, r *rig) {
		rng := rand.New(rand.NewPCG(1, 2))
		for i := range 10 * shards {
			r.saveHosts(rng, 800, i%shards, i%shards)
		}
		for shard := range shards {
			r.saveHosts(rng, 900, shard, shard, (shard+1)%shards)
		}
		for range 30 {
			time.Sleep(time.Second)
			r.listHosts(t, "*")
		}
		for _, q := range []string{"*", "seldom", "often"} {
			if !r.listHosts(t, q) {
				t.Errorf("%s: the list did not come whole in one round", q)
			}
		}
	})
}

func TestThePoolGrowsWithTheShards(t *testing.T) {
	const shards = 2000
	if few, many, tight := memoryFor(3, 24<<30), memoryFor(shards, 24<<30), memoryFor(shards, 2<<30); few != DefaultMemoryBytes || many < 3*few || tight != 512<<20 {
		t.Errorf("pools of %d, %d and %d bytes", few, many, tight)
	}
}
