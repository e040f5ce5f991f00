package agg

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Regroup is a stats stage that follows another. It is a query.TableStage, which takes each row as a line. Each step stays apart.
type Regroup struct{ Plan *Plan }

// NewRegroup prepares the stage.
func NewRegroup(stats *query.Stats) (*Regroup, error) {
	plan, err := NewPlan(&query.Plan{Aggregate: stats})
	if err != nil {
		return nil, err
	}
	if plan.NeedsKeys {
		return nil, errors.New("first, last and functions of time take lines, so they belong in the first stats")
	}
	return &Regroup{plan}, nil
}

func (s *Regroup) String() string                      { return s.Plan.String() }
func (s *Regroup) Columns(query.Columns) query.Columns { return s.Plan.Columns() }

// WithLeaves returns the stage with each leaf of its conditions replaced.
func (s *Regroup) WithLeaves(change func(*query.Node) *query.Node) query.TableStage {
	mapped, _ := NewRegroup(s.Plan.MapLeaves(change)) // Its functions are the same.
	return mapped
}

// Over returns the stage for one answer, whose range has some length. Without steps, a stage that
// goes by nothing gives a row even if it takes none. census is told of the values that the stage meets.
func (s *Regroup) Over(stepped bool, whole time.Duration, census *[]Census) query.TableStage {
	return &regrouping{Regroup: s, stepped: stepped, whole: whole, census: census}
}

// Feed is for rows with steps.
func (s *Regroup) Feed(next query.RowSink) query.RowSink {
	return s.Over(true, 0, new([]Census)).Feed(next)
}

type regrouping struct {
	*Regroup
	stepped bool
	whole   time.Duration
	census  *[]Census

	next   query.RowSink
	groups map[groupID]*group
	bytes  int
	// errors has, for each of the plan's Fields, the largest Error that a row had there.
	errors []float64
	record line.Record
}

type groupID struct {
	time time.Time
	key  string
}

type group struct {
	states States
	rows   uint64
	span   time.Duration
}

func (r regrouping) Feed(next query.RowSink) query.RowSink {
	r.next, r.groups, r.errors = next, map[groupID]*group{}, make([]float64, len(r.Plan.Fields))
	*r.census = make([]Census, len(r.Plan.Fields))
	return &r
}

func (r *regrouping) Add(row *query.Row) error {
	p, values := r.Plan, make([]*Value, len(r.Plan.Fields))
	for i, name := range p.Fields {
		if text, ok := row.Text(name); ok {
			values[i], r.errors[i] = &Value{Text: text}, max(r.errors[i], row.Values[name].Error)
		}
	}
	var key []byte
	for i := range p.By {
		key = AppendKey(key, p.GroupOf(i, values[i]))
	}
	g := r.groupOf(groupID{row.Time, string(key)}, row.Span)
	g.rows++
	if len(p.Conditions) > 0 {
		row.AsLine(&r.record)
	}
	r.bytes -= g.states.Bytes()
	for slot, in := range p.Inputs {
		switch {
		case in.Condition != None && !p.Conditions[in.Condition].Match(&r.record):
		case in.Field == None:
			g.states[slot].Add(nil, 1)
		case values[in.Field] != nil:
			g.states[slot].Add(values[in.Field], 1)
			if p.IsNumeric(slot) {
				(*r.census)[in.Field].Note(values[in.Field])
			}
		}
	}
	r.bytes += g.states.Bytes()
	if r.bytes > query.MaxHeldBytes {
		return query.ErrRowsTooLarge
	}
	return nil
}

func (r *regrouping) groupOf(id groupID, span time.Duration) *group {
	g := r.groups[id]
	if g == nil {
		g = &group{states: r.Plan.NewStates(), span: span}
		r.groups[id], r.bytes = g, r.bytes+64+len(id.key)+g.states.Bytes()
	}
	return g
}

func (r *regrouping) Close() error {
	p := r.Plan
	if len(p.By) == 0 && !r.stepped {
		r.groupOf(groupID{}, r.whole)
	}
	for id, g := range r.groups {
		results := p.Results(g.states, g.rows, g.span)
		for i, f := range p.Functions {
			if results[i].Valid && p.columns[i].takes == numbers {
				results[i].Error += r.errors[slices.Index(p.Fields, f.Field)]
			}
		}
		by, err := p.SplitKey([]byte(id.key))
		if err != nil {
			return err
		}
		if err := r.next.Add(p.NewRow(id.time, g.span, by, id.key, results)); err != nil {
			return err
		}
	}
	return r.next.Close()
}
