package ingest

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// fencedMap has been through growths to each of these numbers of shards, and is at the fence of the last.
func fencedMap(sizes ...int) *shardmap.Map {
	m := new(shardmap.Map)
	for i, size := range sizes {
		var added []shardmap.Shard
		for id := len(m.Shards); id < size; id++ {
			added = append(added, shardmap.Shard{ID: line.ShardID(id), Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}})
		}
		if i == 0 {
			m.Shards = added
			continue
		}
		m.BeginGrowth(added)
		m.SearchNewShards()
		m.FenceOldShards(someSecond - int64(len(sizes)-i))
		if i < len(sizes)-1 {
			m.OpenNewShards(nil)
		}
	}
	return m
}

// sentAt returns the home to which a router with that map sends a batch at once, if it does.
func sentAt(m *shardmap.Map, b *line.Batch) (home line.ShardID, sent bool) {
	s := &scene{inbox: map[shardmap.NodeID]delivery{}}
	NewRouter(s, m).Start(0, time.Second, b, func(error) {})
	d, sent := s.inbox[1]
	return d.write.Batch.Home, sent
}

// Control may stop at a fence for any length of time.
func TestOnlyABatchWhoseHomeIsInDoubtWaitsAtAFence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(1, 40), 2, 3, rapid.ID).Draw(t, "sizes")))
		fenced, opened, kept := fencedMap(sizes...), fencedMap(sizes...), fencedMap(sizes...)
		opened.OpenNewShards(nil)
		kept.OpenNewShards(shardmap.AddSpan(nil, shardmap.Span{First: someSecond, Last: someSecond + 1}, 1))
		request := Request{
			Records: dated(slices.Repeat([]int64{someSecond}, 5)), Sizes: slices.Repeat([]int{line.MaxBatchBytes}, 5),
			Stream: rapid.SampledFrom([]string{"", "s"}).Draw(t, "stream"), Attempt: new(Attempt),
		}
		random := [32]byte(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "random"))
		keyed := rapid.Bool().Draw(t, "keyed")
		if keyed {
			request.Digest = &random
		}
		request.Attempt.begin(line.BatchID(random[:]), fenced)

		retry := request // at another gateway, after the growth
		retry.Attempt = new(Attempt)
		if err := pb.Decode(pb.Append(nil, request.Attempt), retry.Attempt); err != nil {
			t.Fatal(err)
		}
		retry.Attempt.begin(line.BatchID{1}, opened)
		again := slices.Collect(Batches(retry, retry.Attempt.ID))
		for i, b := range slices.Collect(Batches(request, request.Attempt.ID)) {
			home, sent := sentAt(fenced, b)
			ifOpened, _ := sentAt(opened, again[i])
			ifKept, _ := sentAt(kept, again[i])
			if b.ID != again[i].ID || sent != (ifOpened == ifKept) || sent && home != ifOpened || !sent && !keyed {
				t.Fatalf("batch %d: sent is %v, to %d. Its retry goes to %d or %d, as %x and not %x", i, sent, home, ifOpened, ifKept, again[i].ID, b.ID)
			}
		}
	})
}
