package msg

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(Tail) },
		func() Message { return new(Tailed) },
		func() Message { return new(ListFields) },
		func() Message { return new(FieldNames) },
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
	In Cursor
	// Their first timestamps lie from First to Last, in Unix milliseconds. Unlike
	// its arrival, a batch's timestamps are the same in every retry.
	First, Last int64
}

// Spans reports whether a batch with that first timestamp could be one of them.
func (f Forgotten) Spans(time int64) bool { return f.First <= time && time <= f.Last }

// Walk lists the fields.
func (f *Forgotten) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &f.In)
	pb.Int(c, 2, &f.First)
	pb.Int(c, 3, &f.Last)
}

// Tail asks for the matches in the batches that a live tail has not passed.
type Tail struct {
	Ask
	Query string
	// Marks are prefixes of the replicas' logs that the tail has passed. The
	// first is in the log that it read last. With none, it starts at the end.
	Marks []Cursor
	// Shown holds the tags of batches that the tail has, perhaps past the Marks.
	Shown []uint64
	// Forgotten covers those that it has and does not list.
	Forgotten []Forgotten
	// Bytes is the credit.
	Bytes int
}

func (*Tail) Kind() Kind { return 60 }
func (m *Tail) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.String(c, 8, &m.Query)
	pb.Structs(c, 9, &m.Marks)
	pb.Uints(c, 10, &m.Shown)
	pb.Structs(c, 11, &m.Forgotten)
	pb.Uint(c, 12, &m.Bytes)
}

// Tailed answers a Tail.
type Tailed struct {
	Answer
	// Marks replace those of the request.
	Marks   []Cursor
	Batches []TailedBatch
	// Jumped means that the replica went straight to the end of its log. Batches
	// then lists the last ones that it passed, without lines, and Passed covers
	// those before them.
	Jumped bool
	Passed []Forgotten
	// Settled are prefixes that the log has held for some time, its own first.
	// The tail may forget the batches in them.
	Settled []Cursor
	// Gap, if set, is why lines were skipped.
	Gap string
	// More means that the log goes on. NextBytes is the credit that its next
	// batch needs, if that is why the reply ends.
	More      bool
	NextBytes int
}

func (*Tailed) Kind() Kind { return 61 }
func (m *Tailed) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Structs(c, 8, &m.Marks)
	pb.Structs(c, 9, &m.Batches)
	pb.Bool(c, 10, &m.Jumped)
	pb.Structs(c, 11, &m.Passed)
	pb.Structs(c, 12, &m.Settled)
	pb.String(c, 13, &m.Gap)
	pb.Bool(c, 14, &m.More)
	pb.Uint(c, 15, &m.NextBytes)
}

// TailedBatch is the matches of one batch.
type TailedBatch struct {
	ID       line.BatchID
	Pos      line.Pos
	Time     int64 // of its first line, matching or not, in Unix milliseconds
	Diverted bool
	Home     line.ShardID
	// Lines holds a line of JSON for each of Times, in the order of their keys.
	Times []int64
	Lines []byte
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
	// Same, unless it is 0, says in place of the rest that the list is that of Known[Same-1].
	Same int
}

func (*FieldNames) Kind() Kind { return 63 }
func (m *FieldNames) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Strings(c, 8, &m.Names)
	pb.Bool(c, 9, &m.Truncated)
	pb.Uint(c, 10, &m.Same)
}
