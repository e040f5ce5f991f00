package sum

import (
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A top by count() is sought as a list of at least leastRanked values, so that it can mostly be proved to lack none.
// A field that stages make keeps the full credit, since a recount would run them again.
const leastRanked = 100

// byCounts is the strategy for a plan with no states, whose rows are a count's values. If the shards'
// first replies lack some groups, it seeks the commonest if it may, and otherwise does not suit.
type byCounts struct {
	job           *statsJob
	seekCommonest bool
}

func (s byCounts) first() (*pass, error) {
	c, counted := s.job.call, s.job.newTable()
	return counted.ofCounts(s.seekCommonest, func() (*pass, error) {
		if !counted.mayLackHigherRows() || c.hasGivenUp() {
			return nil, nil
		}
		all := s.job.newTable().ofCells(msg.CellPage{}, nil)
		all.orElse = func(err error) error {
			if errors.Is(err, admit.ErrBusy) {
				return err
			}
			return c.Context.Err()
		}
		return all, nil
	}), nil
}

// ofCounts returns the pass that fills the table from a count. then names the next pass.
func (t *statsTable) ofCounts(seekCommonest bool, then func() (*pass, error)) *pass {
	p := &pass{request: t.request, limits: FullLimits(MaxValues), take: t.addCounts}
	if t.plan.Top > 0 && t.plan.RanksByLines() && t.request.Step == 0 && !slices.ContainsFunc(t.plan.Fields, t.plan.Query.MayMake) {
		p.limits = FullLimits(max(t.plan.Top, leastRanked))
	}
	p.limits.noRecount = !seekCommonest
	if t.plan.IsPlainCount() { // Nodes then share what they have found with a search for the same lines.
		p.request.Plan, _ = t.plan.Query.Lines().Encode() // It is a part of what has been encoded.
	} else {
		p.request.Aggregate = msg.CountKeys
	}
	p.then = func(o outcome) (*pass, error) {
		t.gaps, t.table = o.gaps, t
		return then()
	}
	return p
}

// addCounts adds the rows of a settled counter.
func (t *statsTable) addCounts(n *counter) error {
	t.unlisted = n.unlisted
	cells, only := t.plan.NewTable(), agg.SetOf(n.only)
	var key []byte
	err := n.eachPart(func(part countPart) error {
		_ = part.table.Rows(&n.cells, func(value []byte, present bool, own []msg.Cell) { // The counter has read the table.
			switch {
			case n.request.Aggregate == msg.CountKeys || n.request.By == "":
				key = append(key[:0], value...)
			case present:
				key = agg.AppendKey(key[:0], &agg.Value{Text: scan.String(value)})
			default:
				key = agg.AppendKey(key[:0], nil)
			}
			wanted := (!present || only == nil || only[string(value)]) && cells.Bytes() <= maxPagerBytes && !t.call.Overdue(ValueWork/4*len(own))
			for _, cell := range own {
				t.lines += cell.Count
				if wanted {
					cells.AddLines(scan.String(key), t.stepper.stepOf(cell.Step), cell.Count)
				}
			}
		})
		switch {
		case t.call.hasGivenUp():
			return ErrOverdue
		case cells.Bytes() > maxPagerBytes:
			return errManyCells
		case cells.Len() > largeTally && !n.large.held:
			return n.grow()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.add(cells)
}
