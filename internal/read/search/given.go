package search

import (
	"errors"
	"time"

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

// Rows serves a call that gives take every row of its plan's aggregate, and writes only a summary. With more than most rows, it returns tooMany.
func Rows(step time.Duration, most int, tooMany error, take func([]*query.Row)) func(*Call) error {
	return func(c *Call) error {
		plan, err := c.parse()
		if err := errors.Join(err, c.Range()); err != nil {
			return err
		}
		span := steps{from: time.Unix(0, c.From), to: time.Unix(0, c.To), length: step}
		answer, err := c.table(tableQuestion{plan: plan, steps: span, rows: most, whole: true})
		if errors.Is(err, errManyRows) {
			return tooMany
		} else if err != nil {
			return err
		}
		if c.gaveUp || answer.truncated {
			answer.missing = allMissing(answer.missing, reasonOverdue)
		}
		take(answer.rows)
		return c.Finish(new(c.Fanout.Summary(c.From, answer.missing)))
	}
}
