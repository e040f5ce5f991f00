package msg

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Legacy is what a controller leaves in the other control members' memory, for its successor.
type Legacy struct {
	// Term is the controller's, in etcd, or 0 for no legacy. Version is that of its map.
	Term, Version uint64
	// CaughtUp are the nodes that know of no epoch that the map lacks.
	CaughtUp []shardmap.NodeID
	// Deferred are the reports that allow the commits which it has put off.
	Deferred []shardmap.NodeReport
}

// Walk implements pb.Walker.
func (l *Legacy) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &l.Term)
	pb.Uint(c, 2, &l.Version)
	pb.Uints(c, 3, &l.CaughtUp)
	pb.List(c, 4, &l.Deferred, func(c *pb.Codec, r *shardmap.NodeReport) {
		pb.Uint(c, 1, &r.Node)
		pb.Struct(c, 2, &r.Report)
	})
}

// Heirloom is the last Legacy that a member was left since its etcd started, and the map that it had in its latest Term.
type Heirloom struct {
	Legacy        Legacy
	Term, Version uint64
	Sum           uint32
}

// Walk implements pb.Walker.
func (h *Heirloom) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &h.Legacy)
	pb.Uint(c, 2, &h.Term)
	pb.Uint(c, 3, &h.Version)
	pb.Uint(c, 4, &h.Sum)
}
