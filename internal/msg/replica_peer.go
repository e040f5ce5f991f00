package msg

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/pb"
	"github.com/shardlight/shardlight/internal/shardmap"
)

func init() {
	register(
		func() Message { return new(Pull) },
		func() Message { return new(Barrier) },
		func() Message { return new(Listing) },
		func() Message { return new(Fetch) },
		func() Message { return new(Bodies) },
		func() Message { return new(Rebuff) },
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
}

// Barrier is a Pull on behalf of a search. It never waits for a disk, and only
// a proven member of the same epoch sends a Listing for it.
type Barrier struct {
	Route
	Epoch   shardmap.Epoch
	Members []shardmap.NodeID
	Known   []Incarnation
	Cursor  Cursor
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
}

// Listing names the durable batches that lie past a cursor.
type Listing struct {
	Route
	Known []Incarnation
	// Knew is the asker's incarnation as the sender knew it before this request.
	Knew         Incarnation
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
}

// Kind implements Message.
func (*Listing) Kind() Kind { return 15 }

// Walk implements Message.
func (m *Listing) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uints(c, 6, &m.Known)
	pb.Uint(c, 7, &m.Knew)
	pb.Bool(c, 8, &m.Proven)
	pb.Bool(c, 9, &m.Lost)
	pb.Refs(c, 10, &m.Refs)
	pb.Struct(c, 11, &m.Through)
	pb.Uint(c, 12, &m.Left)
	m.Segment.walk(c, 13)
	pb.Structs(c, 17, &m.Cursors)
}

// Fetch asks for listed batches, from the incarnation that listed them.
type Fetch struct {
	Route
	Incarnation Incarnation
	Refs        []line.BatchRef
}

// Kind implements Message.
func (*Fetch) Kind() Kind { return 16 }

// Walk implements Message.
func (m *Fetch) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Incarnation)
	pb.Refs(c, 7, &m.Refs)
}

// Bodies answers the first Taken references of a Fetch. Any of those that is
// not in Batches has passed the retention horizon.
type Bodies struct {
	Route
	Taken   int
	Batches []*line.Batch
}

// Kind implements Message.
func (*Bodies) Kind() Kind { return 17 }

// Walk implements Message.
func (m *Bodies) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Taken)
	pb.Batches(c, 7, &m.Batches)
}

// Rebuff refuses a peer's request.
type Rebuff struct {
	Route
	Reason Reason
	// Config is the sender's own, with ReasonEpoch.
	Config shardmap.Shard
}

// Kind implements Message.
func (*Rebuff) Kind() Kind { return 18 }

// Walk implements Message.
func (m *Rebuff) Walk(c *pb.Codec) {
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
}

// Kind implements Message.
func (*Part) Kind() Kind { return 20 }

// Walk implements Message.
func (m *Part) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Bytes(c, 6, &m.Data)
}
