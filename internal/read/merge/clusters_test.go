package merge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Pages of several clusters, which share many keys, must give each cluster's lines once, by key and then by cluster.
func TestPagesOfSeveralClustersEqualSort(t *testing.T) {
	type clusterLine struct {
		key     line.Key
		cluster int
	}
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		config := Config{
			Shards: rapid.IntRange(0, 4).Draw(t, "shards"), Remotes: rapid.IntRange(1, 3).Draw(t, "remotes"),
			Order: Order(rapid.Bool().Draw(t, "descending")), Limit: rapid.SampledFrom([]int64{0, 2, 3, 9}).Draw(t, "limit"),
		}
		config.RemotesBefore = rng.IntN(config.Remotes + 1)
		config.Start, config.End = whole(config.Order)
		clusters := slices.Repeat([]int{config.RemotesBefore}, config.Shards)
		for cluster := range config.Remotes + 1 {
			if cluster != config.RemotesBefore {
				clusters = append(clusters, cluster)
			}
		}
		var want []clusterLine
		sources := make([]fakeShard, len(clusters))
		for i, cluster := range clusters {
			var keys []line.Key
			for range rng.IntN(12) {
				keys = append(keys, key(rng.Int64N(4), 0, rng.Uint32N(3)))
				want = append(want, clusterLine{keys[len(keys)-1], cluster})
			}
			sources[i] = fakeShard{sortKeys(keys, config.Order), func(line.Key) []byte { return []byte{byte(cluster)} }}
		}
		slices.SortFunc(want, func(a, b clusterLine) int { return 8*a.key.Compare(b.key) + a.cluster - b.cluster })
		if want = slices.Compact(want); config.Order == Descending {
			slices.Reverse(want)
		}

		var got []clusterLine
		for more := true; more; {
			var m Merge
			var asked []line.ShardID
			memory := &account{size: 1 << 30}
			m.Reset(config, memory)
			// A page ends at a deadline, which may come anywhere, or else one line before its limit.
			for steps, lines := 1+rng.IntN(30), int64(1); steps > 0 && more && lines != config.Limit; steps-- {
				if body, ok := m.Next(); ok {
					got, lines = append(got, clusterLine{m.Last(), int(body[0])}), lines+1
					if m.LastIsRemote() == (int(body[0]) == config.RemotesBefore) {
						t.Fatal("a line is taken for another cluster's")
					}
				} else if more = !m.Finished(); more {
					asked = m.Ask(asked)
					i := rng.IntN(len(asked))
					if _, err := m.Add(asked[i], sources[asked[i]].answer(*m.Grant(asked[i]), config.Order, rng.IntN(8))); err != nil {
						t.Fatal(err)
					}
					asked = slices.Delete(asked, i, i+1)
				}
			}
			next := m.Position()
			config.Start, config.Pending = next.Key, next.Pending
			if m.Close(); memory.used != 0 {
				t.Fatalf("%d bytes were not given back", memory.used)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v\nwant %v", got, want)
		}
	})
}

func TestRemoteGivesAPageInOneRound(t *testing.T) {
	var m Merge
	m.Reset(Config{Shards: 600, Remotes: 1, Start: line.MinKey, End: line.MaxKey, Limit: 201}, &account{size: 1 << 30})
	defer m.Close()
	m.Ask(nil)
	if g := m.Grant(600); g.Lines != 201 || g.Bytes < 201<<10 || m.Grant(0).Lines > 10 {
		t.Errorf("the remote may send %d lines in %d bytes, and a shard %d lines", g.Lines, g.Bytes, m.Grant(0).Lines)
	}
}
