package wire

import (
	"fmt"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Identity says who is at one end of a connection. Cluster is empty until the
// member has joined one, and Node is 0 unless the member is a storage node.
type Identity struct {
	Cluster string
	Node    shardmap.NodeID
}

func (id Identity) String() string {
	switch {
	case id.Cluster == "":
		return "a member that has yet to join a cluster"
	case id.Node == 0:
		return "a member of cluster " + id.Cluster
	}
	return fmt.Sprintf("node %d of cluster %s", id.Node, id.Cluster)
}

// Target is an address, and who must answer there. Addresses are reused, and
// host names follow their machines late, so an address alone names nobody.
//
// A Target with no Cluster takes whoever answers. Only the Control lane serves
// one, since a member must be able to ask before it knows its cluster.
type Target struct {
	Address string
	Identity
}

// NodeTarget returns the Target for a node of m.
func NodeTarget(m *shardmap.Map, id shardmap.NodeID) Target {
	return Target{m.Node(id).Address, Identity{m.Cluster, id}}
}

// NodeTargets returns those of all the nodes of m that have not been removed.
func NodeTargets(m *shardmap.Map) (targets []Target) {
	for _, n := range m.Nodes {
		if n.State != shardmap.Removed {
			targets = append(targets, NodeTarget(m, n.ID))
		}
	}
	return targets
}

// Check returns an error unless found is the member that t names.
func (t Target) Check(found Identity) error {
	if t.Cluster != "" && found != t.Identity {
		return fmt.Errorf("expected %v at this address, and found %v", t.Identity, found)
	}
	return nil
}
