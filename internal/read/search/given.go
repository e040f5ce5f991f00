package search

import (
	"cmp"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A protocol with a language of its own passes these functions to Run.

// Search and Patterns serve the endpoints of their names.
var Search, Patterns = search, patterns

// WithPlan has serve take a plan in place of the q parameter. The plan has no subqueries.
func WithPlan(plan *query.Plan, serve func(*Call) error) func(*Call) error {
	return func(c *Call) error {
		c.given = plan
		return serve(c)
	}
}

// Timelines serves a call that gathers every group of its plan's aggregate, and writes only
// a summary. It returns tooMany if they have more than most steps in all. It takes no rate().
func Timelines(step time.Duration, most int, tooMany error, all *[]agg.Timeline) func(*Call) error {
	return func(c *Call) error {
		plan, err := c.parse()
		if err := cmp.Or(err, c.Range()); err != nil {
			return err
		}
		var missing func(line.ShardID) string
		*all, missing, err = c.sums().Timelines(plan, step, most, tooMany)
		if err != nil {
			return err
		}
		return c.Finish(new(c.Fanout.Summary(c.From, missing)))
	}
}
