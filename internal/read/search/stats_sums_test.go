package search

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// A where that drops nothing makes a ranking read every group.
func TestTheHighestSumsAreThoseOfAllGroups(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, config := range []rigConfig{
		{shards: 3, sealLines: 12_000, cacheBytes: 32 << 20},
		{shards: 3, cellBytes: 4 << 20, pagerBytes: 2 << 20},
	} {
		seed := rand.Uint64()
		t.Log("seed", seed)
		var readAll atomic.Bool
		config.wrap = onPages(func(m *msg.Count) {
			m.Page.MaxCells = min(m.Page.MaxCells, 100)
			if m.Page.MaxCells == 0 && !m.Page.Ceilings && m.Page.Partitions == "" {
				readAll.Store(true)
			}
		})
		onFakeClock(t, config, func(t *testing.T, r *rig) {
			saveSums(r, rand.New(rand.NewPCG(seed, 0)))
			for _, c := range []struct {
				stats, ranking, step string
				standsOut            bool
			}{
				{"stats sum(n) as s by id", "top 20", "", true},
				{"stats sum(n) as s by id", "top 5", "1s", true},
				{"stats sum(n) if (a:1) as s, count(), last(a) by id", "sort by s desc | limit 300", "", true},
				{"stats sum(a) as s by id", "top 20", "", true},
				{"stats sum(one) as s by unique", "top 20", "", false},
				{"stats sum(swing) as s by pair", "top 20", "", false},
				{"stats sum(typo) as s by id", "top 20", "", false},
			} {
				ask := func(stages string) api.Statistics {
					return r.stats("q", "* | "+c.stats+stages, "step", c.step, "from", rfc(at(0)), "to", rfc(at(3000)))
				}
				readAll.Store(false)
				got := ask(" | " + c.ranking)
				if readAll.Load() == c.standsOut {
					t.Errorf("%+v read every group: %v", c, readAll.Load())
				}
				var want api.Statistics
				if c.step == "" {
					want = ask(" | where s:* | " + c.ranking)
				} else {
					want = stepsOfTop(r, c.stats, c.ranking)
					got.Rows = slices.DeleteFunc(ask(" | top 6").Rows, func(row api.Row) bool { return len(row.By) == 0 }) // stepsOfTop leaves out that group.
				}
				if got.Summary.Status != api.Complete || got.Truncated || !reflect.DeepEqual(got.Rows, want.Rows) || len(got.Summary.Hints) != len(want.Summary.Hints) {
					t.Errorf("%+v: %d rows differ from the %d of all groups: %+v", c, len(got.Rows), len(want.Rows), got.Summary)
				}
			}
		})
	}
}

// saveSums saves batches of which the last two are diverted, and the last is at its home too. The swings of a pair are large, and nearly cancel.
func saveSums(r *rig, rng *rand.Rand) {
	for batch := range 32 {
		records, swing := make([]line.Record, 1500-batch/30*1400), 0
		for i := range records {
			swing = []int{rng.IntN(1e6), rng.IntN(100) - swing}[i%2]
			pairs := []string{"a", fmt.Sprint(rng.IntN(2)), "one", "1", "unique", fmt.Sprint(batch, "-", i), "pair", fmt.Sprint(batch, "-", i/2), "swing", fmt.Sprint(swing)}
			if rng.IntN(5) > 0 {
				pairs = append(pairs, "id", fmt.Sprint("t", rng.IntN(15_000)))
			}
			if rng.IntN(5) > 0 {
				pairs = append(pairs, "n", []string{"slow", fmt.Sprint(rng.IntN(3000+batch/30*20_000) - 500), fmt.Sprint(rng.IntN(2500), ".1s")}[rng.IntN(3)])
			}
			records[i] = line.Record{Time: at(rng.IntN(3000)), Fields: fieldsOf(pairs...)}
		}
		r.save(records, batch%3, []int{(batch + batch/30) % 3, batch % 3}[:1+batch/31]...)
	}
}

func TestTheHighestSumsOfTheLivingShardsAreGiven(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3, wrap: onPages(func(m *msg.Count) { m.Page.MaxCells = min(m.Page.MaxCells, 100) })}, func(t *testing.T, r *rig) {
		saveGroups(r, 500, 2)
		r.setBarrier(silence(1))
		s := r.stats("q", "* | stats sum(n) by id | top 5", "timeout", "2s")
		if expectEveryRow(t, s, 5, "sum(n)", 2); !slices.Equal(missingShards(s.Summary), []int{1}) {
			t.Errorf("%+v", s.Summary)
		}
	})
}
