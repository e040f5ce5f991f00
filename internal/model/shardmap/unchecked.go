package shardmap

import "slices"

// Control forgets a replica that it has released, though the node may have been away, and still have the
// files. After an accepted loss those can be the only copy of lines, which the node gives back when it returns.
// So every node is unchecked after a loss, until it has reported on each replica that its disk has.
// Deletes and growths wait for that, since both rest on knowing all the lines that there are.

// UncheckNodes records that the map of that version accepts a loss.
func (m *Map) UncheckNodes(version uint64) {
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.State != Removed {
			n.Unchecked = version
		}
	}
}

// Unchecked lists the nodes that may hold lost lines which no shard knows of.
func (m *Map) Unchecked() (nodes []NodeID) {
	for _, n := range m.Nodes {
		if n.Unchecked != 0 && n.State != Removed {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// Overlooks reports whether the node says that it may hold lost lines, which the shard neither has nor is looking for.
func (s Shard) Overlooks(node NodeID, reports Reports) bool {
	pooled := s.IsMember(node) && s.Settled() && s.synced(reports)
	return reports[node].Unpooled && !pooled && !slices.Contains(s.GivenUp, node)
}
