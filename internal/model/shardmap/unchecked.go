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

// HasUnnotedLoss reports whether release 0.1.0 may have accepted a loss, and no node has been made unchecked for it.
// That release recorded neither the doubt's epoch nor the nodes that it gave up.
func (m *Map) HasUnnotedLoss() bool {
	return !m.OldLossNoted && slices.ContainsFunc(m.Shards, func(s Shard) bool { return len(s.Doubts) > 0 && s.Doubted == 0 })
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
