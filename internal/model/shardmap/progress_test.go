package shardmap

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAnyTwoQuorumsShareANode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &Map{Nodes: make([]Node, rapid.IntRange(3, 8).Draw(t, "nodes"))}
		node := rapid.Map(rapid.IntRange(1, len(m.Nodes)), func(n int) NodeID { return NodeID(n) })
		for range rapid.IntRange(1, 5).Draw(t, "shards") {
			m.Shards = append(m.Shards, Shard{Members: rapid.SliceOfNDistinct(node, 1, Copies, rapid.ID).Draw(t, "members")})
		}
		for set := range 1 << len(m.Nodes) {
			in := func(n NodeID) bool { return set>>(n-1)&1 == 1 }
			if m.IsQuorum(in) && m.IsQuorum(func(n NodeID) bool { return !in(n) }) {
				t.Fatalf("the nodes %b are a quorum, and so are the others", set)
			}
		}
	})
}

func TestTheNodesThatKeepEveryShardAvailableAreAQuorum(t *testing.T) {
	m := &Map{Nodes: make([]Node, 5), Shards: []Shard{{Members: []NodeID{1, 2, 3}}, {Members: []NodeID{1, 2, 4}}, {Members: []NodeID{1, 2, 5}}}}
	if !m.IsQuorum(func(n NodeID) bool { return n <= 2 }) {
		t.Error("the loss of a large zone leaves none")
	}
}

func TestRepairGivesTheSmallerSideOfACutNoQuorum(t *testing.T) {
	before := &Map{Nodes: make([]Node, 9), Shards: []Shard{{Members: []NodeID{1, 2, 6}}, {Members: []NodeID{3, 7, 8}}, {Members: []NodeID{4, 8, 9}}, {Members: []NodeID{5, 6, 9}}}}
	after := &Map{Nodes: before.Nodes, Shards: []Shard{before.Shards[0], {Members: []NodeID{6, 7, 8}}, {Members: []NodeID{7, 8, 9}}, {Members: []NodeID{6, 7, 9}}}}
	if before.IsQuorum(func(n NodeID) bool { return n <= 5 }) && after.IsQuorum(func(n NodeID) bool { return n > 5 }) {
		t.Error("both sides have one")
	}
}
