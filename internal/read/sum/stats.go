package sum

import (
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Question asks for the statistics of the call's range.
type Question struct {
	// Plan has no subqueries left. Without an Aggregate it means count().
	Plan  *query.Plan
	Steps Steps
	// Rows is the most to give. Whole says that none may be left out, so that any more are ErrManyRows.
	Rows  int
	Whole bool
}

// Table is the rows that a question's table stages gave.
type Table struct {
	Rows []*query.Row
	// Truncated says that rows are left out.
	Truncated bool
	// Missing says why a source did not answer, or is "" if it did.
	Missing func(line.ShardID) string
	// Lines is about how many matched, and Durations are the fields that were read as seconds.
	Lines     int64
	Durations []string
	// Hints tell of values that were left out or mixed.
	Hints []api.Hint
}

// Table admits the call, sums its groups, and runs the plan's table stages on them.
func (c *Call) Table(q Question) (*Table, error) {
	job, err := c.newStatsJob(q)
	if err != nil {
		return nil, err
	}
	if err := c.admitCount(job.request); err != nil {
		return nil, err
	}
	lacks, err := c.run(job.strategies()...)
	if err != nil {
		return nil, err
	}
	t := job.table
	t.gaps = lacks
	answer, err := t.answer()
	if err != nil {
		return nil, err
	}
	answer.Lines, answer.Durations = int64(t.lines), t.plan.DurationFields(t.census)
	answer.Hints = append(t.plan.Hints(t.census), t.run.hints()...)
	return answer, t.plan.CheckUnits(t.census)
}

// statsJob is what all the strategies for one question share.
type statsJob struct {
	call     *Call
	question Question
	plan     *agg.Plan
	// stages are the table stages after the plan's Top.
	stages  []query.TableStage
	stepper *stepper
	request msg.Count
	// streams says that the table stages take every group as it is summed. Otherwise they take the highest, at the end.
	streams bool
	// table is that of the last pass that has ended.
	table *statsTable
}

func (c *Call) newStatsJob(q Question) (*statsJob, error) {
	plan, err := agg.NewPlan(q.Plan)
	if err != nil {
		return nil, err
	}
	_, stages := q.Plan.Leading()
	if plan.Top == 0 && q.Steps.Length == 0 {
		plan.Top = q.Plan.LeadingRows()
	}
	job := &statsJob{call: c, question: q, plan: plan, stages: stages, stepper: q.Steps.stepper(), streams: plan.Top == 0 && (len(stages) > 0 || q.Whole)}
	job.request = msg.Count{From: c.From, To: c.To, Step: int64(job.stepper.part), By: strings.Join(plan.Fields[:len(plan.By)], ",")}
	job.request.Broad = c.Unwatched
	if !plan.IsPlainCount() {
		job.request.Aggregate = msg.CountStates
	}
	job.request.Plan, err = q.Plan.Encode()
	return job, err
}

// strategies lists the ways to the rows, the cheapest first. The last suits any lines.
func (j *statsJob) strategies() (list []strategy) {
	if j.plan.IsPlainCount() {
		list = append(list, byCounts{j, j.plan.Top > 0})
	}
	// A ranking can find its groups without moving the others, which pays once the shards have many cells.
	few := byCells{j, msg.CellPage{MaxCells: j.fewCells()}}
	switch extreme, leading := j.leadingExtreme(); {
	case leading.Groups > 0 && len(j.plan.Functions) == 1 && j.request.Step == 0:
		list = append(list, byCells{j, msg.CellPage{Leading: leading}}, byExtreme{j, extreme, leading})
	case leading.Groups > 0:
		list = append(list, few, byExtreme{j, extreme, leading})
	case j.mayRankByLines() && len(j.plan.Inputs) == 0:
		list = append(list, few, byCounts{j, true})
	case j.mayRankByLines():
		list = append(list, few, byCommonest{j})
	case j.mayRankBySums():
		list = append(list, byCells{j, msg.CellPage{MaxCells: manySums}}, byCeilings{j})
	}
	return append(list, byCells{job: j})
}

// byCells is the strategy that makes the rows from all the cells that a page describes.
type byCells struct {
	job  *statsJob
	page msg.CellPage
}

func (s byCells) first() (*pass, error) { return s.job.newTable().ofCells(s.page, nil), nil }

// ofCells returns the pass that fills the table from the cells that a page describes. then, which may be nil, names the next pass.
func (t *statsTable) ofCells(page msg.CellPage, then func() (*pass, error)) *pass {
	p := &pass{request: t.request, cells: t, plan: t.plan, stepOf: t.stepper.stepOf}
	p.request.Page = page
	p.then = func(o outcome) (*pass, error) {
		t.outcome, t.table = o, t
		if then == nil {
			return nil, nil
		}
		return then()
	}
	return p
}
