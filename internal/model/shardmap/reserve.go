package shardmap

import (
	"math/rand/v2"
	"slices"
)

// A control that has lost its state may have forgotten nodes, which keep their IDs. So before it gives
// out another, it leaves room for them: entries with no name, which count as removed. A map that knows
// whose such an ID is fills the entry in.

// minReserve is how many forgotten nodes a small cluster leaves room for. A larger one may have doubled.
const minReserve = 256

// reserveSpread bounds a reserve's random part, by which two recoveries from one map give out different IDs.
const reserveSpread = 1024

// Reserved reports whether the entry only keeps an ID free for a node that control may have forgotten.
func (n *Node) Reserved() bool { return n.Name == "" && n.State == Removed }

// ReserveIDs leaves room for the nodes that the map may lack.
func (m *Map) ReserveIDs() {
	for range max(minReserve, m.NodesInUse()) + rand.IntN(reserveSpread) {
		m.Nodes = append(m.Nodes, Node{ID: NodeID(len(m.Nodes) + 1), State: Removed})
	}
	m.MayLackNodes = false
}

// NodesInUse counts the nodes that have not been removed.
func (m *Map) NodesInUse() int { return m.CountNodes(func(NodeID) bool { return true }) }

// CountNodes counts those of the nodes that have not been removed, and are included.
func (m *Map) CountNodes(includes func(NodeID) bool) (count int) {
	for i := range m.Nodes {
		if m.Nodes[i].State != Removed && includes(NodeID(i+1)) {
			count++
		}
	}
	return count
}

// mergeNodes takes in the nodes and the removals that only other knows. m must be a clone.
func (m *Map) mergeNodes(other *Map) {
	for i, n := range other.Nodes {
		switch {
		case i == len(m.Nodes):
			m.Nodes = append(m.Nodes, n)
		case m.Nodes[i].Reserved():
			m.Nodes[i] = n
		case n.State == Removed && n.Name == m.Nodes[i].Name:
			m.Nodes[i].State = Removed
		}
	}
	// A newcomer that was given a forgotten node's name has replaced it.
	named := make(map[string]bool, len(m.Nodes))
	for i, n := range slices.Backward(m.Nodes) {
		if n.State != Removed && named[n.Name] {
			m.Nodes[i].State = Removed
		}
		named[n.Name] = named[n.Name] || n.State != Removed
	}
}
