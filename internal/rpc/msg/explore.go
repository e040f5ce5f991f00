package msg

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	register(
		func() Message { return new(Tail) },
		func() Message { return new(Tailed) },
		func() Message { return new(ListFields) },
		func() Message { return new(FieldNames) },
		func() Message { return new(FindPassed) },
		func() Message { return new(FoundPassed) },
	)
}

// Within reports whether c is a prefix of one of the prefixes.
func (c Cursor) Within(prefixes []Cursor) bool {
	return c.Incarnation != 0 && slices.ContainsFunc(prefixes, func(p Cursor) bool {
		return p.Incarnation == c.Incarnation && p.Pos >= c.Pos
	})
}

// Forgotten stands for some batches that a tail has passed and no longer lists.
type Forgotten struct {
	// In is a prefix of a log that has them all, or zero if none is known.
	In   Cursor
	Kind ForgottenKind
	// Their first timestamps lie from First to Last, in Unix milliseconds. Unlike
	// its arrival, a batch's timestamps are the same in every retry.
	First, Last int64
	// At is when the last of them was forgotten, in Unix milliseconds. Only gateways use it.
	At int64
	// None was dated 1<<Lead milliseconds or more after its arrival. Only gateways use it.
	Lead uint8
	// Diverted means that they were read on stand-ins, whose ReadDiverted spans place them. Only gateways use it.
	Diverted bool
	// Settled means that two replicas have held them all. Only gateways use it.
	Settled bool
}

// ForgottenKind keeps apart batches that one span of time would describe badly.
type ForgottenKind uint8

const (
	// ShownPast batches were shown, and their time had come when they were forgotten.
	ShownPast ForgottenKind = iota
	// ShownAhead batches were shown, and were still dated ahead.
	ShownAhead
	// JumpedOver batches were never shown, so a retry of one is no repeat.
	// For them, First and Last bound the arrivals, and not the timestamps.
	JumpedOver
	// ReadDiverted batches are other shards', and were read on this one. They may still be listed.
	ReadDiverted
)

// Covers reports whether a batch could be one of them.
func (f Forgotten) Covers(b *TailedBatch) bool {
	time := b.Time
	if f.Kind == JumpedOver {
		time = b.Arrival
	}
	return f.First <= time && time <= f.Last
}

// Walk lists the fields.
func (f *Forgotten) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &f.In)
	pb.Int(c, 2, &f.First)
	pb.Int(c, 3, &f.Last)
	pb.Uint(c, 4, &f.Kind)
}

// Tail asks for the matches in the batches that a live tail has not passed.
type Tail struct {
	Ask
	Plan query.Encoded
	// Bookmarks are prefixes of the replicas' logs that the tail has passed. The
	// first is in the log that it read last. With none, it starts at the end.
	Bookmarks []Cursor
	// Shown holds the tags of batches that the tail has, perhaps past the Bookmarks.
	Shown []uint64
	// Forgotten covers those that it has and does not list.
	Forgotten []Forgotten
	// Bytes is the credit.
	Bytes int
	// Begun lists the batches that it has in part, on any shard.
	Begun []BegunBatch
	// Began is when the tail did, in Unix milliseconds. No copy that it has shown arrived more than Early before that.
	Began, Early int64
	// Rewind makes a tail with no Bookmarks start where the log ended at least that long ago. A replica that cannot do so jumps.
	Rewind time.Duration
}

// BegunBatch is a batch that a tail has passed up to the line with the index Next.
type BegunBatch struct {
	Tag  uint64
	Next uint32
}

// Walk lists the fields.
func (b *BegunBatch) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &b.Tag)
	pb.Uint(c, 2, &b.Next)
}

func (*Tail) Kind() Kind { return 60 }
func (m *Tail) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.String(c, 8, &m.Plan)
	pb.Structs(c, 9, &m.Bookmarks)
	pb.Uints(c, 10, &m.Shown)
	pb.Structs(c, 11, &m.Forgotten)
	pb.Uint(c, 12, &m.Bytes)
	pb.Structs(c, 13, &m.Begun)
	pb.Int(c, 14, &m.Began)
	pb.Int(c, 15, &m.Early)
	pb.Int(c, 16, &m.Rewind)
}

// Tailed answers a Tail.
type Tailed struct {
	Answer
	// Bookmarks replace those of the request.
	Bookmarks []Cursor
	Batches   []TailedBatch
	// Jumped means that the replica went straight to the end of its log. Batches
	// then lists the last ones that it passed, without lines, and Passed covers
	// those before them.
	Jumped bool
	Passed []Forgotten
	// Settled are prefixes that the log has held for some time, and a peer holds too, its own first.
	// The tail may forget the batches in them. There are none while there is More.
	Settled []Cursor
	// Held are the prefixes that it holds now.
	Held []Cursor
	// Gap, if set, is why lines were skipped.
	Gap string
	// More means that the log goes on. NextBytes is the credit that its next
	// batch needs, if that is why the reply ends.
	More      bool
	NextBytes int
	// Matching means that the whole round went on one batch, which is not finished.
	Matching bool
	// Reached is the arrival of the last batch that was passed, in Unix milliseconds, or 0.
	Reached int64
	Horizon LogHorizon
}

