package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Rename gives fields or columns other names, one after another. A line that lacks the old name stays as it is.
type Rename struct {
	keepsLines
	Pairs []NewName
}

// NewName is an old name, and the one that takes its place.
type NewName struct{ From, To string }

func init() { registerLineStage(func() LineStage { return new(Rename) }) }

func (*Rename) kind() string { return "rename" }
func (s *Rename) walk(c *codec) {
	pb.List(c.Codec, 2, &s.Pairs, func(_ *pb.Codec, n *NewName) {
		pb.String(c.Codec, 1, &n.From)
		pb.String(c.Codec, 2, &n.To)
	})
	c.checkNames(s.Makes().Names, 2*MaxNames)
}

func (s *Rename) Reads() (fields Fields) {
	for _, n := range s.Pairs {
		fields.Names = append(fields.Names, n.From)
	}
	return fields
}

func (s *Rename) Makes() (fields Fields) {
	for _, n := range s.Pairs {
		fields.Names = append(fields.Names, n.From, n.To)
	}
	return fields
}

func (s *Rename) String() string {
	var pairs []string
	for _, n := range s.Pairs {
		pairs = append(pairs, spellName(n.From)+" as "+spellName(n.To))
	}
	return "rename " + strings.Join(pairs, ", ")
}

// Columns needs each new name to be free.
func (s *Rename) Columns(c Columns) Columns {
	c = Columns{slices.Clone(c.By), slices.Clone(c.Values)}
	for _, n := range s.Pairs {
		for _, names := range [][]string{c.By, c.Values} {
			if at := slices.Index(names, n.From); at >= 0 {
				names[at] = n.To
			}
		}
	}
	return c
}

func (s *Rename) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool {
		for _, n := range s.Pairs {
			p.liftElements(r, n.From)
			if value, ok := p.unset(r, n.From); ok {
				p.room += len(n.To) + len(value) // The line had the value already.
				p.set(r, n.To, value)
			}
		}
		return true
	}
}

func (s *Rename) Feed(next RowSink, meter *Meter) RowSink {
	return EachRow(next, func(r *Row) bool {
		for _, n := range s.Pairs {
			meter.Spend(ColumnWork)
			renameKey(r.By, n)
			r.eachValues(func(values map[string]Result) { renameKey(values, n) })
		}
		return true
	})
}

func renameKey[V any](m map[string]V, n NewName) {
	if value, ok := m[n.From]; ok {
		delete(m, n.From)
		m[n.To] = value
	}
}
