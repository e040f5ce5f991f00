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
}

// Empty reports whether no batch is known.
func (d *Diversions) Empty() bool { return d.Digest == [16]byte{} }

// Listed is the length of the lists, which is 0 if they have been left out.
func (d *Diversions) Listed() int { return len(d.Away) + len(d.Sole) }

// Named returns the Diversions without its lists.
func (d *Diversions) Named() Diversions { return Diversions{Digest: d.Digest} }

// Walk lists the fields.
func (d *Diversions) Walk(c *pb.Codec) {
	pb.Array(c, 1, d.Digest[:])
	pb.Refs(c, 2, &d.Away)
	pb.Refs(c, 3, &d.Sole)
}
