// Package shardmap says where every shard lives. Control issues the map, and
// every node and gateway holds a recent copy.
//
// No promise depends on a copy being fresh: replicas check the epoch of every
// request, so a stale map costs a retry, never a wrong answer.
package shardmap

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// NodeID numbers a storage node, from 1. A number is never reused.
type NodeID uint32

// NodeState is what the operator wants of a node.
type NodeState uint8

const (
	// Active nodes take their share of the replicas.
	Active NodeState = iota
	// Draining nodes serve what they hold while it is moved elsewhere.
	Draining
	// Removed nodes have left for good. Their names are free again.
	Removed
)

func (s NodeState) String() string {
	switch s {
	case Active:
		return "active"
	case Draining:
		return "draining"
	default:
		return "removed"
	}
}

// Node is one storage node.
type Node struct {
	ID      NodeID
	Name    string
	Address string // host:port of its wire listener
	Zone    string
	Machine string
	State   NodeState
	// Down means that control has stopped hearing from the node. It is a hint:
	// others may still reach it, and it is stale while control is down.
	Down bool
	// Unheard means that control has lost state since it last heard from the
	// node, which may therefore know of changes that the map lacks.
	Unheard bool
	// Unchecked is the version of the last map that accepted a loss, until the node has reported on its disk. Then it is 0.
	Unchecked uint64
	// Quarantine is set while control keeps replicas off the node.
	Quarantine Quarantine
	// SlowRun is the run of the node that was found slow, while its Quarantine is SlowSearches.
	SlowRun uint64
	// FailedAt is when control found the node out of service, on the map's RepairClock. It is 0 once the node is back.
	FailedAt time.Duration
}

// Map is one version of the cluster's layout. It is immutable once published.
type Map struct {
	Cluster string // random, chosen when the cluster is created
	Version uint64
	// ClusterVersion says which formats and messages members may use. It never falls.
	ClusterVersion ClusterVersion
	// Nodes holds the node with ID i at index i-1, removed ones included.
	Nodes []Node
	// MayLackNodes means that control has lost state since it last reserved IDs.
	MayLackNodes bool
	// Gateways are those that may be running, or may hold marks that nobody else has.
	Gateways []Gateway
	// OldLossNoted means that the nodes have been made unchecked for the losses that release 0.1.0 accepted.
	OldLossNoted bool
	// Shards holds shard i at index i. Its length never falls.
	Shards []Shard
	// Growths are the times that shards were added, oldest first. Only the last can be unfinished.
	Growths []Growth
	// Horizon is the default dataset's, in Unix nanoseconds. Its batches that arrived before it may be
	// deleted. It only advances, and is 0 until a retention is first set.
	Horizon int64
	// Horizons are the same for the other datasets, with those that have been removed.
	Horizons line.Horizons
	// Settings are what operators have set.
	Settings settings.Set
	// ClaimedEra is the highest that a controller has asked for, for the revisions of its settings. It never falls.
	ClaimedEra uint64
	// Deletions are the deletes that operators have made, oldest first. An entry may stand for many, so see DeleteCount.
	Deletions []Deletion
	// Present is the time that the horizons trail, so nothing arrives before it.
	// The horizon plus the retention can be in the future, just after the retention was raised.
	Present int64
	// RetentionClock says how far Present may go.
	RetentionClock RetentionClock
	// RepairClock is how long the cluster had run when the map was issued, as far as monotonic clocks have counted.
	// It times the waits for nodes that have failed. Like FailedAt and Outage, it is not set before VersionReceipts.
	RepairClock time.Duration
	// Outage means that many nodes have been down together for a while, and the last of them are still expected back.
	Outage bool
	// Created is when the cluster was, in Unix nanoseconds.
	Created int64
	// OneMachine marks a cluster whose nodes only pose as separate machines.
	OneMachine bool
	// HomesFromIDs and Restoring were an earlier program's lock on restores. Nothing reads them.
	// They are kept as they are, so that a map has the same Sum in both programs while an upgrade rolls.
	HomesFromIDs bool
	Restoring    []string
}

// Clone returns a copy whose nodes and shards may be replaced.
func (m *Map) Clone() *Map {
	c := *m
	c.Nodes, c.Shards = slices.Clone(m.Nodes), slices.Clone(m.Shards)
	return &c
}

// Node returns the node with that ID, or nil. Callers must not change it.
func (m *Map) Node(id NodeID) *Node {
	if id == 0 || int(id) > len(m.Nodes) {
		return nil
	}
	return &m.Nodes[id-1]
}

// SameSites reports whether two maps have the same nodes in use, each in the same place. Their health may differ. other may be nil.
func (m *Map) SameSites(other *Map) bool {
	if other == nil || m.Cluster != other.Cluster || len(m.Nodes) != len(other.Nodes) {
		return false
	}
	for i := range m.Nodes {
		a, b := &m.Nodes[i], &other.Nodes[i]
		if a.Name != b.Name || a.Address != b.Address || a.Zone != b.Zone || a.Machine != b.Machine || (a.State == Removed) != (b.State == Removed) {
			return false
		}
	}
	return true
}

// NodeNamed returns the node of that name that has not been removed, or nil.
func (m *Map) NodeNamed(name string) *Node {
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.Name == name && n.State != Removed {
			return n
		}
	}
	return nil
}

// Name returns the name of the node with that ID, or "".
func (m *Map) Name(id NodeID) string {
	if n := m.Node(id); n != nil {
		return n.Name
	}
	return ""
}

// Keepers lists the nodes that should have files of the shard, members first.
func (s Shard) Keepers() []NodeID {
	keepers := slices.Concat(s.Sources(), s.Retired)
	if s.Learner != 0 && !slices.Contains(keepers, s.Learner) {
		keepers = append(keepers, s.Learner)
	}
	return append(keepers, without(s.GivenUp, keepers...)...)
}

// Available reports whether the shard can be searched. A proof in any epoch
// counts, since a new one is taken up in milliseconds.
func (s Shard) Available(reports Reports) bool {
	return s.hasQuorum(func(n NodeID) bool { return reports[n].Proven })
}

// Writable reports whether the shard is available, and two of its disks take writes.
func (s Shard) Writable(reports Reports) bool {
	return s.hasQuorum(func(n NodeID) bool { return reports[n].Proven && !reports[n].Failing })
}

func (s Shard) hasQuorum(counts func(NodeID) bool) bool {
	total := 0
	for _, n := range s.Members {
		if counts(n) {
			total++
		}
	}
	return s.Serving() && total >= 2
}

// Source supplies the newest map that a member knows.
type Source interface {
	// Current is nil until a map is known. It never blocks.
	Current() *Map
	// Subscribe calls f with the current map, if there is one, and then with
	// newer ones, one call at a time. Versions may be skipped. f must not block.
	Subscribe(f func(*Map))
}

// Fixed is a Source whose map never changes.
type Fixed struct{ Map *Map }

// Current returns the map.
func (s Fixed) Current() *Map { return s.Map }

// Subscribe calls f once.
func (s Fixed) Subscribe(f func(*Map)) { f(s.Map) }
