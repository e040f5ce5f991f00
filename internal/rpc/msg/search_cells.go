package msg

import (
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// CellPage asks for some of the cells of a stats stage: the first of those with From <= place < To. Any replica can give any page.
type CellPage struct {
	// Ticket is the same for all pages of one sum. A node keeps its cells under it, so that it need not count again for each page.
	Ticket   uint64
	From, To agg.Place
	// Bytes is the credit. A Later page has at least the cells of one place, whatever their size.
	Bytes int
	// Later marks every page but a shard's first. Only the first has the diverted batches, with all their cells.
	Later bool
	// Only, if set, has the keys of the only groups that are wanted.
	Only    []string
	Leading agg.Leading
	// MaxCells, if set, is the most cells that the shard is to sum. Past that it gives up.
	MaxCells int
	// Ceilings asks for the cells of agg.Plan.ForCeilings. Partitions, if set, lists those of the
	// only groups that are wanted, for agg.NewPartitionSet. Both need the second cluster version.
	Ceilings   bool
	Partitions string
}

// Walk lists the fields.
func (p *CellPage) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &p.Ticket)
	pb.Struct(c, 2, &p.From)
	pb.Struct(c, 3, &p.To)
	pb.Uint(c, 4, &p.Bytes)
	pb.Bool(c, 5, &p.Later)
	pb.Strings(c, 6, &p.Only)
	pb.Struct(c, 7, &p.Leading)
	pb.Uint(c, 8, &p.MaxCells)
	pb.Bool(c, 9, &p.Ceilings)
	pb.String(c, 10, &p.Partitions)
}

// LargeCellBytes is the size from which a page announces the cell that follows it.
const LargeCellBytes = 64 << 10
