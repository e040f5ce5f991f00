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
		limits := BriefLimits(listed)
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
				r.service.dictionaries = dictionaries{}
			case 8:
				r.saveHosts(rng, 5000, 0, 1)
			case 10:
				r.saveHosts(rng, 100, 2, 2, 3)
				long := line.Record{Time: at(1), Message: "often", Fields: []line.Field{{Name: "host", Value: strings.Repeat("long", maxDictionaryValueBytes)}}}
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

func TestADictionaryIsDroppedAfterADeleteOrAnOverflow(t *testing.T) {
	var ds dictionaries
	learn := func(values, deletions int, now scatter.Time) {
		u := ds.open("host", 3, deletions, now)
		for i := range values {
			u.spelled[fmt.Sprint(i)] = true
		}
		u.learn()
	}
	learn(5, 0, time.Second)
	learn(7, 0, time.Second)
	if kept, after := ds.open("host", 3, 0, time.Hour), ds.open("host", 3, 1, time.Hour); len(kept.values) != 7 || len(after.values) != 0 {
		t.Errorf("%d values, and %d after a delete", len(kept.values), len(after.values))
	}
	learn(msg.SmallDictionaryValues+1, 1, time.Hour)
	if ds.open("host", 3, 1, time.Hour+relearnAfter) != nil || ds.open("host", 3, 1, 2*time.Hour) == nil {
		t.Error("a dictionary that overflows should be unused for a while")
	}
}

func TestLimitsGrowWithTheShards(t *testing.T) {
	const hosts, shards = 20_000, 2000
	for _, large := range []bool{false, true} {
		var ds dictionaries
		ds.large.Store(large)
		u := ds.open("host", shards, 0, time.Second)
		for i := range hosts {
			u.spelled[fmt.Sprint("payments-7d9f8b6c5-", i)] = true
		}
		u.learn()
		if u = ds.open("host", shards, 0, time.Second); (u != nil && len(u.values) == hosts) != large {
			t.Errorf("with large dictionaries %v, it has %v places", large, u.places())
		}
	}
	if few, many, tight := memoryFor(3, 24<<30), memoryFor(shards, 24<<30), memoryFor(shards, 2<<30); few != DefaultMemoryBytes || many < 3*few || tight != 512<<20 {
		t.Errorf("pools of %d, %d and %d bytes", few, many, tight)
	}
}

func TestLeavingOutPackedValuesKeepsTheLargest(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		u, n := new(dictionaryUse), 1+rng.IntN(12)
		var spelled msg.Table
		for _, i := range rng.Perm(40) {
			u.values, u.sums = append(u.values, fmt.Sprint(i)), append(u.sums, rng.Uint64N(4))
			if rng.IntN(4) == 0 {
				spelled = spelled.AppendRow(fmt.Sprint(i+5), true, []msg.Cell{{Count: 1 + rng.Uint64N(3)}})
			}
		}
		largestOf := func(packed int) []series {
			sum := newTally(nil, nil, func(int) bool { return false })
			_, err1 := sum.add(spelled)
			_, err2 := sum.add(u.sum(nil, sum.has, packed))
			largest, err3 := sum.largest(n)
			if err := cmp.Or(err1, err2, err3); err != nil {
				t.Fatal(err)
			}
			return largest
		}
		if slices.CompareFunc(largestOf(n), largestOf(len(u.values)), compareSeries) != 0 {
			t.Fatalf("the largest %d differ, of %v with the counts %v", n, u.values, u.sums)
		}
	}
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
