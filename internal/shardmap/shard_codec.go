package shardmap

import (
	"github.com/shardlight/shardlight/internal/pb"
)

// Walk implements pb.Walker. Shards are stored as well as sent.
func (s *Shard) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.ID)
	pb.Uint(c, 2, &s.Epoch)
	pb.Uints(c, 3, &s.Members)
	pb.Uint(c, 4, &s.Leaving)
	pb.NumberMap(c, 5, &s.Since)
	pb.Bool(c, 6, &s.Forming)
	pb.Structs(c, 7, &s.Doubts)
	pb.Uint(c, 8, &s.Learner)
	pb.Uints(c, 9, &s.Retired)
}

// Walk implements pb.Walker.
func (d *Doubt) Walk(c *pb.Codec) {
	pb.Int(c, 1, &d.Until)
	pb.String(c, 2, &d.Reason)
}

// Walk implements pb.Walker.
func (r *Report) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &r.Shard)
	pb.Uint(c, 2, &r.Epoch)
	pb.Bool(c, 3, &r.Proven)
	pb.Bool(c, 4, &r.Synced)
	pb.Bool(c, 5, &r.Lost)
	pb.Bool(c, 6, &r.Failing)
	pb.Uint(c, 7, &r.Awaiting)
}
