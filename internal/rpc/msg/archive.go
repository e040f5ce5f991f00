package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func init() { register(func() Message { return new(Flush) }) }

// Flush asks a node to bring the archive up to date, and comes back as the reply once it has.
type Flush struct {
	// Charter asks for the settings and the deletes to be stored, and no lines.
	Charter bool
	Shard   line.ShardID
	// The node refuses until it has Settings of that revision, and that many Deletes.
	Settings settings.Revision
	Deletes  int
}

// Kind implements Message.
func (*Flush) Kind() Kind { return 170 }

// Walk implements Message.
func (m *Flush) Walk(c *pb.Codec) {
	pb.Bool(c, 1, &m.Charter)
	pb.Uint(c, 2, &m.Shard)
	pb.Uint(c, 3, &m.Settings.Era)
	pb.Int(c, 4, &m.Settings.At)
	pb.Uint(c, 5, &m.Deletes)
}

// Archiving is what a node's heartbeat says of the archive.
type Archiving struct {
	Error  string
	Shards []Archived
	// Settled, unless it is zero, is a revision of the settings that has no hot period. Until they get one, Needs will not grow.
	Settled settings.Revision
	// Needs then has an entry for each open replica.
	Needs []ArchiveNeed
}

// Walk implements pb.Walker.
func (a *Archiving) Walk(c *pb.Codec) {
	pb.String(c, 1, &a.Error)
	pb.Structs(c, 2, &a.Shards)
	pb.Uint(c, 3, &a.Settled.Era)
	pb.Int(c, 4, &a.Settled.At)
	pb.Structs(c, 5, &a.Needs)
}

// ArchiveNeed is what one replica needs the archive for.
type ArchiveNeed struct {
	Shard line.ShardID
	// Boundary is nil if it has no cold lines.
	Boundary   *line.Boundary
	Recovering bool
}

// Walk implements pb.Walker.
func (a *ArchiveNeed) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &a.Shard)
	pb.Boundary(c, 2, &a.Boundary)
	pb.Bool(c, 3, &a.Recovering)
}

// Archived is one replica's view of its shard's part of the archive.
type Archived struct {
	Shard        line.ShardID
	Lines, Bytes uint64
	// LagSeconds is how long it has had a batch that is not known to be there.
	LagSeconds uint64
	Disputed   int
	// Cold means that the replica needs the archive for some of its lines. ColdLines says for about how many.
	Cold      bool
	ColdLines []Holding
	// Uncounted means that ColdLines says nothing, since the replica has yet to read the catalog that has those lines.
	Uncounted bool
	// LostLines are in the cold segments that the replica has found missing or damaged.
	LostLines uint64
	// GapFrom and GapUntil are as in catalog.Gap.
	GapFrom, GapUntil int64
	// Empty means that the replica finds no charter. LostHistory means that it finds one, but not the commits that its cold lines rest on.
	Empty, LostHistory bool
	// Era is its boundary's.
	Era uint64
}

// Walk implements pb.Walker.
func (a *Archived) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &a.Shard)
	pb.Uint(c, 2, &a.Lines)
	pb.Uint(c, 3, &a.Bytes)
	pb.Uint(c, 4, &a.LagSeconds)
	pb.Uint(c, 5, &a.Disputed)
	pb.Bool(c, 10, &a.Cold)
	pb.Structs(c, 11, &a.ColdLines)
	pb.Uint(c, 12, &a.LostLines)
	pb.Int(c, 13, &a.GapFrom)
	pb.Int(c, 14, &a.GapUntil)
	// Field 15 is retired.
	pb.Bool(c, 16, &a.Empty)
	pb.Bool(c, 17, &a.LostHistory)
	pb.Uint(c, 18, &a.Era)
	pb.Bool(c, 19, &a.Uncounted)
}
