package ingest

import (
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Attempt is what decided the IDs of a request that has no Digest.
type Attempt struct {
	ID line.BatchID // zero until the first Write
	// before and after are the numbers of shards of the growth that was fenced at the first Write, or else 0.
	before, after int
}

// begin sets up the first Write, and leaves a later one as it was.
func (a *Attempt) begin(fresh line.BatchID, layout *shardmap.Map) {
	if a.ID != (line.BatchID{}) {
		return
	}
	a.ID = fresh
	if g := layout.LastGrowth(); g.Fenced() {
		a.before, a.after = g.Before, g.After
	}
}

// pastFence changes an ID's random end until its home is the same with and without the growth.
// The batch then need not wait for control, which may have stopped. At least one ID in a.after will do.
func (a *Attempt) pastFence(id line.BatchID) line.BatchID {
	for a.before > 0 && a.after > 0 && shardmap.Home(id, a.before) != shardmap.Home(id, a.after) {
		binary.BigEndian.PutUint64(id[16:], binary.BigEndian.Uint64(id[16:])+1)
	}
	return id
}

// Walk implements pb.Walker, so that another gateway can resume the attempt.
func (a *Attempt) Walk(c *pb.Codec) {
	pb.Array(c, 1, a.ID[:])
	pb.Uint(c, 2, &a.before)
	pb.Uint(c, 3, &a.after)
}
