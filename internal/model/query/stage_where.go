package query

import "github.com/shardlight/shardlight/internal/model/line"

// Where keeps the lines that match a filter, which may test the fields that earlier stages made.
type Where struct{ Filter *Node }

func init() { registerLineStage(func() LineStage { return new(Where) }) }

func (*Where) kind() string    { return "where" }
func (s *Where) walk(c *codec) { c.node(2, &s.Filter) }

func (s *Where) Reads() Fields    { return s.Filter.reads() }
func (*Where) Makes() Fields      { return Fields{} }
func (s *Where) Condition() *Node { return s.Filter }
func (s *Where) String() string   { return "where " + s.Filter.String() }

func (s *Where) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool { return s.Filter.match(r, &p.meter) }
}

func (n *Node) reads() (fields Fields) {
	if n.IsLeaf() { // The pattern of a line with no message is made from its fields.
		return Fields{All: n.Field == "" || n.Op == OfPattern, Names: []string{n.Field}}
	}
	for _, child := range n.Children {
		fields.add(child.reads())
	}
	return fields
}
