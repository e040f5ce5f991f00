package agent

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// mapsOfALoss returns a map, the deltas that then change all its shards four times, and 20 more that each mark one node.
func mapsOfALoss(nodes int) (first *shardmap.Map, loss, flaps [][]byte) {
	first = &shardmap.Map{Cluster: "test", Version: 1, ClusterVersion: shardmap.SupportedClusterVersion}
	mark := func(s *shardmap.Shard) {
		for _, id := range s.Members {
			s.Seen, _ = s.Seen.With(shardmap.Mark{Node: id, Incarnation: 1<<32 | uint64(id)*77777, Epoch: s.Epoch})
		}
	}
	for i := range nodes {
		name := "n" + strconv.Itoa(i+1)
		first.Nodes = append(first.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: name, Address: name + ":7481", Zone: strconv.Itoa(i % 3), Machine: strconv.FormatUint(rand.Uint64(), 16)})
		id := shardmap.NodeID(i/3*3 + 1)
		s := shardmap.NewShard(line.ShardID(i), []shardmap.NodeID{id, id + 1, id + 2})
		s.Forming = false
		mark(&s)
		first.Shards = append(first.Shards, s)
	}
	var history shardmap.History
	history.Advance(first)
	m := first
	issue := func(change func()) []byte {
		m = m.Clone()
		m.Version++
		change()
		history.Advance(m)
		delta := history.Since(m.Version - 1)
		return pb.Append(nil, &delta)
	}
	shrink := func(s *shardmap.Shard) { s.Epoch, s.Members, s.Leaving = s.Epoch+1, s.Members[:2], s.Members[2] }
	commit := func(s *shardmap.Shard) { s.Epoch, s.Retired, s.Leaving = s.Epoch+1, []shardmap.NodeID{s.Leaving}, 0 }
	for _, step := range []func(*shardmap.Shard){shrink, mark, commit, mark} {
		loss = append(loss, issue(func() {
			for i := range m.Shards {
				step(&m.Shards[i])
			}
		}))
	}
	for i := range 20 {
		flaps = append(flaps, issue(func() { m.Nodes[i].Down = true; m.Shards[10+i].Learner = 50 }))
	}
	return first, loss, flaps
}

// BenchmarkMapsOfALoss is what one node of 2,001 spends on taking maps, and on encoding those that it must save.
func BenchmarkMapsOfALoss(b *testing.B) {
	first, loss, flaps := mapsOfALoss(2001)
	a := &Agent{config: Config{Name: "n1", Reports: func() []shardmap.Report { return nil }}}
	a.identity.Store(&identity.Identity{Node: 1})
	take := func(b *testing.B, from *shardmap.Map, deltas [][]byte) {
		b.ReportAllocs()
		for b.Loop() {
			a.received.Store(from)
			for _, delta := range deltas {
				old := a.received.Load()
				if err := a.receive(delta, true); err != nil {
					b.Fatal(err)
				}
				if m := a.received.Load(); a.concerns(old, m) {
					m.Encode()
				}
			}
		}
	}
	b.Run("loss", func(b *testing.B) { take(b, first, loss) })
	after := a.received.Load()
	b.Run("flaps", func(b *testing.B) { take(b, after, flaps) })
}
