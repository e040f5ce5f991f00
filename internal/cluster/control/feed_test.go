package control

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func threeCopysets() *shardmap.Map {
	m := &shardmap.Map{Cluster: "c", Version: 1}
	for i := range shardmap.NodeID(9) {
		m.Nodes = append(m.Nodes, shardmap.Node{ID: i + 1})
		if i%3 == 0 {
			m.Shards = append(m.Shards, shardmap.NewShard(line.ShardID(i/3), []shardmap.NodeID{i + 1, i + 2, i + 3}))
		}
	}
	return m
}

func TestDeltasReachTheSameMapFromAnyVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var f feed
		history := []*shardmap.Map{threeCopysets()}
		f.advance(history[0])
		for range rapid.IntRange(1, 10).Draw(t, "versions") {
			m := f.current.Clone()
			m.Version++
			node, shard := rapid.IntRange(0, len(m.Nodes)-1).Draw(t, "node"), rapid.IntRange(0, 2).Draw(t, "shard")
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				m.Nodes[node].Down = !m.Nodes[node].Down
			case 1:
				m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1)})
			case 2:
				m.Shards[shard], _ = m.Shards[shard].Learn(m.Nodes[node].ID)
			case 3:
				m.Shards[shard], _ = m.Shards[shard].Accept([]shardmap.NodeID{m.Nodes[node].ID}, shardmap.Doubt{Until: int64(m.Version)})
			case 4:
				m.MovePresent(int64(m.Version))
			}
			f.advance(m)
			history = append(history, m)
		}
		for _, old := range append(history, &shardmap.Map{}) {
			var delta shardmap.Delta
			if err := pb.Decode(f.delta(old.Version), &delta); err != nil {
				t.Fatal(err)
			}
			if got, err := delta.Apply(old); err != nil || got.Sum() != f.current.Sum() {
				t.Fatalf("from version %d: got %+v, %v, want %+v", old.Version, got, err, f.current)
			}
		}
	})
}

func TestChangeConcernsOnlyItsShard(t *testing.T) {
	var f feed
	f.advance(threeCopysets())
	m := f.current.Clone()
	m.Version++
	m.Shards[0], _ = m.Shards[0].Learn(9)
	concerned := f.advance(m)
	for _, n := range m.Nodes {
		if want := n.ID <= 3 || n.ID == 9; concerned(n.ID) != want {
			t.Errorf("node %d: got %v", n.ID, !want)
		}
	}
}

func TestAZonesLossCostsEachMemberFewBytesAShard(t *testing.T) {
	const nodes, most = 300, 40 // Whole entries take about 450.
	f := newFleet(t, nodes, shardmap.SupportedClusterVersion)
	f.form()
	if each := f.loseZone().mapBytes / (len(f.members) * 2 / 3) / nodes; each > most {
		t.Errorf("it cost %d bytes", each)
	}
	f.regainZone()
}
