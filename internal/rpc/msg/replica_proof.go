package msg

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Proof records what one of a replica's proofs rested on, so that evidence of a
// rollback which comes later can be checked against it.
type Proof struct {
	Node shardmap.NodeID
	// Run is the incarnation that was proven.
	Run Incarnation
	// Since is the first of the replica's incarnations from whose rollback the proof would have restored it.
	Since Incarnation
	// From has each peer's history, as in Listing.
	From []shardmap.Marks
}

// Walk encodes or decodes the record.
func (p *Proof) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &p.Node)
	pb.Uint(c, 2, &p.Run)
	pb.Uint(c, 3, &p.Since)
	Histories(c, 4, &p.From)
}

// Histories walks a repeated field of replicas' histories, none of which may be empty.
func Histories(c *pb.Codec, num pb.Number, histories *[]shardmap.Marks) {
	shardmap.MarkLists(c, num, histories)
	if slices.ContainsFunc(*histories, func(h shardmap.Marks) bool { return len(h) == 0 }) {
		c.Fail()
	}
}
