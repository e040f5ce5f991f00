package query

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Keep is the fields stage. It drops the fields or columns that it does not name. A line keeps its time and its message, and a row its time.
type Keep struct {
	keepsLines
	Names []string
}

func init() { registerLineStage(func() LineStage { return new(Keep) }) }

func (*Keep) kind() string { return "fields" }
func (s *Keep) walk(c *codec) {
	pb.Strings(c.Codec, 2, &s.Names)
	if len(s.Names) == 0 || len(s.Names) > MaxNames {
		c.refuse("fields takes 1 to %d names", MaxNames)
	}
}

func (*Keep) Reads() Fields   { return Fields{} }
func (s *Keep) Makes() Fields { return Fields{All: true, Except: s.Names} }

func (s *Keep) String() string {
	var names []string
	for _, name := range s.Names {
		names = append(names, spellName(name))
	}
	return "fields " + strings.Join(names, ", ")
}

func (s *Keep) Columns(c Columns) Columns {
	among := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return !slices.Contains(names, name) })
	}
	return Columns{By: among(c.By), Values: among(c.Values)}
}

func (s *Keep) drops(name string) bool { return !slices.Contains(s.Names, name) }

func (s *Keep) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool {
		p.meter.Spend(len(r.Fields) * len(s.Names))
		for _, name := range s.Names {
			p.liftElements(r, name)
		}
		r.Fields = slices.DeleteFunc(r.Fields, func(f line.Field) bool { return s.drops(f.Name) })
		return true
	}
}

func (s *Keep) Feed(next RowSink, meter *Meter) RowSink {
	return EachRow(next, func(r *Row) bool {
		meter.Spend((len(r.By) + len(r.Values)) * len(s.Names))
		maps.DeleteFunc(r.By, func(name, _ string) bool { return s.drops(name) })
		r.eachValues(func(values map[string]Result) {
			maps.DeleteFunc(values, func(name string, _ Result) bool { return s.drops(name) })
		})
		return true
	})
}

// KeptFields returns the names in the plan's last line stage if that is a Keep, and otherwise nil.
func (p *Plan) KeptFields() []string {
	if len(p.Stages) > 0 {
		if s, ok := p.Stages[len(p.Stages)-1].(*Keep); ok {
			return s.Names
		}
	}
	return nil
}

// Drops reports whether a fields stage surely leaves no line with the named field.
func (p *Plan) Drops(name string) bool {
	for _, s := range slices.Backward(p.Stages) {
		if keep, ok := s.(*Keep); ok {
			return !IsReserved(name) && !Fields{Names: keep.Names}.Cover(name)
		}
		if s.Makes().Cover(name) {
			return false
		}
	}
	return false
}
