package search

import (
	"cmp"
	"errors"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Any stats stage can be answered from all its cells, as in cells.go. A plain count has a quicker way while its values
// are few, and some rankings can find their groups without moving the others: see stats_leaders.go and stats_sums.go.

// table admits the call, sums its groups, and runs the plan's table stages on them.
func (c *Call) table(q tableQuestion) (*tableAnswer, error) {
	job, err := c.newStatsJob(q)
	if err != nil {
		return nil, err
	}
	if err := c.admitCount(job.request); err != nil {
		return nil, err
	}
	t, err := job.table()
	if err != nil {
		return nil, err
	}
	answer, err := t.answer()
	c.matched, c.durations = int64(t.lines), t.plan.DurationFields(t.census)
	c.valueHints = append(append(c.valueHints, t.plan.Hints(t.census)...), t.run.hints()...)
	return answer, cmp.Or(err, t.plan.CheckUnits(t.census))
}

// statsJob is what all the tries at one question share.
type statsJob struct {
	call     *Call
	question tableQuestion
	plan     *agg.Plan
	// stages are the table stages after the plan's Top.
	stages  []query.TableStage
	stepper *stepper
	request msg.Count
	// streams says that the table stages take every group as it is summed. Otherwise they take the highest, at the end.
	streams bool
	// bar is set while only the groups of a ranking are summed.
	bar *bar
}

func (c *Call) newStatsJob(q tableQuestion) (*statsJob, error) {
	plan, err := agg.NewPlan(q.plan)
	if err != nil {
		return nil, err
	}
	_, stages := q.plan.Leading()
	if plan.Top == 0 && q.steps.length == 0 {
		plan.Top = q.plan.LeadingRows()
	}
	job := &statsJob{call: c, question: q, plan: plan, stages: stages, stepper: q.steps.stepper(), streams: plan.Top == 0 && (len(stages) > 0 || q.whole)}
	job.request = msg.Count{From: c.From, To: c.To, Step: int64(job.stepper.part), By: strings.Join(plan.Fields[:len(plan.By)], ",")}
	job.request.Broad = c.name == alertName // Nobody is waiting for a rule.
	if !plan.IsPlainCount() {
		job.request.Aggregate = msg.CountStates
	}
	job.request.Plan, err = c.Encode(q.plan)
	return job, err
}

// table finds the rows in the cheapest way that is sure to be right.
func (j *statsJob) table() (*statsTable, error) {
	if j.plan.IsPlainCount() {
		if t, err := j.countedTable(j.plan.Top > 0); !errors.Is(err, errManyCells) {
			return j.orAllGroups(t, err)
		}
	}
	var page msg.CellPage
	extreme, leading := j.leadingExtreme()
	switch {
	case leading.Groups > 0 && len(j.plan.Functions) == 1 && j.request.Step == 0:
		page.Leading = leading
	case leading.Groups > 0 || j.mayRankByLines():
		page.MaxCells = j.fewCells()
	case j.mayRankBySums():
		page.MaxCells = manySums
	}
	t, err := j.summedTable(page, false)
	switch {
	case !errors.Is(err, errManyCells):
		return t, err
	case leading.Groups > 0:
		t, err = j.tableOfExtremes(extreme, leading)
	case j.mayRankByLines():
		t, err = j.tableOfCommonest()
	default:
		t, err = j.tableOfHighestSums()
	}
	if errors.Is(err, errManyCells) {
		return j.summedTable(msg.CellPage{}, false)
	}
	return t, err
}

// summedTable makes the rows from the cells that a page describes. optional is as in a cellQuestion.
func (j *statsJob) summedTable(page msg.CellPage, optional bool) (*statsTable, error) {
	var t *statsTable
	q := cellQuestion{plan: j.plan, request: j.request, stepOf: j.stepper.stepOf, optional: optional}
	q.request.Page = page
	q.begin = func() func(*agg.Table) error {
		t.discard()
		t = j.newTable()
		return t.add
	}
	sum, err := j.call.sumCells(q)
	t.cellSum = sum
	if errors.Is(err, errManyCells) {
		t.discard()
	}
	return t, err
}

// orAllGroups reads every group, if a counted table may lack higher rows. That table stands unless this succeeds or is refused.
func (j *statsJob) orAllGroups(counted *statsTable, err error) (*statsTable, error) {
	if err != nil || !counted.mayLackHigherRows() || j.call.gaveUp {
		return counted, err
	}
	switch all, err := j.summedTable(msg.CellPage{}, true); {
	case errors.Is(err, ErrBusy):
		return nil, err
	case err == nil && j.call.isAsWholeAs(all.cellSum, counted.missing):
		return all, nil
	}
	return counted, j.call.ctx.Err()
}
