package query

import (
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Extract makes a field of each named group that has a part in an expression's first match.
type Extract struct {
	keepsLines
	// From is the field that has the text, or MessageField.
	From string

	leaf *Node // a Regexp
}

// NewExtract returns the stage for an expression, which it charges to a budget. It reads the message.
func NewExtract(expr string, budget *Budget) (*Extract, error) {
	leaf, err := NewRegexp("", expr, budget)
	if err != nil {
		return nil, err
	}
	s := &Extract{From: MessageField, leaf: leaf}
	return s, s.check()
}

func (s *Extract) check() error {
	names := s.Makes().Names
	switch {
	case len(names) == 0:
		return errors.New(`the expression has no named group to make a field of, such as (?P<order>\S+)`)
	case slices.ContainsFunc(names, IsReserved):
		return errors.New("a group cannot be named time or message")
	}
	return nil
}

func init() { registerLineStage(func() LineStage { return new(Extract) }) }

func (*Extract) kind() string { return "extract" }
func (s *Extract) walk(c *codec) {
	pb.String(c.Codec, 2, &s.From)
	c.node(3, &s.leaf)
	if c.Decoding() && (s.leaf == nil || s.leaf.Op != Regexp || s.check() != nil) {
		c.Fail()
	}
}

func (s *Extract) Reads() Fields { return Fields{Names: []string{s.From}} }
func (s *Extract) Makes() Fields {
	return Fields{Names: slices.DeleteFunc(slices.Clone(s.leaf.expression.re.SubexpNames()), func(name string) bool { return name == "" })}
}
func (s *Extract) String() string { return "extract /" + s.leaf.Value + "/" + spellSource(s.From) }

func (s *Extract) start(p *Pipeline) func(*line.Record) bool {
	finder := &groupFinder{expression: s.leaf.expression}
	return p.reading(s.From, func(r *line.Record, text string) {
		text, places := finder.find(text, &p.meter)
		for i, name := range finder.re.SubexpNames() {
			if places != nil && places[2*i] >= 0 {
				p.set(r, name, text[places[2*i]:places[2*i+1]])
			}
		}
	})
}
