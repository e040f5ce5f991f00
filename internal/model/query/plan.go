package query

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Plan is a query, in the order in which it runs:
//
//	Filter ─▶ Stages ─▶ Aggregate ─▶ Table
//	└───── each node ──────┴─ the gateway ─┘
//
// Nodes compute the Aggregate's states, and the gateway merges them. A plan that has been used is immutable, and safe for concurrent use.
type Plan struct {
	// Filter tests the stored line, so an index can serve it.
	Filter *Node
	// Stages then add fields to the line and test those, in order.
	Stages []LineStage
	// Limit, unless it is 0, is how many lines are kept after the Stages.
	Limit int
	// Ranking, unless it is nil, takes the place of an Aggregate. The gateway sets it to get sorted lines.
	Ranking *Ranking
	// Aggregate, unless it is nil, turns the lines into rows.
	Aggregate *Stats
	// Table works on those rows, in order.
	Table []TableStage

	bytes atomic.Int64
}

// AddFilter keeps only the lines that match, once the stages so far have run.
func (p *Plan) AddFilter(n *Node) {
	if len(p.Stages) == 0 || n.isOfPatterns() { // It tests the line as it was stored.
		p.Filter = AllOf(p.Filter, n)
	} else {
		p.Stages = append(p.Stages, &Where{n})
	}
}

// Lines returns a new plan for the lines that the Aggregate would take.
func (p *Plan) Lines() *Plan { return p.WithFilter(p.Filter) }

// WithFilter is Lines with another Filter.
func (p *Plan) WithFilter(filter *Node) *Plan {
	return &Plan{Filter: filter, Stages: slices.Clone(p.Stages)}
}

// Unfiltered returns a new plan for every line, with the stages that make fields.
func (p *Plan) Unfiltered() *Plan {
	return &Plan{Filter: Everything(), Stages: slices.DeleteFunc(slices.Clone(p.Stages), makesNothing)}
}

func makesNothing(s LineStage) bool { return !s.Makes().All && len(s.Makes().Names) == 0 }

func isConditional(s LineStage) bool { return s.Condition() != nil }

// Conditions lists what a line must match: the Filter, and the conditions of the stages.
func (p *Plan) Conditions() []*Node {
	conditions := []*Node{p.Filter}
	for _, s := range p.Stages {
		if isConditional(s) {
			conditions = append(conditions, s.Condition())
		}
	}
	return conditions
}

// MapLeaves returns a new plan, in each of whose filters each leaf is replaced. It does not enter subqueries.
func (p *Plan) MapLeaves(change func(leaf *Node) *Node) *Plan {
	mapped := &Plan{Filter: p.Filter.MapLeaves(change), Stages: slices.Clone(p.Stages), Limit: p.Limit, Table: slices.Clone(p.Table)}
	for i, s := range mapped.Stages {
		if isConditional(s) {
			mapped.Stages[i] = &Where{s.Condition().MapLeaves(change)}
		}
	}
	if p.Aggregate != nil {
		mapped.Aggregate = p.Aggregate.MapLeaves(change)
	}
	for i, s := range mapped.Table {
		if filtering, ok := s.(interface {
			WithLeaves(func(*Node) *Node) TableStage
		}); ok {
			mapped.Table[i] = filtering.WithLeaves(change)
		}
	}
	return mapped
}

// MapLeaves returns a filter with each leaf replaced.
func (n *Node) MapLeaves(change func(leaf *Node) *Node) *Node {
	if n.IsLeaf() {
		return change(n)
	}
	mapped := &Node{Op: n.Op}
	for _, child := range n.Children {
		mapped.Children = append(mapped.Children, child.MapLeaves(change))
	}
	return mapped
}

// Match reports whether the plan selects r.
func (p *Plan) Match(r *line.Record) bool { return p.match(r, false) }

// MatchWithoutElements is Match with stages that find nothing under a name which leads into an array.
func (p *Plan) MatchWithoutElements(r *line.Record) bool { return p.match(r, true) }

func (p *Plan) match(r *line.Record, withoutElements bool) bool {
	matches := p.Filter.Match(r)
	if !matches || len(p.Stages) == 0 {
		return matches
	}
	own := line.Record{Time: r.Time, Message: r.Message, Fields: slices.Clone(r.Fields)}
	pipeline := p.NewPipeline(nil)
	pipeline.withoutElements = withoutElements
	return pipeline.Run(&own)
}

// FiltersInStages reports whether a line that Filter matches may yet be left out.
func (p *Plan) FiltersInStages() bool { return slices.ContainsFunc(p.Stages, isConditional) }

// MayChange reports whether the stages can change what a filter makes of a line.
func (p *Plan) MayChange(filter *Node) bool {
	read := filter.Fields()
	return slices.ContainsFunc(read.Names, p.MayMake) || read.All && slices.ContainsFunc(p.Stages, func(s LineStage) bool { return !makesNothing(s) })
}

// MayMake reports whether a stage can give a line a field of this name, or an array that the name leads into, or take that away.
func (p *Plan) MayMake(name string) bool {
	return !IsReserved(name) && slices.ContainsFunc(p.Stages, func(s LineStage) bool { return s.Makes().Cover(name) })
}

// Needs returns the stored fields that must be read to run the Stages, and then to know the wanted ones.
func (p *Plan) Needs(wanted Fields) Fields {
	needed := Fields{All: wanted.All, Names: slices.Clone(wanted.Names)}
	for _, s := range p.Stages {
		needed.add(s.Reads())
	}
	return needed
}

// Bytes estimates the memory of the plan, and of what a node prepares from it. It leaves out the automata, which have a bound of their own.
func (p *Plan) Bytes() int {
	if p.bytes.Load() == 0 {
		const leafBytes, encodedBytes, stepBytes, classBytes = 1024, 32, 1024, 16
		encoded, size := p.encode()
		p.bytes.Store(int64(size.leaves*leafBytes + len(encoded)*encodedBytes + size.steps*stepBytes + size.parseCost*classBytes))
	}
	return int(p.bytes.Load())
}

// String spells the plan in our own language, with no ambiguity.
func (p *Plan) String() string {
	parts := []string{p.Filter.String()}
	for _, s := range p.Stages {
		parts = append(parts, s.String())
	}
	if p.Limit > 0 { // It goes before a last fields stage, which ends a subquery.
		parts = slices.Insert(parts, len(parts)-min(len(p.KeptFields()), 1), (&Limit{p.Limit}).String())
	}
	if p.Aggregate != nil {
		parts = append(parts, p.Aggregate.String())
	}
	for _, s := range p.Table {
		parts = append(parts, s.String())
	}
	return strings.Join(parts, " | ")
}
