package diverted

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func numberedRef(n int) line.BatchRef {
	ref := line.BatchRef{MinTime: int64(n / 3)}
	binary.BigEndian.PutUint64(ref.ID[:], uint64(n))
	return ref
}

func TestListsAreTheSameHoweverTheirBatchesWereLearnt(t *testing.T) {
	t.Parallel()
	const shards = 3
	seed := rand.Uint64()
	random, all, known := rand.New(rand.NewPCG(seed, 0)), map[line.BatchID]diversion{}, new(publication)
	for range 40 {
		changes := map[line.BatchID]diversion{}
		for range random.IntN(500) {
			b := diversion{ref: numberedRef(random.IntN(5000)), home: line.ShardID(random.IntN(shards)), standIn: line.ShardID(random.IntN(shards))}
			b.copied, b.forgotten = random.IntN(4) == 0, random.IntN(4) == 0
			changes[b.ref.ID], all[b.ref.ID] = b, b
		}
		earlier, earlierAway := known, slices.Clone(known.of(0).Away)
		known = known.with(changes, true, 0)
		if !slices.Equal(earlier.of(0).Away, earlierAway) {
			t.Fatalf("seed %d: an earlier publication has changed", seed)
		}
		var away, sole [shards][]line.BatchRef
		for id, b := range all {
			if got, isKnown := known.get(id); isKnown == b.forgotten || isKnown && got != b {
				t.Fatalf("seed %d: got %+v, want %+v", seed, got, b)
			}
			if !b.forgotten {
				away[b.home] = append(away[b.home], b.ref)
			}
			if !b.forgotten && !b.copied {
				sole[b.standIn] = append(sole[b.standIn], b.ref)
			}
		}
		atOnce := new(publication).with(all, true, 0)
		for shard := range line.ShardID(shards) {
			got := known.of(shard)
			slices.SortFunc(away[shard], compareRefs)
			slices.SortFunc(sole[shard], compareRefs)
			if !slices.Equal(got.Away, away[shard]) || !slices.Equal(got.Sole, sole[shard]) || got.Digest != atOnce.of(shard).Digest {
				t.Fatalf("seed %d: the lists of shard %d are wrong", seed, shard)
			}
		}
	}
}

func TestAGatewayKeepsTheNewestBatchesAndThoseThatCountsReach(t *testing.T) {
	t.Parallel()
	var d Memory
	m := &shardmap.Map{ClusterVersion: shardmap.SupportedClusterVersion, Shards: make([]shardmap.Shard, 2)}
	knows := func(now time.Duration, from int64, n int) bool {
		d.follow(m, new(shardmap.Strays), from)
		_, known := d.known(now).get(numberedRef(n).ID)
		return known
	}
	knows(0, 0, 0)
	const batches = maxDiversions + maxDiversions/4
	for first := 0; first < batches; first += batches / 10 {
		some := make([]msg.DivertedCounts, batches/10)
		for i := range some {
			some[i].Ref = numberedRef(first + i)
		}
		d.noteStoodIn(1, some, 0)
		d.latest(0)
	}
	if knows(0, 0, 0) || !knows(0, 0, batches/2) || !knows(0, 0, batches-1) || d.published.batches > maxDiversions {
		t.Fatalf("it knows %d batches, and not just the newest", d.published.batches)
	}
	from := numberedRef(batches - 100).MinTime
	for now := time.Duration(0); now < 2*forgetDiversion; now += time.Minute {
		knows(now, from, 0)
	}
	if knows(2*forgetDiversion, from, batches/2) || !knows(2*forgetDiversion, from, batches-1) {
		t.Errorf("after two hours of counts that reach 100 batches, it knows %d", d.published.batches)
	}
}
