package agg

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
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
func (s *Regroup) Feed(next query.RowSink, meter *query.Meter) query.RowSink {
	return s.Over(true, 0, new([]Census)).Feed(next, meter)
}

type regrouping struct {
	*Regroup
	stepped bool
	whole   time.Duration
	census  *[]Census

	next     query.RowSink
	meter    *query.Meter
	reads    query.Fields
	compared []*query.ComparedColumns
	table    *Table
	// steps lists those of the rows, and stepOf has the index of each by its start.
	steps  []rowStep
	stepOf map[time.Time]int64
	// errors has, for each of the plan's Fields, the largest Error that a row had there.
	errors []float64
	// These three are for the row at hand.
	record line.Record
	values []*Value
	key    []byte
}

type rowStep struct {
	start time.Time
	span  time.Duration
}

func (r regrouping) Feed(next query.RowSink, meter *query.Meter) query.RowSink {
	r.next, r.meter, r.table, r.stepOf = next, meter, r.Plan.NewTable(), map[time.Time]int64{}
	r.errors, r.values = make([]float64, len(r.Plan.Fields)), make([]*Value, len(r.Plan.Fields))
	r.reads = (&query.Node{Op: query.And, Children: r.Plan.Conditions}).Fields()
	r.reads.Names = append(r.reads.Names, r.Plan.Fields...)
	for _, condition := range r.Plan.Conditions {
		r.compared = append(r.compared, query.NewComparedColumns(condition))
	}
	*r.census = make([]Census, len(r.Plan.Fields))
	return &r
}

func (r *regrouping) Add(row *query.Row) error {
	if err := row.RefuseCutLists(r.reads); err != nil {
		return err
	}
	p, values := r.Plan, r.values
	clear(values)
	for i, name := range p.Fields {
		if text, ok := row.Text(name); ok {
			r.meter.Spend(len(text))
			values[i], r.errors[i] = &Value{Text: text, Meter: r.meter}, max(r.errors[i], row.Values[name].Error)
		}
	}
	r.key = r.key[:0]
	for i := range p.By {
		r.key = AppendKey(r.key, p.GroupOf(i, values[i]))
		if len(r.key) > query.MaxHeldBytes/4 { // It is yet to be copied three times.
			return query.ErrRowsTooLarge
		}
	}
	cell := r.table.AddLines(scan.String(r.key), r.stepFor(row.Time, row.Span), 1)
	if len(p.Conditions) > 0 {
		row.AsLine(&r.record, r.meter)
	}
	for _, compared := range r.compared {
		compared.Note(&r.record, r.meter)
	}
	for slot, in := range p.Inputs {
		switch {
		case r.table.Bytes() > query.MaxHeldBytes:
		case in.Condition != None && !p.Conditions[in.Condition].MatchLine(&r.record, r.meter):
		case in.Field == None:
			r.table.Add(cell, slot, nil, 1)
		case values[in.Field] != nil:
			r.meter.Spend(query.ColumnWork + len(values[in.Field].Text))
			r.table.Add(cell, slot, values[in.Field], 1)
			if p.IsNumeric(slot) {
				(*r.census)[in.Field].Note(values[in.Field])
			}
		}
	}
	if r.table.Bytes() > query.MaxHeldBytes {
		return query.ErrRowsTooLarge
	}
	return nil
}

func (r *regrouping) stepFor(start time.Time, span time.Duration) int64 {
	step, known := r.stepOf[start]
	if !known {
		step = int64(len(r.steps))
		r.stepOf[start], r.steps = step, append(r.steps, rowStep{start, span})
	}
	return step
}

func (r *regrouping) Bytes() int { return r.table.Bytes() + r.next.Bytes() }

func (r *regrouping) Close() error {
	for _, compared := range r.compared {
		if err := compared.Check(); err != nil {
			return err
		}
	}
	p := r.Plan
	if len(p.By) == 0 && !r.stepped {
		r.table.AddLines("", r.stepFor(time.Time{}, r.whole), 0)
	}
	for cell := range r.table.All {
		step, key := r.steps[r.table.Step(cell)], r.table.Key(cell)
		r.meter.Spend(r.table.CellBytes(cell))
		results := r.table.Results(step.span, int32(cell))
		for i, f := range p.Functions {
			if results[i].Valid && p.columns[i].takes == numbers {
				results[i].Error += r.errors[slices.Index(p.Fields, f.Field)]
			}
		}
		by, err := p.SplitKey(key)
		if err != nil {
			return err
		}
		if err := r.next.Add(p.NewRow(step.start, step.span, by, key, results)); err != nil {
			return err
		}
	}
	r.table, r.key = p.NewTable(), nil // A later stage may hold as much again.
	return r.next.Close()
}