// LogHorizon says which batches a replica may have dropped.
type LogHorizon struct {
	// Arrival is that from which none has expired or is cold, in Unix milliseconds, or 0.
	Arrival int64
	// ColdMillis is how far the retention's horizon lies before that. Between the two, a batch stays if its timestamp is after Arrival.
	ColdMillis int64
}

func (*Tailed) Kind() Kind { return 61 }
func (m *Tailed) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Structs(c, 8, &m.Bookmarks)
	pb.Structs(c, 9, &m.Batches)
	pb.Bool(c, 10, &m.Jumped)
	pb.Structs(c, 11, &m.Passed)
	pb.Structs(c, 12, &m.Settled)
	pb.String(c, 13, &m.Gap)
	pb.Bool(c, 14, &m.More)
	pb.Uint(c, 15, &m.NextBytes)
	pb.Structs(c, 16, &m.Held)
	pb.Bool(c, 17, &m.Matching)
	pb.Int(c, 18, &m.Reached)
	pb.Int(c, 19, &m.Horizon.Arrival)
	pb.Int(c, 20, &m.Horizon.ColdMillis)
}

// TailedBatch is the matches of one batch.
type TailedBatch struct {
	line.BatchRef
	Pos      line.Pos
	Time     int64 // MinTime, in Unix milliseconds
	Arrival  int64 // likewise
	Diverted bool
	Home     line.ShardID
	// Lines holds a line of JSON for each of Times, in the order of their keys.
	Times []int64
	Lines []byte
	// These are the matches from the index From on. If they are cut short, Rest is the index of the next.
	From, Rest uint32
	// Horizon is that of its own dataset, if HasHorizon. Otherwise the log's stands for it.
	Horizon    LogHorizon
	HasHorizon bool
}

// Walk lists the fields.
func (b *TailedBatch) Walk(c *pb.Codec) {
	pb.Array(c, 1, b.ID[:])
	pb.Uint(c, 2, &b.Pos)
	pb.Bool(c, 3, &b.Diverted)
	pb.Uint(c, 4, &b.Home)
	pb.Uints(c, 5, &b.Times)
	pb.Bytes(c, 6, &b.Lines)
	pb.Int(c, 7, &b.Time)
	pb.Int(c, 8, &b.Arrival)
	pb.Uint(c, 9, &b.From)
	pb.Uint(c, 10, &b.Rest)
	pb.Int(c, 11, &b.MinTime)
	pb.Bool(c, 12, &b.HasHorizon)
	pb.Int(c, 13, &b.Horizon.Arrival)
	pb.Int(c, 14, &b.Horizon.ColdMillis)
}

// HorizonIn returns the batch's own, given that of the log in which it was read.
func (b *TailedBatch) HorizonIn(log LogHorizon) LogHorizon {
	if b.HasHorizon {
		return b.Horizon
	}
	return log
}

// FindPassed asks whether batches lie in prefixes of a shard's logs that a tail has passed.
// Any replica that holds those prefixes can tell, with no help from a peer.
type FindPassed struct {
	Ask
	// Batches[i] is sought in In[i].
	Batches []line.BatchRef
	In      []Cursor
}

func (*FindPassed) Kind() Kind { return 64 }
func (m *FindPassed) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.Refs(c, 8, &m.Batches)
	pb.Structs(c, 9, &m.In)
}

// FoundPassed answers a FindPassed.
type FoundPassed struct {
	Answer
	// Absent lists, in ascending order, the indexes of the batches that are surely not in their prefixes, unless they have expired.
	Absent  []int
	Horizon LogHorizon
}

func (*FoundPassed) Kind() Kind { return 65 }
func (m *FoundPassed) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Uints(c, 8, &m.Absent)
	pb.Int(c, 9, &m.Horizon.Arrival)
	pb.Int(c, 10, &m.Horizon.ColdMillis)
}

// ListFields asks for the names of the fields of lines with From <= time < To.
type ListFields struct {
	Ask
	From, To int64
	Prefix   string // letter case aside
	Limit    int
	// Known has the digests of lists that the shard sent before, and that the asker still has.
	Known []uint64
}

func (*ListFields) Kind() Kind { return 62 }
func (m *ListFields) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.Int(c, 8, &m.From)
	pb.Int(c, 9, &m.To)
	pb.String(c, 10, &m.Prefix)
	pb.Uint(c, 11, &m.Limit)
	pb.Uints(c, 12, &m.Known)
}

// FieldNames answers a ListFields with the first names in sorted order.
type FieldNames struct {
	Answer
	Names     []string
	Truncated bool
	// Base, unless it is 0, says that the list is that of Known[Base-1], without the names at the ascending places in Dropped, and with Names.
	Base    int
	Dropped []int
}

func (*FieldNames) Kind() Kind { return 63 }
func (m *FieldNames) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Strings(c, 8, &m.Names)
	pb.Bool(c, 9, &m.Truncated)
	pb.Uint(c, 10, &m.Base)
	pb.Uints(c, 11, &m.Dropped)
}
