package sum

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Timelines admits the call, and gathers every group of a plan's aggregate. It returns tooMany if they have more than most steps in all.
func (c *Call) Timelines(plan *query.Plan, step time.Duration, most int, tooMany error) (_ []agg.Timeline, missing func(line.ShardID) string, err error) {
	job, err := c.newStatsJob(Question{Plan: plan, Steps: Steps{Length: step}})
	if err != nil {
		return nil, nil, err
	}
	if err := c.admitCount(job.request); err != nil {
		return nil, nil, err
	}
	t := &timelines{job: job, most: most, tooMany: tooMany, memory: reservation{call: c}}
	lacks, err := c.run(t)
	if err != nil {
		return nil, nil, err
	}
	if c.hasGivenUp() || lacks.lacksGroups {
		return t.all, AllMissing(lacks.missing, ReasonOverdue), nil
	}
	return t.all, lacks.missing, nil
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
