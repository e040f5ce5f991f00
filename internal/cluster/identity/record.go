package identity

import (
	"maps"
	"path/filepath"
	"slices"
	"strconv"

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
}

func (r *record) Walk(c *pb.Codec) {
	pb.Struct(c, 2, &r.config)
	pb.NumberMap(c, 3, &r.peers)
	pb.List(c, 4, &r.starts, func(c *pb.Codec, incarnation *uint64) { pb.Uint(c, 1, incarnation) })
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

// Lineage returns every incarnation that the node's folders remember. A record
// names no cluster, but each incarnation has 32 random bits. So two replicas that
// have ever been peers have one in common, and two clusters have none.
func (f Folders) Lineage() (incarnations []uint64) {
	names, _ := f.FS.List(f.Root) // a node with no folders remembers nothing
	for _, name := range names {
		if _, err := strconv.ParseUint(name, 10, 32); err != nil {
			continue
		}
		r, _ := f.readRecord(filepath.Join(f.Root, name))
		incarnations = append(incarnations, r.lineage()...)
	}
	return incarnations
}

// disowned reports whether two other members of the record's shard know each other,
// and neither has ever met this replica. One member's word is not enough, since its
// own folder may be the stranger.
func (s *sorter) disowned(r *record) bool {
	mine := r.lineage()
	if s.PeerLineage == nil || len(mine) == 0 {
		return false
	}
	var unrelated [][]uint64
	for _, peer := range s.layout.Shards[r.config.ID].Sources() {
		if peer == s.self {
			continue
		}
		theirs := s.PeerLineage(peer)
		if related(mine, theirs) {
			return false
		}
		unrelated = append(unrelated, theirs)
	}
	return len(unrelated) >= 2 && related(unrelated[0], unrelated[1])
}

func related(a, b []uint64) bool {
	return slices.ContainsFunc(a, func(incarnation uint64) bool { return slices.Contains(b, incarnation) })
}
