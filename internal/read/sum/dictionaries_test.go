package sum

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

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

func TestDictionariesGrowWithTheShards(t *testing.T) {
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
