package node

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

func TestTheNewestSegmentsWaitForTheClustersVersion(t *testing.T) {
	t.Parallel()
	n := &Node{stores: store.NewShared(store.SharedConfig{Manual: true})}
	defer n.stores.Close()
	s, err := n.stores.Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for i, m := range []*shardmap.Map{nil, {ClusterVersion: shardmap.VersionPlaces - 1}, {ClusterVersion: shardmap.VersionPlaces}} {
		n.followFormat(m)
		if want := []segment.Format{segment.Version3, segment.Version3, segment.Newest}[i]; s.Format() != want {
			t.Errorf("map %d gives format %d, want %d", i, s.Format(), want)
		}
	}
}
