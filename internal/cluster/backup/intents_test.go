package backup

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func intentFor(shard line.ShardID, page uint64, refs ...line.BatchRef) *msg.Export {
	return &msg.Export{Shard: shard, Find: refs, Intent: msg.Intent{Page: page, Claimed: int64(page), Arrivals: make([]int64, len(refs))}}
}

func TestANodeKeepsAnIntentUntilItEndsOrIsCrowdedOut(t *testing.T) {
	var n intents
	refs := []line.BatchRef{{ID: line.BatchID{1}}, {ID: line.BatchID{2}}}
	expect := func(after *msg.Export, want ...msg.Intended) {
		t.Helper()
		if err := n.note(after); err != nil {
			t.Fatal(err)
		}
		if got := n.among(0, refs); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	first, second := msg.Intended{Index: 1, Claimed: 1}, msg.Intended{Index: 0, Claimed: 2}
	expect(intentFor(0, 1, refs[1]), first)
	expect(intentFor(1, 1, refs[0]), first)
	expect(intentFor(0, 2, refs[0]), first, second)
	expect(&msg.Export{Shard: 1, Intent: msg.Intent{Page: 1, Ended: true}}, first, second)
	expect(intentFor(0, 3, make([]line.BatchRef, maxIntended-1)...), second)
	expect(&msg.Export{Intent: msg.Intent{Page: 2, Ended: true}})
}

func TestTheIntentOfTheLatestClaimPrevails(t *testing.T) {
	t.Parallel()
	for latest := range line.ShardID(2) {
		c := startOneBatchCluster(t)
		pool := Gateway{}.pool(wire.Control)
		defer pool.Close()
		write := &msg.Write{Shard: 1 - latest, Batch: line.Batch{Home: 1 - latest}}
		ref := write.Batch.BatchRef
		if err := tellShards(t.Context(), pool, c.Map, map[line.ShardID]*msg.Export{latest: intentFor(latest, 2, ref), 1 - latest: intentFor(1-latest, 1, ref)}); err != nil {
			t.Fatal(err)
		}
		kept, err := sendToHolders(t.Context(), pool, c.Map, []*msg.Write{write})
		if err != nil || kept[0] != 0 || write.Shard != latest || !write.Batch.Diverted {
			t.Errorf("the batch is intended for shard %d, and is written as %+v: %v", latest, write, err)
		}
	}
}
