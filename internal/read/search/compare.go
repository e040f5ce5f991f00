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
	"github.com/shardlight/shardlight/internal/read/sum"
)

// A comparison asks the query of both ranges, as far as its last stats stage, and joins the rows by group and step.
// The later stages then choose and order rows by their present values, and compute on both.

// maxComparedRows bounds the rows of each range at that point, unless a reply may have more.
const maxComparedRows = 100_000

// compared is resolvedTable, with each row's values from the range that lies so long before.
func (c *Call) compared(q sum.Question, shift time.Duration) (*sum.Table, error) {
	if c.From < math.MinInt64+int64(shift) {
		return nil, errors.New("compare reaches back before the year 1678: give a later from")
	}
	last, grouping, rest := splitAtLastStats(q.Plan)
	now, earlier := q, q
	now.Plan, now.Rows, now.Whole = withTable(q.Plan, grouping), max(q.Rows, maxComparedRows), true
	earlier.Plan, earlier.Rows, earlier.Whole, earlier.Steps.Shift = now.Plan, now.Rows, true, shift
	// A top straight after the only stats picks its groups where they are summed.
	top, afterTop := q.Plan.Leading()
	picked := top > 0 && len(grouping) == 0
	if picked {
		now.Plan, rest = withTable(q.Plan, rest[:len(rest)-len(afterTop)]), afterTop
	}

	// Both ranges are asked at once, so that a shard which is down does not use up the time of one on the other.
	var before *sum.Table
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
				verdict = inner.conclude(before.Missing)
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
	case errors.Is(err, sum.ErrManyRows):
		return nil, fmt.Errorf("compare takes at most %d rows in each range: go by fewer values, or use a longer step", now.Rows)
	case err != nil:
		return nil, err
	case answer.Truncated && len(rest) > 0 && answer.Missing(0) == "": // Rows that are left out for any other reason make every shard missing.
		return nil, sum.ErrTooManyTopSteps
	}
	for _, hint := range verdict.Hints {
		if !slices.Contains(c.valueHints, hint) {
			c.valueHints = append(c.valueHints, api.Hint{Message: "In the earlier range: " + hint.Message})
		}
	}
	rows, cut, err := c.sums().Compare(q, rest, last, answer.Rows, before.Rows, !picked)
	return &sum.Table{Rows: rows, Truncated: answer.Truncated || cut, Missing: c.alsoMissing(answer.Missing, &verdict, "in the earlier range: ")}, err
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

// alsoMissing adds to an answer's missing shards those of another that it rests on. One that the answer does not know stands for all.
func (c *Call) alsoMissing(missing func(line.ShardID) string, other *api.Summary, prefix string) func(line.ShardID) string {
	reasons := map[line.ShardID]string{}
	for _, m := range other.Missing {
		if source, remote := c.sourceOf(m); remote {
			m.Reason = prefix + m.Reason
			c.Fanout.Lacks(source, m)
			continue
		}
		if m.Shard >= c.Shards {
			return sum.AllMissing(missing, prefix+m.Reason)
		}
		reasons[line.ShardID(m.Shard)] = prefix + m.Reason
	}
	return func(shard line.ShardID) string { return cmp.Or(missing(shard), reasons[shard]) }
}
