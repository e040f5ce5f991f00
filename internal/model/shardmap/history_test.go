package shardmap

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// issuer is a controller's maps, from its election on.
type issuer struct {
	History
	maps []*Map
}

func elected(m *Map) *issuer {
	c := &issuer{maps: []*Map{m}}
	c.Advance(m)
	return c
}

func (c *issuer) change(t *rapid.T) {
	m := c.current.Clone()
	m.Version++
	node, s := &m.Nodes[rapid.IntRange(0, len(m.Nodes)-1).Draw(t, "node")], &m.Shards[rapid.IntRange(0, len(m.Shards)-1).Draw(t, "shard")]
	switch rapid.IntRange(0, 7).Draw(t, "change") {
	case 0:
		node.Down, node.Address = !node.Down, rapid.String().Draw(t, "address")
	case 1:
		m.Nodes = append(m.Nodes, Node{ID: NodeID(len(m.Nodes) + 1)})
	case 2:
		m.Shards = append(m.Shards, NewShard(line.ShardID(len(m.Shards)), []NodeID{1, 2, 3}))
	case 3:
		*s, _ = s.Accept([]NodeID{node.ID}, Doubt{Until: int64(m.Version), Reason: rapid.String().Draw(t, "reason")})
	case 4:
		m.Gateways = append(slices.Clone(m.Gateways), Gateway{ID: rapid.Uint64().Draw(t, "gateway"), Name: "g"})
	case 5:
		m.Gateways = m.Gateways[min(1, len(m.Gateways)):]
	default:
		s.Seen, _ = s.Seen.With(Mark{Node: node.ID, Incarnation: m.Version<<32 | uint64(rapid.Uint32().Draw(t, "run")), Epoch: s.Epoch})
	}
	c.Advance(m)
	c.maps = append(c.maps, m)
}

func packedMap(shards int) *Map {
	m := &Map{Cluster: "c", Version: 1, ClusterVersion: VersionPackedDeltas}
	for i := range 3 * shards {
		m.Nodes = append(m.Nodes, Node{ID: NodeID(i + 1), Name: fmt.Sprint("n", i)})
		if first := NodeID(i + 1); i%3 == 0 {
			m.Shards = append(m.Shards, NewShard(line.ShardID(i/3), []NodeID{first, first + 1, first + 2}))
		}
	}
	return m
}

func sent(t rapid.TB, d Delta) *Delta {
	var arrived Delta
	if err := pb.Decode(pb.Append(nil, &d), &arrived); err != nil {
		t.Fatal(err)
	}
	return &arrived
}

// Every delta meets every map, which covers those that are lost, repeated or out of order.
func TestADeltaMakesItsMapFromItsBaseAndFitsNoOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := packedMap(1)
		first.ClusterVersion -= rapid.SampledFrom([]ClusterVersion{0, 0, 1}).Draw(t, "earlier")
		c := elected(first)
		for range rapid.IntRange(1, 4*formsKept).Draw(t, "versions") {
			c.change(t)
			base := rapid.Uint64Range(0, c.current.Version).Draw(t, "base")
			delta := sent(t, c.Since(base))
			for _, has := range c.maps {
				got, err := delta.Apply(has)
				if fits := base == 0 || base == has.Version; fits && (err != nil || got.Sum() != c.current.Sum()) || !fits && !errors.Is(err, ErrWrongBase) {
					t.Fatalf("the delta from %d, on map %d, gave %+v, %v", base, has.Version, got, err)
				}
			}
		}
	})
}

// After control has lost its state, a member may have another map of the same version.
func TestAPackedDeltaOnARivalMapDoesWhatAPlainOneWouldOrFails(t *testing.T) {
	refused := 0
	rapid.Check(t, func(t *rapid.T) {
		ours, theirs := elected(packedMap(1)), elected(packedMap(1))
		for range 3 {
			ours.change(t)
			theirs.change(t)
		}
		base := ours.current.Version
		for range 3 {
			ours.change(t)
		}
		got, err := sent(t, ours.Since(base)).Apply(theirs.current)
		plain := Delta{Base: base, Changed: *ours.current}
		plain.Changed.Nodes, plain.Changed.Shards = changedSince(ours.current.Nodes, ours.nodes, base), changedSince(ours.current.Shards, ours.shards, base)
		want, wantErr := plain.Apply(theirs.current)
		if err == nil && (wantErr != nil || got.Sum() != want.Sum()) {
			t.Fatalf("got %+v, want %+v, %v", got, want, wantErr)
		}
		if err != nil && wantErr == nil {
			refused++
		}
	})
	if refused == 0 {
		t.Error("no edit ever met another entry than its own")
	}
}

func TestADamagedPackedDeltaMakesNoOtherMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := elected(packedMap(2))
		c.change(t)
		c.change(t)
		delta := sent(t, c.Since(rapid.Uint64Max(1).Draw(t, "base")))
		delta.Packed[rapid.IntRange(0, len(delta.Packed)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "bits")
		if got, err := delta.Apply(c.maps[0]); err == nil && got.Sum() != c.current.Sum() {
			t.Fatalf("got %+v, want %+v", got, c.current)
		}
	})
}
