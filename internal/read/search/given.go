package search

import (
	"cmp"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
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
		job, err := c.newStatsJob(tableQuestion{plan: plan, steps: steps{length: step}})
		if err != nil {
			return err
		}
		if err := c.admitCount(job.request); err != nil {
			return err
		}
		t := &timelines{job: job, most: most, tooMany: tooMany, memory: reservation{call: c}}
		defer t.memory.release()
		lacks, err := c.run(t)
		if err != nil {
			return err
		}
		missing := lacks.missing
		if c.gaveUp || lacks.lacksGroups {
			missing = allMissing(missing, reasonOverdue)
		}
		*all = t.all
		return c.Finish(new(c.Fanout.Summary(c.From, missing)))
	}
}

// timelines is the strategy of Timelines.
type timelines struct {
	job *statsJob
	all []agg.Timeline
	// steps counts those in all, of which there may be most.
	steps, most int
	tooMany     error
	bytes       int
	memory      reservation
}

func (t *timelines) first() (*pass, error) {
	return &pass{request: t.job.request, plan: t.job.plan, cells: t}, nil
}

func (t *timelines) reset() { t.all, t.steps, t.bytes = nil, 0, 0 }

func (t *timelines) add(table *agg.Table) error {
	const groupBytes, stepBytes = 400, 128
	for cells := range table.Groups {
		t.steps += len(cells)
		if t.steps > t.most {
			return t.tooMany
		}
		key := table.Key(int(cells[0]))
		by, err := t.job.plan.SplitKey(key)
		if err != nil {
			return err
		}
		own := agg.Timeline{By: by, Steps: table.Steps(cells)}
		t.all, t.bytes = append(t.all, own), t.bytes+groupBytes+len(key)+len(cells)*stepBytes
	}
	if t.bytes > query.MaxHeldBytes {
		return t.tooMany
	}
	return t.memory.grow(t.bytes)
}
