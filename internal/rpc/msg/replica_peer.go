package msg

import (
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(
		func() Message { return new(Pull) },
		func() Message { return new(Barrier) },
		func() Message { return new(Listing) },
		func() Message { return new(Fetch) },
		func() Message { return new(Bodies) },
		func() Message { return new(PeerRefusal) },
		func() Message { return new(FetchPart) },
		func() Message { return new(Part) },
	)
}

// Peer is a message between two replicas of a shard.
type Peer interface {
	Message
	Header() *Route
}

// Route heads every Peer message. A reply repeats its request's.
type Route struct {
	// Cluster is a hash of the cluster's ID. With Asked, it keeps a node that has
	// taken over an address from answering for the one that had it.
	Cluster      uint32
	Shard        line.ShardID
	Asker, Asked shardmap.NodeID
	Request      uint64
}

// Header implements Peer.
func (r *Route) Header() *Route { return r }

// walk takes fields 1 to 5.
func (r *Route) walk(c *pb.Codec) {
	pb.Uint(c, 1, &r.Cluster)
	pb.Uint(c, 2, &r.Shard)
	pb.Uint(c, 3, &r.Asker)
	pb.Uint(c, 4, &r.Asked)
	pb.Uint(c, 5, &r.Request)
}

// Cursor says "I hold everything in your log up to Pos, as that log stood in
// this incarnation of yours".
type Cursor struct {
	Incarnation Incarnation
	Pos         line.Pos
}

// Walk implements pb.Walker.
func (k *Cursor) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &k.Incarnation)
	pb.Uint(c, 2, &k.Pos)
}

// Pull asks what a peer holds past a cursor. The peer stores the epoch and the
// incarnations before it sends a Listing.
type Pull struct {
	Route
	Config shardmap.Shard
	Known  []Incarnation // for each of Config's Sources
	Cursor Cursor
	// Rebuilding asks for a Listing's Segment and Cursors.
	Rebuilding bool
	// Marks are the latest states in which the sender has seen the sources.
	Marks shardmap.Marks
	// Charges are the marks that showed the sender to be rolled back, if it had passed for sound by then.
	Charges shardmap.Marks
	// Lost means that the asker may make a loss good from the reply.
	Lost bool
	// Saved are the marks of each gateway that has shown the sender what it lost.
	Saved []shardmap.Marks
}

// Kind implements Message.
func (*Pull) Kind() Kind { return 13 }

// Walk implements Message.
func (m *Pull) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Struct(c, 6, &m.Config)
	pb.Uints(c, 7, &m.Known)
	pb.Struct(c, 8, &m.Cursor)
	pb.Bool(c, 9, &m.Rebuilding)
	m.Marks.Field(c, 20)
	m.Charges.Field(c, 21)
	pb.Bool(c, 22, &m.Lost)
	shardmap.MarkLists(c, 23, &m.Saved)
}

// Barrier is a Pull on behalf of a search. It never waits for a disk, and only
// a proven member of the same epoch sends a Listing for it.
type Barrier struct {
	Route
	Epoch   shardmap.Epoch
	Members []shardmap.NodeID
	Known   []Incarnation
	Cursor  Cursor
	Marks   shardmap.Marks // the asked replica's, any that later ones have overtaken, and the waiting searches' Seen
	// Saved are the gateway's marks from each search that waits for the barrier.
	Saved []shardmap.Marks
}

// Kind implements Message.
func (*Barrier) Kind() Kind { return 14 }

// Walk implements Message.
func (m *Barrier) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Epoch)
	pb.Uints(c, 7, &m.Members)
	pb.Uints(c, 8, &m.Known)
	pb.Struct(c, 9, &m.Cursor)
	m.Marks.Field(c, 20)
	shardmap.MarkLists(c, 21, &m.Saved)
}

// Listing names the durable batches that lie past a cursor.
type Listing struct {
	Route
	Known        []Incarnation
	Marks        shardmap.Marks // as in Pull
	Proven, Lost bool
	Refs         []line.BatchRef
	// Through is the asker's cursor once it holds Refs.
	Through Cursor
	// Left counts the positions past Through that did not fit.
	Left uint64
	// Segment, unless zero, begins with Refs and may be copied in their place.
	Segment Segment
	// Cursors are the sender's own, into each source, as far as they are durable
	// and passed over no loss.
	Cursors []Cursor
	// Horizon and Horizons are the sender's, which account for any batch that it no longer lists.
	Horizon  int64
	Horizons line.Horizons
	// Unstored means that the sender is proven, and knows the pull's epoch and incarnations only in memory.
	// From a given-up node, it means that the listing is not its last word.
	Unstored bool
	// Charges are those that the sender has had from a third replica, if they name the asker.
	Charges shardmap.Marks
	// History answers Rebuilding. It has the epoch in which the sender joined and the
	// incarnation below which its marks are excused, and then the last state of each later run.
	History shardmap.Marks
	// RepairedFrom comes with History. It is the asker's incarnation from which the sender last made a loss good, or 0.
	RepairedFrom Incarnation
	// Proofs come with History. They are the sender's last repair, its latest other proofs,
	// and those of the asker's that it was told of at that repair.
	Proofs []Proof
	// Earlier are prefixes of the sender's log in its last incarnations, whose batches still have those positions.
	// So the asker holds them too, as far as Through. Only tails go by them, and most barriers get none.
	Earlier []Cursor
	// Arrivals has that of each of Refs. A copy that arrived earlier cannot stand for it.
	Arrivals []int64
	// Rules says that the sender's log, up to the end of this listing and Left, has all that it will take under earlier rules at ingest.
	Rules settings.Revision
	// Intact means that the sender has yet to be proven, but knows that its restart lost nothing.
	Intact bool
	// Rebooted means that the sender started without a receipt, and that neither a proof nor its witnesses have cleared its disk.
	Rebooted bool
	// Boundary is the sender's. It accounts for the batches that have left its log for the archive.
	Boundary *line.Boundary
	// RecoveredBefore is the last RecoverBefore for which the sender's log has taken in the archive.
	RecoveredBefore int64
}

