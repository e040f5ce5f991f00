package shardmap

import (
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Delta turns the map of version Base into a newer one.
type Delta struct {
	// Base is 0 when Changed is a whole map.
	Base uint64
	// Changed is the newer map, less the nodes, shards and settings that are as they were.
	Changed Map
	// Packed, if set, takes the place of Changed's nodes, shards and gateways. PackedSum is a hash of those.
	Packed    []byte
	PackedSum uint64
}

// ErrWrongBase means that a delta was made for another map.
var ErrWrongBase = errors.New("the change does not fit this shard map")

// Walk implements pb.Walker.
func (d *Delta) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &d.Base)
	pb.Struct(c, 2, &d.Changed)
	pb.Bytes(c, 3, &d.Packed)
	pb.Uint(c, 4, &d.PackedSum)
}

// Apply returns the newer map. old may be nil if the delta is a whole map.
func (d *Delta) Apply(old *Map) (*Map, error) {
	m := d.Changed
	if d.Base == 0 {
		old = new(Map)
	} else if old == nil || old.Version != d.Base || old.Cluster != m.Cluster {
		return nil, ErrWrongBase
	}
	if len(d.Packed) > 0 && !d.unpack(&m, old) {
		return nil, ErrWrongBase
	}
	if d.Base != 0 {
		m.Nodes = patch(old.Nodes, m.Nodes, func(n *Node) int { return int(n.ID) - 1 })
		m.Shards = patch(old.Shards, m.Shards, func(s *Shard) int { return int(s.ID) })
		m.mergeCommon(old)
	}
	if !m.wellFormed() {
		return nil, ErrWrongBase
	}
	return &m, nil
}

// patch appends what it cannot place, and leaves wellFormed to judge the result.
func patch[T any](old, changed []T, index func(*T) int) []T {
	if len(changed) == 0 {
		return old
	}
	items := slices.Clone(old)
	for j := range changed {
		if i := index(&changed[j]); i >= 0 && i < len(items) {
			items[i] = changed[j]
		} else {
			items = append(items, changed[j])
		}
	}
	return items
}

// Same reports whether two configurations of a shard are alike. The epoch
// stands for the fields that only change with it.
func (s *Shard) Same(other *Shard) bool {
	return s.Epoch == other.Epoch && s.Learner == other.Learner &&
		len(s.Doubts) == len(other.Doubts) && slices.Equal(s.Retired, other.Retired) &&
		s.Acknowledged == other.Acknowledged && slices.Equal(s.Seen, other.Seen) && s.Fence == other.Fence
}

// Merge returns what two maps of one cluster know between them: each shard's
// highest epoch, every shard, every node and every removal, and the later of each common part. The rest,
// and the version, come from the newer of the two.
func Merge(a, b *Map) *Map {
	if b.Version > a.Version {
		a, b = b, a
	}
	m := a.Clone()
	m.mergeNodes(b)
	if len(b.Shards) > len(m.Shards) {
		m.Shards = append(m.Shards, b.Shards[len(m.Shards):]...)
	}
	for i := range b.Shards {
		if b.Shards[i].Epoch > m.Shards[i].Epoch {
			m.Shards[i] = b.Shards[i]
		}
	}
	m.mergeCommon(b)
	return m
}
