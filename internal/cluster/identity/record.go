package identity

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// record is the part of a replica's record that shows whose it is.
// docs/formats/replica.md lists the fields.
type record struct {
	config shardmap.Shard
	// peers holds an incarnation for each of the replica's peers, and none for itself.
	peers map[shardmap.NodeID]uint64
	// starts are the replica's own incarnations.
	starts []uint64
	// lost says that the replica has yet to make good an emptied or damaged disk.
	lost bool
}

func (r *record) Walk(c *pb.Codec) {
	pb.Struct(c, 2, &r.config)
	pb.NumberMap(c, 3, &r.peers)
	pb.List(c, 4, &r.starts, func(c *pb.Codec, incarnation *uint64) { pb.Uint(c, 1, incarnation) })
	pb.Bool(c, 6, &r.lost)
}

// fits reports whether self, in the cluster of m, could have written the record.
func (r *record) fits(m *shardmap.Map, self shardmap.NodeID) bool {
	_, ownPeer := r.peers[self]
	if ownPeer || int(r.config.ID) >= len(m.Shards) {
		return false
	}
	known := m.Shards[r.config.ID]
	return known.Epoch != r.config.Epoch || slices.Equal(known.Members, r.config.Members)
}

func (f Folders) readRecord(dir string) (r record, ok bool) {
	err := pb.Decode(f.Record(dir), &r)
	return r, err == nil && r.config.Epoch != 0
}

func (r *record) lineage() []uint64 {
	return slices.AppendSeq(slices.Clone(r.starts), maps.Values(r.peers))
}
