package sum

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Compare joins the rows that a stats stage gave for two ranges, as join does, and runs the later stages on them. cut says that rows are left out.
func (c *Call) Compare(q Question, stages []query.TableStage, stats *agg.Plan, now, earlier []*query.Row, withGone bool) (rows []*query.Row, cut bool, err error) {
	run := c.newTableRun(stages, q)
	_ = run.do(func() (err error) { // finish returns the error.
		rows := join(stats, now, earlier, withGone, run.meter)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = run.add(rows[i].Clone()) // The stages may make it far larger, and count only the rows that they keep.
		}
		return err
	})
	err = run.finish()
	return run.Rows, run.Cut, err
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
