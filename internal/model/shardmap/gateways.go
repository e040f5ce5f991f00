package shardmap

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// The map lists the gateways so that two rare events can wait for all of them. A shard whose
// loss is accepted saves nothing until each has heard of that. Two replicas that have rebooted answer nothing until each has shown its marks.

const (
	// MaxGateways bounds the list. A gateway that is left out needs control or every node to answer in full.
	MaxGateways = 1024
	// StandingTime is how long a gateway may be stopped or paused, and then still answer in full with only half of the nodes.
	StandingTime = time.Minute
	// MinorityTime is how long it may do so with fewer, as when a large zone is lost with the controller. It covers an election.
	MinorityTime = 15 * time.Second
)

// Gateway is one that control has heard.
type Gateway struct {
	// ID is random, and stays with the gateway's directory.
	ID            uint64
	Name, Address string
	// Behind is the version of the last map that added, removed or readdressed a node, until the gateway has reported it. Then it is 0.
	Behind uint64
	// Excused means that no replica waits for its marks: it has been removed, or the shards' Seen stand for them.
	Excused bool
	// Stopped means that it has said goodbye. It may start again while control is down.
	Stopped bool
	// Gone means that it has been Stopped for StandingTime, or else that an operator has removed it.
	Gone bool
}

// Walk implements pb.Walker.
func (g *Gateway) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &g.ID)
	pb.String(c, 2, &g.Name)
	pb.String(c, 3, &g.Address)
	pb.Uint(c, 4, &g.Behind)
	pb.Bool(c, 5, &g.Excused)
	pb.Bool(c, 6, &g.Gone)
	pb.Bool(c, 7, &g.Stopped)
}

// ListsGateway reports whether an accepted loss would wait for the gateway.
func (m *Map) ListsGateway(id uint64) bool {
	return slices.ContainsFunc(m.Gateways, func(g Gateway) bool { return g.ID == id && !g.Gone })
}

// SameGateways reports whether two maps list the same, apart from what only control reads.
func (m *Map) SameGateways(other *Map) bool {
	return slices.EqualFunc(m.Gateways, other.Gateways, func(a, b Gateway) bool {
		a.Behind = b.Behind
		return a == b
	})
}
