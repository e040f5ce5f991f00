package shardmap

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

func TestARecordThatIsSuppliedAgainNeedsANewFence(t *testing.T) {
	r, err := deletion.Decode(deletion.Encode([]line.Key{{Time: 1}}))
	if err != nil {
		t.Fatal(err)
	}
	for horizon, add := range map[int64]func(*Map, *deletion.Record, int64){50: (*Map).AddDeletion, 0: (*Map).AdoptDeletion} {
		m := &Map{Shards: []Shard{NewShard(0, []NodeID{1, 2, 3})}}
		m.AddDeletion(r, 1)
		m.FenceDeletions()
		m.SetLost(true, r.ID())
		m.Horizon = 50
		add(m, r, 2)
		add(m, r, 3)
		if !m.InForce(r.ID()) || m.DeletionsFenced() || len(m.Deletions) != 2 || m.DeletedBefore() != horizon {
			t.Errorf("the deletes are %+v", m.Deletions)
		}
	}
}

// A merge may reorder the list. That is safe only if a member with the whole of either list then has too few deletes, or the same ones.
func TestMergedListsOfDeletesHaveEqualLengthsOnlyIfTheyHaveTheSameDeletes(t *testing.T) {
	t.Parallel()
	mapOf := func(ids string) *Map {
		m := &Map{Shards: []Shard{NewShard(0, []NodeID{1, 2, 3})}}
		for _, id := range []byte(ids) {
			m.Deletions = append(m.Deletions, Deletion{ID: deletion.ID{id}, At: int64(id)})
		}
		m.FenceDeletions()
		return m
	}
	lists := []string{"", "a", "b", "ab", "ba", "ac", "abc", "cab", "abd"}
	for _, ours := range lists {
		for _, theirs := range lists {
			both := slices.Compact(slices.Sorted(slices.Values([]byte(ours + theirs))))
			merged := Merge(mapOf(ours), mapOf(theirs))
			merged.FenceDeletions()
			lacks := func(id byte) bool { return !merged.HasDeletion(deletion.ID{id}) }
			if slices.ContainsFunc(both, lacks) || merged.Shards[0].Deletions != len(both) {
				t.Errorf("%q and %q give %v, and an epoch that demands %d", ours, theirs, merged.Deletions, merged.Shards[0].Deletions)
			}
		}
	}
}
