package archive

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARecordDoesNotRestOnOneShard(t *testing.T) {
	m := &shardmap.Map{Shards: []shardmap.Shard{{Members: []shardmap.NodeID{1, 2, 3}}, {Members: []shardmap.NodeID{3, 4, 5}}}}
	if got := slices.Sorted(slices.Values(recorders(m))); !slices.Equal(got, []shardmap.NodeID{1, 2, 3, 4, 5}) {
		t.Errorf("it asks %v", got)
	}
}
