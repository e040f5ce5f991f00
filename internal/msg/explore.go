package msg

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/pb"
)

func init() {
	register(
		func() Message { return new(Tail) },
		func() Message { return new(Tailed) },
		func() Message { return new(ListFields) },
		func() Message { return new(FieldNames) },
	)
}

// Age is how new a batch is, by two independent clocks, in Unix milliseconds.
type Age struct {
	Arrival int64 // at a gateway
	Time    int64 // of its first line
}

// Walk lists the fields.
func (a *Age) Walk(c *pb.Codec) {
	pb.Int(c, 1, &a.Arrival)
	pb.Int(c, 2, &a.Time)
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
	// Forgotten is the newest Age of those that it has and does not list.
	Forgotten Age
	// Bytes is the credit.
	Bytes int
}

func (*Tail) Kind() Kind { return 60 }
func (m *Tail) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.String(c, 8, &m.Query)
	pb.Structs(c, 9, &m.Marks)
	pb.Uints(c, 10, &m.Shown)
	pb.Struct(c, 11, &m.Forgotten)
	pb.Uint(c, 12, &m.Bytes)
}

// Tailed answers a Tail.
type Tailed struct {
	Answer
	// Marks replace those of the request.
	Marks   []Cursor
	Batches []TailedBatch
	// Jumped means that the replica went straight to the end of its log. Batches
	// then lists the last ones that it passed, without lines, and Passed is the
	// newest Age of those before them.
	Jumped bool
	Passed Age
	// Arrival is that of the last batch read, if any, in Unix milliseconds.
	Arrival int64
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
	pb.Struct(c, 11, &m.Passed)
	pb.Int(c, 12, &m.Arrival)
	pb.String(c, 13, &m.Gap)
	pb.Bool(c, 14, &m.More)
	pb.Uint(c, 15, &m.NextBytes)
}

// TailedBatch is the matches of one batch.
type TailedBatch struct {
	ID       line.BatchID
	Age      Age
	Diverted bool
	Home     line.ShardID
	// Lines holds a line of JSON for each of Times, in the order of their keys.
	Times []int64
	Lines []byte
}

// Walk lists the fields.
func (b *TailedBatch) Walk(c *pb.Codec) {
	pb.Array(c, 1, b.ID[:])
	pb.Struct(c, 2, &b.Age)
	pb.Bool(c, 3, &b.Diverted)
	pb.Uint(c, 4, &b.Home)
	pb.Uints(c, 5, &b.Times)
	pb.Bytes(c, 6, &b.Lines)
}

// ListFields asks for the names of the fields of lines with From <= time < To.
type ListFields struct {
	Ask
	From, To int64
	Prefix   string // letter case aside
	Limit    int
}

func (*ListFields) Kind() Kind { return 62 }
func (m *ListFields) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.Int(c, 8, &m.From)
	pb.Int(c, 9, &m.To)
	pb.String(c, 10, &m.Prefix)
	pb.Uint(c, 11, &m.Limit)
}

// FieldNames answers a ListFields with the first names in sorted order.
type FieldNames struct {
	Answer
	Names     []string
	Truncated bool
}

func (*FieldNames) Kind() Kind { return 63 }
func (m *FieldNames) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Strings(c, 8, &m.Names)
	pb.Bool(c, 9, &m.Truncated)
}
