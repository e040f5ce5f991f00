package fanout

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// tangled is a layout as growth and repair leave it: each node has three replicas, in no groups.
func tangled(nodes int, r *rand.Rand) []shardmap.Shard {
	shards := make([]shardmap.Shard, nodes)
	for zone := range shardmap.Copies {
		for i, slot := range r.Perm(nodes) {
			shards[i].Members = append(shards[i].Members, shardmap.NodeID(1+slot/3*3+zone))
		}
	}
	return shards
}

func TestEachNodeIsAskedFirstForOneShard(t *testing.T) {
	for seed := range uint64(200) {
		shards := tangled(3+3*int(seed), rand.New(rand.NewPCG(seed, 0)))
		asked := map[shardmap.NodeID]bool{}
		for i, order := range preferences(shards) {
			asked[order[0]] = true
			if !slices.Equal(slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(shards[i].Members))) {
				t.Fatalf("the members %v became %v", shards[i].Members, order)
			}
		}
		if len(asked) != len(shards) {
			t.Fatalf("%d shards are served by %d of as many nodes", len(shards), len(asked))
		}
	}
}

func TestDroppingAMemberMovesNoOtherShard(t *testing.T) {
	const dropped = 7
	shards := tangled(30, rand.New(rand.NewPCG(1, 0)))
	before := preferences(shards)
	for i := range shards {
		if at := slices.Index(shards[i].Members, dropped); at >= 0 {
			shards[i].Members, shards[i].Retired = slices.Delete(shards[i].Members, at, at+1), []shardmap.NodeID{dropped}
		}
	}
	if after := preferences(shards); !reflect.DeepEqual(before, after) {
		t.Errorf("%v became %v", before, after)
	}
}

func BenchmarkPreferences(b *testing.B) {
	shards := tangled(2001, rand.New(rand.NewPCG(1, 0)))
	for b.Loop() {
		preferences(shards)
	}
}
