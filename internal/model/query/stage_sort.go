package query

import (
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// TimeField is the name by which a sort, or a function, addresses the time of a line or a row.
const TimeField = "time"

// MaxSortKeys bounds the keys of all the sort stages of a plan.
const MaxSortKeys = 16

// Sort orders lines or rows. Those that tie keep the order that they had. It moves none itself, but gives each its place.
type Sort struct {
	keepsLines
	Keys []SortKey
}

// SortKey is a field or a column, or TimeField.
type SortKey struct {
	Name       string
	Descending bool
}

func init() { registerLineStage(func() LineStage { return new(Sort) }) }

func (*Sort) kind() string { return "sort" }
func (s *Sort) walk(c *codec) {
	pb.List(c.Codec, 2, &s.Keys, func(_ *pb.Codec, k *SortKey) {
		pb.String(c.Codec, 1, &k.Name)
		pb.Bool(c.Codec, 2, &k.Descending)
	})
	c.sortKeys += len(s.Keys)
	if len(s.Keys) == 0 || c.sortKeys > MaxSortKeys {
		c.refuse("a query may sort by 1 to %d fields", MaxSortKeys)
	}
}

func (s *Sort) Reads() (fields Fields) {
	for _, k := range s.Keys {
		fields.Names = append(fields.Names, k.Name)
	}
	return fields
}
func (*Sort) Makes() Fields             { return Fields{} }
func (*Sort) Columns(c Columns) Columns { return c }

func (s *Sort) String() string {
	var keys []string
	for _, k := range s.Keys {
		key := spellName(k.Name)
		if k.Descending {
			key += " desc"
		}
		keys = append(keys, key)
	}
	return "sort by " + strings.Join(keys, ", ")
}

func (s *Sort) appendOrder(dst []byte, t time.Time, read func(name string) (string, bool)) []byte {
	for _, k := range s.Keys {
		if k.Name == TimeField {
			dst = appendTimeOrder(dst, t, k.Descending)
		} else {
			value, ok := read(k.Name)
			dst = appendOrder(dst, value, ok, k.Descending)
		}
	}
	return dst
}

func (s *Sort) start(p *Pipeline) func(*line.Record) bool {
	var own []byte
	return func(r *line.Record) bool {
		own = s.appendOrder(own[:0], time.Unix(0, r.Time), func(name string) (string, bool) {
			value, ok := p.valueOf(r, name)
			p.meter.Spend(1 + len(value) + len(r.Fields))
			return value, ok
		})
		p.order = slices.Insert(p.order, 0, own...)
		return true
	}
}

func (s *Sort) Feed(next RowSink, meter *Meter) RowSink {
	return EachRow(next, func(r *Row) bool {
		read := func(name string) (string, bool) {
			text, ok := r.sortedText(name)
			meter.Spend(len(text) + len(r.Order))
			return text, ok
		}
		r.Order = append(s.appendOrder(nil, r.Time, read), r.Order...)
		return true
	})
}

// SortsLines reports whether one of the plan's line stages is a Sort.
func (p *Plan) SortsLines() bool {
	return slices.ContainsFunc(p.Stages, func(s LineStage) bool { return s.kind() == "sort" })
}

// Ranking asks each node for its first lines, in the order that the Stages give them.
type Ranking struct {
	// A node gives at most Lines, and no more than fit in Bytes, but at least one.
	Lines, Bytes int
	// After, unless it is empty, is the place of the last line that the gateway has already.
	After string
}

func (r *Ranking) walk(c *codec) {
	pb.Uint(c.Codec, 1, &r.Lines)
	pb.Uint(c.Codec, 2, &r.Bytes)
	pb.String(c.Codec, 3, &r.After)
	if r.Lines < 1 || r.Lines > MaxLimit {
		c.refuse("a ranking has 1 to %d lines", MaxLimit)
	}
}
