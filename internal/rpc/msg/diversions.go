package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Diversions is what a gateway has learnt of the diverted batches that concern one shard.
// A node remembers the lists by their Digest, so a request usually leaves long ones out.
type Diversions struct {
	// Digest is a hash of both lists, or zero if they are empty.
	Digest [16]byte
	// Away lists the batches whose home the shard is.
	Away []line.BatchRef
	// Sole lists the batches for which it stood in, and which no other shard is known to hold.
	Sole []line.BatchRef
	// Pieces, if there are any, divide each list. A node remembers those too, so a list that has grown need not be sent whole.
	// They are used from shardmap.VersionDiversionPieces on.
	Pieces []DiversionsPiece
}

// DiversionsPiece is the next stretch of one of the lists.
type DiversionsPiece struct {
	Digest [16]byte
	IsSole bool
	// Listed is how many of the message's batches it takes, which is 0 if they have been left out.
	Listed int
}

// Empty reports whether no batch is known.
func (d *Diversions) Empty() bool { return d.Digest == [16]byte{} }

// Listed is the length of the lists, which is 0 if they have been left out.
func (d *Diversions) Listed() int { return len(d.Away) + len(d.Sole) }

// Named returns the Diversions without its lists.
func (d *Diversions) Named() Diversions { return Diversions{Digest: d.Digest} }

// EachPiece visits the pieces with their batches. It reports false if they do not divide the lists.
func (d *Diversions) EachPiece(visit func(DiversionsPiece, []line.BatchRef)) bool {
	away, sole := d.Away, d.Sole
	for _, p := range d.Pieces {
		list := &away
		if p.IsSole {
			list = &sole
		}
		if p.Listed < 0 || p.Listed > len(*list) {
			return false
		}
		visit(p, (*list)[:p.Listed])
		*list = (*list)[p.Listed:]
	}
	return len(away)+len(sole) == 0
}

// Walk lists the fields.
func (d *Diversions) Walk(c *pb.Codec) {
	pb.Array(c, 1, d.Digest[:])
	pb.Refs(c, 2, &d.Away)
	pb.Refs(c, 3, &d.Sole)
	pb.Structs(c, 4, &d.Pieces)
}

// Walk lists the fields.
func (p *DiversionsPiece) Walk(c *pb.Codec) {
	pb.Array(c, 1, p.Digest[:])
	pb.Bool(c, 2, &p.IsSole)
	pb.Uint(c, 3, &p.Listed)
}