// Kind implements Message.
func (*Listing) Kind() Kind { return 15 }

// Walk implements Message.
func (m *Listing) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uints(c, 6, &m.Known)
	pb.Bool(c, 8, &m.Proven)
	pb.Bool(c, 9, &m.Lost)
	pb.Refs(c, 10, &m.Refs)
	pb.Struct(c, 11, &m.Through)
	pb.Uint(c, 12, &m.Left)
	m.Segment.walk(c, 13)
	pb.Structs(c, 17, &m.Cursors)
	m.Marks.Field(c, 20)
	m.Charges.Field(c, 21)
	pb.Bool(c, 22, &m.Unstored)
	m.History.Field(c, 23)
	pb.Uint(c, 24, &m.RepairedFrom)
	pb.Structs(c, 25, &m.Proofs)
	pb.Int(c, 30, &m.Horizon)
	pb.Structs(c, 31, &m.Earlier)
	pb.Uints(c, 32, &m.Arrivals)
	pb.Horizons(c, 33, &m.Horizons)
	pb.Bool(c, 40, &m.Intact)
	pb.Boundary(c, 41, &m.Boundary)
	pb.Int(c, 42, &m.RecoveredBefore)
	pb.Bool(c, 43, &m.Rebooted)
	pb.Struct(c, 50, &m.Rules)
}

// Fetch asks for listed batches, from the incarnation that listed them.
type Fetch struct {
	Route
	Incarnation Incarnation
	Refs        []line.BatchRef
	// Deletions is that of the asker's epoch.
	Deletions int
}

// Kind implements Message.
func (*Fetch) Kind() Kind { return 16 }

// Walk implements Message.
func (m *Fetch) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Incarnation)
	pb.Refs(c, 7, &m.Refs)
	pb.Uint(c, 30, &m.Deletions)
}

// Bodies answers the first Taken references of a Fetch. Any of those that is
// not in Batches has passed the retention horizon, or is cold.
type Bodies struct {
	Route
	Taken   int
	Batches []*line.Batch
	// Boundary is as in Listing.
	Boundary *line.Boundary
	// Horizon and Horizons are the sender's, which account for any batch that has expired since it was listed.
	Horizon  int64
	Horizons line.Horizons
}

// Kind implements Message.
func (*Bodies) Kind() Kind { return 17 }

// Walk implements Message.
func (m *Bodies) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Taken)
	pb.Batches(c, 7, &m.Batches)
	pb.Int(c, 15, &m.Horizon)
	pb.Horizons(c, 16, &m.Horizons)
	pb.Boundary(c, 17, &m.Boundary)
}

// PeerRefusal refuses a peer's request.
type PeerRefusal struct {
	Route
	Reason Reason
	// Config is the sender's own, with ReasonEpoch.
	Config shardmap.Shard
}

// Kind implements Message.
func (*PeerRefusal) Kind() Kind { return 18 }

// Walk implements Message.
func (m *PeerRefusal) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Reason)
	pb.Struct(c, 7, &m.Config)
}

// Segment names one of a peer's segment files, and the positions that it covers.
type Segment struct {
	Number      uint64
	Bytes       int64
	First, Last line.Pos
}

// walk takes four fields.
func (s *Segment) walk(c *pb.Codec, first pb.Number) {
	pb.Uint(c, first, &s.Number)
	pb.Uint(c, first+1, &s.Bytes)
	pb.Uint(c, first+2, &s.First)
	pb.Uint(c, first+3, &s.Last)
}

// FetchPart asks for bytes of a listed segment, from the incarnation that listed it.
type FetchPart struct {
	Route
	Incarnation Incarnation
	Segment     Segment
	Offset      int64
}

// Kind implements Message.
func (*FetchPart) Kind() Kind { return 19 }

// Walk implements Message.
func (m *FetchPart) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Incarnation)
	m.Segment.walk(c, 7)
	pb.Uint(c, 11, &m.Offset)
}

// Part answers a FetchPart.
type Part struct {
	Route
	Data []byte
	// ClearedOf lists the volumes of deletes that have no line left in the segment.
	ClearedOf []deletion.ID
}

// Kind implements Message.
func (*Part) Kind() Kind { return 20 }

// Walk implements Message.
func (m *Part) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Bytes(c, 6, &m.Data)
	pb.List(c, 30, &m.ClearedOf, walkDeletionID)
}
