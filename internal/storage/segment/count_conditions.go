package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A function's condition is matched as a query's filter is, by the index, unless the stages can change its outcome. Then it is tested on each line.

// conditionsOf prepares the conditions of an aggregate, in the order of agg.Plan's. One that depends on the stages is nil.
func conditionsOf(q *query.Plan) (conditions []*node) {
	if q.Aggregate == nil {
		return nil
	}
	for _, f := range q.Aggregate.Functions {
		if f.If != nil && q.MayChange(f.If) {
			conditions = append(conditions, nil)
		} else if f.If != nil {
			conditions = append(conditions, newNode(f.If))
		}
	}
	return conditions
}

// meetConditions notes which of the matching rows meet each condition that the index can serve.
func (n *counter) meetConditions(c table.Cursor, sets *rowset.Arena, rows rowset.Set) {
	for _, condition := range n.plan.conditions {
		met := make(rowset.Set, len(rows))
		if condition != nil && condition.mayMatch(c) {
			copy(met, rows)
			condition.filter(c, sets, met)
		}
		n.met = append(n.met, met)
	}
}

// meetStagedConditions does so for the other conditions, and some of the rows.
func (n *counter) meetStagedConditions(c table.Cursor, rows []uint32) {
	if !slices.Contains(n.plan.conditions, nil) {
		return
	}
	filters := n.counts.Stats.Conditions
	n.plan.runStages(c, query.AllOf(filters...).Fields(), rows, func(i int, r *line.Record, pipeline *query.Pipeline) {
		for k, condition := range n.plan.conditions {
			if condition == nil && pipeline.Match(filters[k], r) {
				n.met[k].Add(int(rows[i]))
			}
		}
	})
}

// meets reports whether a state takes a row.
func (n *counter) meets(in agg.Input, row uint32) bool {
	return in.Condition == agg.None || n.met[in.Condition].Has(int(row))
}
