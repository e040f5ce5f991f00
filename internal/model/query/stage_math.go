package query

import (
	"math"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// MaxNames bounds the list of a math, fields or rename stage.
const MaxNames = 64

// Math gives lines fields, or rows columns. Each formula can use those before it. One with no result leaves its name without a value.
type Math struct {
	keepsLines
	Formulas []Formula
}

// Formula is an expression, and the name of its result.
type Formula struct {
	Name string
	Expr Expr
}

func init() { registerLineStage(func() LineStage { return new(Math) }) }

func (*Math) kind() string { return "math" }
func (s *Math) walk(c *codec) {
	pb.List(c.Codec, 2, &s.Formulas, func(_ *pb.Codec, f *Formula) {
		pb.String(c.Codec, 1, &f.Name)
		f.Expr.walk(c, 2)
	})
	c.checkNames(s.Makes().Names, MaxNames)
}

// checkNames refuses a list of fields that is empty or too long, or that names what is no field.
func (c *codec) checkNames(names []string, most int) {
	if len(names) == 0 || len(names) > most || slices.ContainsFunc(names, IsReserved) {
		c.refuse("a stage lists 1 to %d fields, other than time and message", MaxNames)
	}
}

func (s *Math) Reads() (fields Fields) {
	for _, f := range s.Formulas {
		fields.Names = append(fields.Names, f.Expr.fields()...)
	}
	return fields
}

func (s *Math) Makes() (fields Fields) {
	for _, f := range s.Formulas {
		fields.Names = append(fields.Names, f.Name)
	}
	return fields
}

func (s *Math) Columns(c Columns) Columns {
	isNew := map[string]bool{}
	for _, f := range s.Formulas {
		isNew[f.Name] = true
	}
	for _, name := range c.Values {
		delete(isNew, name)
	}
	c.Values = slices.Clip(c.Values)
	for _, f := range s.Formulas {
		if isNew[f.Name] {
			c.Values, isNew[f.Name] = append(c.Values, f.Name), false
		}
	}
	return c
}

func (s *Math) String() string {
	var formulas []string
	for _, f := range s.Formulas {
		formulas = append(formulas, f.Expr.String()+" as "+spellName(f.Name))
	}
	return "math " + strings.Join(formulas, ", ")
}

// StoredOperands lists, each once, the fields that math or a bin reads in lines, and that no stage makes.
func (p *Plan) StoredOperands() (names []string) {
	add := func(name string, before int) {
		if !slices.Contains(names, name) && !(&Plan{Stages: p.Stages[:before]}).MayMake(name) {
			names = append(names, name)
		}
	}
	for i, stage := range p.Stages {
		if s, ok := stage.(*Math); ok {
			for _, name := range s.Reads().Names {
				add(name, i)
			}
		}
	}
	if p.Aggregate != nil {
		for _, g := range p.Aggregate.By {
			if g.Width != "" {
				add(g.Field, len(p.Stages))
			}
		}
	}
	return names
}

func (s *Math) evaluators() (each []*evaluator) {
	for _, f := range s.Formulas {
		each = append(each, f.Expr.evaluator())
	}
	return each
}

func (s *Math) start(p *Pipeline) func(*line.Record) bool {
	evaluators := s.evaluators()
	return func(r *line.Record) bool {
		read := func(name string) amount {
			value, ok := p.valueOf(r, name)
			p.meter.Spend(len(r.Fields) + len(value))
			return amountOf(value, ok)
		}
		for i, f := range s.Formulas {
			p.meter.Spend(len(f.Expr))
			if text, ok := evaluators[i].result(read).Text(); ok {
				p.set(r, f.Name, text)
			} else {
				p.unset(r, f.Name)
			}
		}
		return true
	}
}

func (s *Math) Feed(next RowSink, meter *Meter) RowSink {
	evaluators := s.evaluators()
	return EachRow(next, func(r *Row) bool {
		r.eachValues(func(values map[string]Result) {
			read := func(name string) amount {
				if result := values[name]; result.Valid && result.Texts == nil {
					return amount{number: result.Number, slack: math.Abs(result.Number) * result.Error / max(1-result.Error, result.Error)}
				}
				text, ok := (&Row{By: r.By, Values: values}).sortedText(name) // No list is a number.
				meter.Spend(len(text))
				return amountOf(text, ok)
			}
			for i, f := range s.Formulas {
				meter.Spend(ColumnWork * (1 + len(f.Expr)))
				values[f.Name] = evaluators[i].result(read)
			}
		})
		return true
	})
}
