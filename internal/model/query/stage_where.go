package query

import "github.com/shardlight/shardlight/internal/model/line"

// Where keeps the lines or rows that match a filter, which may test the fields that earlier stages made.
type Where struct{ Filter *Node }

func init() { registerLineStage(func() LineStage { return new(Where) }) }

func (*Where) kind() string    { return "where" }
func (s *Where) walk(c *codec) { c.node(2, &s.Filter) }

func (s *Where) Reads() Fields    { return s.Filter.Fields() }
func (*Where) Makes() Fields      { return Fields{} }
func (s *Where) Condition() *Node { return s.Filter }
func (s *Where) String() string   { return "where " + s.Filter.String() }

func (s *Where) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool { return s.Filter.match(r, &p.meter) }
}

func (*Where) Columns(c Columns) Columns { return c }

// WithLeaves returns the stage with each leaf replaced.
func (s *Where) WithLeaves(change func(*Node) *Node) TableStage {
	return &Where{s.Filter.MapLeaves(change)}
}

func (s *Where) Feed(next RowSink, meter *Meter) RowSink {
	return &whereSink{RowSink: next, filter: s.Filter, reads: s.Reads(), compared: NewComparedColumns(s.Filter), meter: meter}
}

type whereSink struct {
	RowSink
	filter   *Node
	reads    Fields
	compared *ComparedColumns
	meter    *Meter
	record   line.Record // scratch space
}

func (s *whereSink) Add(r *Row) error {
	r.AsLine(&s.record, s.meter)
	s.compared.Note(&s.record, s.meter)
	if err := r.RefuseCutLists(s.reads); err != nil || !s.filter.match(&s.record, s.meter) {
		return err
	}
	return s.RowSink.Add(r)
}

func (s *whereSink) Close() error {
	if err := s.compared.Check(); err != nil {
		return err
	}
	return s.RowSink.Close()
}

// AsLine sets a record to one with the row's columns as its fields, for a filter to test.
func (r *Row) AsLine(record *line.Record, meter *Meter) {
	*record = line.Record{Fields: record.Fields[:0]}
	for name, text := range r.By {
		AddColumn(record, name, text)
	}
	for name, result := range r.Values {
		meter.Spend(result.Bytes())
		if text, ok := result.Text(); ok {
			AddColumn(record, name, text)
		}
	}
}

// AddColumn gives a record one of a row's columns.
func AddColumn(record *line.Record, name, text string) {
	record.Fields = append(record.Fields, line.Field{Name: name, Value: text})
	if name == MessageField {
		record.Message = text
	}
}

// Fields returns those that a filter looks at.
func (n *Node) Fields() (fields Fields) {
	if n.IsLeaf() { // The pattern of a line with no message is made from its fields.
		return Fields{All: n.Field == "" || n.Op == OfPattern, Names: []string{n.Field}}
	}
	for _, child := range n.Children {
		fields.add(child.Fields())
	}
	return fields
}
