package search

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

// A comparison asks the query of both ranges, as far as its last stats stage, and joins the rows by group and step.
// The later stages then choose and order rows by their present values, and compute on both.

// maxComparedRows bounds the rows of each range at that point, unless a reply may have more.
const maxComparedRows = 100_000

// compared is resolvedTable, with each row's values from the range that lies so long before.
func (c *Call) compared(q tableQuestion, shift time.Duration) (*tableAnswer, error) {
	if c.From < math.MinInt64+int64(shift) {
		return nil, errors.New("compare reaches back before the year 1678: give a later from")
	}
	last, grouping, rest := splitAtLastStats(q.plan)
	now, earlier := q, q
	now.plan, now.rows, now.whole = withTable(q.plan, grouping), max(q.rows, maxComparedRows), true
	earlier.plan, earlier.rows, earlier.whole, earlier.steps.shift = now.plan, now.rows, true, shift
	// A top straight after the only stats picks its groups where they are summed.
	top, afterTop := q.plan.Leading()
	picked := top > 0 && len(grouping) == 0
	if picked {
		now.plan, rest = withTable(q.plan, rest[:len(rest)-len(afterTop)]), afterTop
	}

	// Both ranges are asked at once, so that a shard which is down does not use up the time of one on the other.
	var before *tableAnswer
	var verdict api.Summary
	var earlierErr error
	var running sync.WaitGroup
	inner, stop := c.inner(c.From-int64(shift), c.To-int64(shift))
	defer stop() // Until then its rows have their memory.
	var bug *contain.Bug
	running.Go(func() {
		bug = contain.Catch(func() {
			before, earlierErr = inner.resolvedTable(earlier)
			if earlierErr == nil {
				verdict = inner.conclude(before.missing)
			} else {
				stop()
			}
		})
	})
	defer running.Wait() // After a panic here, the earlier range must end before its memory goes.
	defer inner.cancel()
	answer, err := c.resolvedTable(now)
	if err != nil {
		inner.cancel()
	}
	c.path.Spent(critpath.Merging, fanout.Now())
	running.Wait()
	if bug != nil {
		panic(bug)
	}
	c.path.Join(inner.path)
	switch err := cmp.Or(err, earlierErr); {
	case errors.Is(err, errManyRows):
		return nil, fmt.Errorf("compare takes at most %d rows in each range: go by fewer values, or use a longer step", now.rows)
	case err != nil:
		return nil, err
	case answer.truncated && len(rest) > 0 && answer.missing(0) == "": // Rows that are left out for any other reason make every shard missing.
		return nil, errTooManyTopSteps
	}
	for _, hint := range verdict.Hints {
		if !slices.Contains(c.valueHints, hint) {
			c.valueHints = append(c.valueHints, api.Hint{Message: "In the earlier range: " + hint.Message})
		}
	}
	run := c.newTableRun(rest, q)
	_ = run.do(func() (err error) { // finish returns the error.
		rows := join(last, answer.rows, before.rows, !picked, run.meter)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = run.add(rows[i].Clone()) // The stages may make it far larger, and count only the rows that they keep.
		}
		return err
	})
	err = run.finish()
	return &tableAnswer{rows: run.Rows, truncated: answer.truncated || run.Cut, missing: alsoMissing(answer.missing, &verdict, "in the earlier range: ", c.Shards)}, err
}

// splitAtLastStats returns a plan's last stats stage, the table stages up to and with that, and those after it.
func splitAtLastStats(plan *query.Plan) (last *agg.Plan, grouping, rest []query.TableStage) {
	for i, stage := range slices.Backward(plan.Table) {
		if regroup, ok := stage.(*agg.Regroup); ok {
			return regroup.Plan, plan.Table[:i+1], plan.Table[i+1:]
		}
	}
	last, _ = agg.NewPlan(plan) // The parser has checked it.
	return last, nil, plan.Table
}

func withTable(plan *query.Plan, stages []query.TableStage) *query.Plan {
	own := plan.Lines()
	own.Aggregate, own.Table = plan.Aggregate, stages
	return own
}

// join gives each row its Before. Where one range has no row, it gets the results of no lines. The groups that have gone are added if withGone is set.
func join(stats *agg.Plan, rows, earlier []*query.Row, withGone bool, meter *query.Meter) []*query.Row {
	type id struct {
		time time.Time
		key  string
	}
	idOf := func(r *query.Row) id {
		meter.Spend(r.Bytes())
		return id{r.Time, stats.KeyOf(r.By)}
	}
	none := func(r *query.Row) []agg.Result {
		meter.Spend(r.Bytes())
		return stats.Results(stats.NewStates(), 0, r.Span)
	}
	gone := make(map[id]*query.Row, len(earlier))
	for _, r := range earlier {
		gone[idOf(r)] = r
	}
	groups := map[string]bool{}
	for _, r := range rows {
		own := idOf(r)
		if before := gone[own]; before != nil {
			r.Before = before.Values
		} else {
			r.Before = stats.Label(none(r))
		}
		groups[own.key] = true
		delete(gone, own)
	}
	for own, before := range gone {
		if withGone || groups[own.key] {
			r := stats.NewRow(before.Time, before.Span, before.By, own.key, none(before))
			r.Before, rows = before.Values, append(rows, r)
		}
	}
	return rows
}

// alsoMissing adds to an answer's missing shards those of another that it rests on. One that the answer does not know stands for all.
func alsoMissing(missing func(line.ShardID) string, other *api.Summary, prefix string, shards int) func(line.ShardID) string {
	reasons := map[line.ShardID]string{}
	for _, m := range other.Missing {
		if m.Shard >= shards {
			return allMissing(missing, prefix+m.Reason)
		}
		reasons[line.ShardID(m.Shard)] = prefix + m.Reason
	}
	return func(shard line.ShardID) string { return cmp.Or(missing(shard), reasons[shard]) }
}
