package node

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// followFormat has the stores write the newest segments that every member can read. The map is nil until the node has one.
func (n *Node) followFormat(m *shardmap.Map) {
	if m != nil && m.ClusterVersion >= shardmap.VersionPlaces {
		n.stores.SetFormat(segment.Newest)
	} else {
		n.stores.SetFormat(segment.Version3)
	}
}
