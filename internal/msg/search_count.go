package msg

import (
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/pb"
)

func init() {
	register(
		func() Message { return new(Count) },
		func() Message { return new(Counts) },
	)
}

// MaxCountSteps is the most steps with a match that a count may have.
const MaxCountSteps = 200_000

// Count asks how many lines match with From <= time < To.
type Count struct {
	Ask
	Query    string
	From, To int64
	Step     int64 // nanoseconds, or 0
	By       string
	// Bytes is the credit for the values of By. Past it, the largest are given.
	Bytes int
	// Only, if set, lists the values to give, whatever the credit.
	Only []string
	// Holds asks which of these batches the count includes.
	Holds []line.BatchRef
	// Prefix, if set, leaves out the lines whose value does not start with it,
	// letter case aside.
	Prefix string
}

func (*Count) Kind() Kind { return 46 }
func (m *Count) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.String(c, 8, &m.Query)
	pb.Int(c, 9, &m.From)
	pb.Int(c, 10, &m.To)
	pb.Uint(c, 11, &m.Step)
	pb.String(c, 12, &m.By)
	pb.Uint(c, 13, &m.Bytes)
	pb.Strings(c, 14, &m.Only)
	pb.Refs(c, 15, &m.Holds)
	pb.String(c, 16, &m.Prefix)
}

// Counts answers a Count, from one snapshot.
type Counts struct {
	Answer
	// Total and Table leave out diverted batches.
	Total uint64
	Table Table
	// Slack is the most by which Table is short for any one value.
	Slack uint64
	// NeedBytes is the credit that would leave no Slack, or 0 if none would.
	NeedBytes int
	// TooManySteps means that nothing else is filled in.
	TooManySteps bool
	Diverted     []DivertedCounts
	// Held lists the indexes in Holds of the batches that the shard has.
	Held []int
}

func (*Counts) Kind() Kind { return 47 }
func (m *Counts) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Uint(c, 8, &m.Total)
	pb.Bytes(c, 9, (*[]byte)(&m.Table))
	pb.Uint(c, 10, &m.Slack)
	pb.Uint(c, 11, &m.NeedBytes)
	pb.Bool(c, 12, &m.TooManySteps)
	pb.Structs(c, 13, &m.Diverted)
	pb.Uints(c, 14, &m.Held)
}

// DivertedCounts is the share of a count that lies in one diverted batch.
type DivertedCounts struct {
	Ref   line.BatchRef
	Home  line.ShardID
	Table Table
}

// Walk lists the fields.
func (d *DivertedCounts) Walk(c *pb.Codec) {
	pb.Ref(c, 1, &d.Ref)
	pb.Uint(c, 2, &d.Home)
	pb.Bytes(c, 3, (*[]byte)(&d.Table))
}

// Table is a run of rows, one for each value. Its numbers are varints.
//
//	| value's size + 1, or 0 for no value | value | cells | step, count | step, count ...
//
// Steps are numbered from the Unix epoch. Each is written as its signed
// distance from the one before it in the row.
type Table []byte

// Cell is the count of one step.
type Cell struct {
	Step  int64
	Count uint64
}

// AppendRow adds the row of a value, or that of the lines with no value.
func (t Table) AppendRow(value string, present bool, cells []Cell) Table {
	if present {
		t = append(binary.AppendUvarint(t, uint64(len(value)+1)), value...)
	} else {
		t = append(t, 0)
	}
	t = binary.AppendUvarint(t, uint64(len(cells)))
	var step int64
	for _, c := range cells {
		t = binary.AppendUvarint(binary.AppendVarint(t, c.Step-step), c.Count)
		step = c.Step
	}
	return t
}

// Rows calls fn with each row. It decodes cells into *scratch, which fn must not keep.
func (t Table) Rows(scratch *[]Cell, fn func(value []byte, present bool, cells []Cell)) error {
	cells, ok := *scratch, true
	number := func() uint64 {
		v, n := binary.Uvarint(t)
		ok, t = ok && n > 0, t[max(n, 0):]
		return v
	}
	for len(t) > 0 {
		size := number()
		if size > uint64(len(t)) {
			return pb.ErrMalformed
		}
		value := t[:max(size, 1)-1]
		t, cells = t[len(value):], cells[:0]
		var step int64
		for n := number(); n > 0 && ok; n-- {
			zigzag := number()
			step += int64(zigzag>>1) ^ -int64(zigzag&1)
			cells = append(cells, Cell{step, number()})
		}
		if !ok {
			return pb.ErrMalformed
		}
		*scratch = cells
		fn(value, size > 0, cells)
	}
	return nil
}
