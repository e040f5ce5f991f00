package query

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	registerLineStage(func() LineStage { return new(TestLabels) })
	registerLineStage(func() LineStage { return new(DropLabels) })
}

// Unit says how a label is read as a number.
type Unit uint8

// The units.
const (
	NoUnit  Unit = iota // 1.5
	Seconds             // 1m30s
	Bytes               // 20KiB
)

// Read returns the number that a text stands for.
func (u Unit) Read(text string) (float64, error) {
	switch u {
	case Seconds:
		d, err := time.ParseDuration(text)
		return d.Seconds(), err
	case Bytes:
		n, err := humanize.ParseBytes(text)
		return float64(n), err
	}
	return strconv.ParseFloat(text, 64)
}

// Relations has the comparisons of two numbers.
var Relations = map[string]func(a, b float64) bool{
	"==": func(a, b float64) bool { return a == b }, "!=": func(a, b float64) bool { return a != b },
	"<": func(a, b float64) bool { return a < b }, "<=": func(a, b float64) bool { return a <= b },
	">": func(a, b float64) bool { return a > b }, ">=": func(a, b float64) bool { return a >= b },
}

// PassedField is the field that TestLabels gives to the lines that pass.
const PassedField = scratchMark + "passed"

// TestLabels runs a filter that compares labels as numbers. A label that is no number passes, and gives the line
// an error. That is why this is no Where: one on PassedField follows it.
type TestLabels struct {
	labelStage
	// Tests are run from the last. Each says which is next.
	Tests []LabelTest
}

// LabelTest is a Filter, or else a comparison of a label.
type LabelTest struct {
	Filter          *Node
	Label, Relation string
	Unit            Unit
	Bound           float64
	// IfTrue and IfFalse are Pass, Fail, or FirstTest plus the index of an earlier test.
	IfTrue, IfFalse int
}

// Where a LabelTest leads.
const (
	Fail = iota
	Pass
	FirstTest
)

func (*TestLabels) kind() string     { return "test_labels" }
func (s *TestLabels) String() string { return s.kind() }
func (s *TestLabels) walk(c *codec) {
	own := FirstTest
	pb.List(c.Codec, 2, &s.Tests, func(_ *pb.Codec, t *LabelTest) {
		c.optionalNode(1, &t.Filter)
		pb.String(c.Codec, 2, &t.Label)
		pb.String(c.Codec, 3, &t.Relation)
		pb.Uint(c.Codec, 4, &t.Unit)
		bits := math.Float64bits(t.Bound)
		pb.Uint(c.Codec, 5, &bits)
		if c.Decoding() {
			t.Bound = math.Float64frombits(bits)
		}
		pb.Uint(c.Codec, 6, &t.IfTrue)
		pb.Uint(c.Codec, 7, &t.IfFalse)
		if min(t.IfTrue, t.IfFalse) < 0 || max(t.IfTrue, t.IfFalse) >= own || t.Filter == nil && Relations[t.Relation] == nil {
			c.refuse("a label's test is malformed")
		}
		own++
	})
}

func (c *codec) optionalNode(num pb.Number, n **Node) {
	if c.Decoding() || *n != nil {
		pb.Nested(c.Codec, num, func() { c.nodeFields(n) })
	}
}

func (s *TestLabels) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool {
		next := FirstTest + len(s.Tests) - 1
		for next >= FirstTest {
			if t := &s.Tests[next-FirstTest]; t.holds(p, r) {
				next = t.IfTrue
			} else {
				next = t.IfFalse
			}
		}
		p.unset(r, PassedField)
		if next == Pass {
			p.setLabel(r, PassedField, "true")
		}
		return true
	}
}

func (t *LabelTest) holds(p *Pipeline, r *line.Record) bool {
	if t.Filter != nil {
		return p.Match(t.Filter, r)
	}
	text := p.label(r, t.Label)
	if text == "" {
		return false
	}
	p.meter.Spend(len(text))
	number, err := t.Unit.Read(text)
	if err != nil {
		p.failLine(r, "LabelFilterErr", err.Error())
		return true
	}
	return Relations[t.Relation](number, t.Bound)
}

// DropLabels drops the listed labels. With Others it drops all but those, and the line's error.
type DropLabels struct {
	labelStage
	Listed []ListedLabel
	Others bool
}

// ListedLabel is in its list only for the lines that match If, unless that is nil.
type ListedLabel struct {
	Label string
	If    *Node
}

func (*DropLabels) kind() string     { return "drop_labels" }
func (s *DropLabels) String() string { return s.kind() }
func (s *DropLabels) walk(c *codec) {
	pb.List(c.Codec, 2, &s.Listed, func(_ *pb.Codec, l *ListedLabel) {
		pb.String(c.Codec, 1, &l.Label)
		c.optionalNode(2, &l.If)
	})
	pb.Bool(c.Codec, 3, &s.Others)
}

func (s *DropLabels) start(p *Pipeline) func(*line.Record) bool {
	var listed []string
	return func(r *line.Record) bool {
		listed = listed[:0]
		if s.Others {
			listed = append(listed, ErrorLabel, ErrorDetailsLabel)
		}
		for _, l := range s.Listed {
			if l.If == nil || p.Match(l.If, r) {
				listed = append(listed, FieldOfLabel(l.Label))
			}
		}
		p.meter.Spend(len(r.Fields) * len(listed))
		r.Fields = slices.DeleteFunc(r.Fields, func(f line.Field) bool { return slices.Contains(listed, f.Name) != s.Others })
		return true
	}
}
