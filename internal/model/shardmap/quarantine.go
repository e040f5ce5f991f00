package shardmap

// Quarantine says why control keeps replicas off a node that it still hears. It is in the map because a node
// with no replica shows no symptom, so a new controller would move replicas back to it.
type Quarantine uint8

const (
	// NoQuarantine is the usual state.
	NoQuarantine Quarantine = iota
	// Isolated nodes do not reach their peers. They are repaired around as if they were down.
	Isolated
	// SlowSearches nodes answer searches far later than the others. Their replicas are copied first, and then swapped.
	SlowSearches
)

func (q Quarantine) String() string {
	return map[Quarantine]string{NoQuarantine: "none", Isolated: "isolated", SlowSearches: "slow"}[q]
}

// SetQuarantine takes the node's present run, so that any controller can tell when a slow node has restarted.
func (n *Node) SetQuarantine(q Quarantine, run uint64) {
	n.Quarantine, n.SlowRun = q, 0
	if q == SlowSearches {
		n.SlowRun = run
	}
}

// ProbeTargets returns the nodes to which a node must try to connect, to show when an isolation has ended.
// For an isolated node they are all the others, and for any other node the isolated ones.
func (m *Map) ProbeTargets(self NodeID) (ids []NodeID) {
	isolated := m.Node(self).Quarantine == Isolated
	for _, n := range m.Nodes {
		if n.ID != self && n.State != Removed && !n.Down && (isolated || n.Quarantine == Isolated) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
