package sum

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

func (j *statsJob) maxRows() int { return cmp.Or(j.plan.Top, j.maxStepRows()) }

func (j *statsJob) maxStepRows() int { return j.stepper.MaxRows(len(j.plan.Functions)) }

// highestFirst orders rows by their first function.
func (j *statsJob) highestFirst(a, b statsRow) int {
	switch order := a.compareFirst(b); {
	case order != 0:
		return order
	case a.step != b.step:
		return cmp.Compare(a.step, b.step)
	}
	aRank, aText := j.tieOf(a.key)
	bRank, bText := j.tieOf(b.key)
	return cmp.Or(strings.Compare(aRank, bRank), strings.Compare(aText, bText))
}

func (r statsRow) compareFirst(other statsRow) int {
	if r.textOrder != "" && other.textOrder != "" {
		return strings.Compare(r.textOrder, other.textOrder)
	}
	return query.HighestFirst(r.results[0], other.results[0])
}

// tieOf returns the two parts of what settles a tie between groups. A plain count goes by its values, as /api/v1/count does, and then has the lines with none.
func (j *statsJob) tieOf(key string) (rank, text string) {
	if !j.plan.IsPlainCount() {
		return "", key
	}
	if value, present := agg.FirstOfKey(key); present {
		return "\x00", value
	}
	return "\x01", ""
}

// truncated reports whether the rows lack one that the query asks for, or may.
func (t *statsTable) truncated() bool {
	if t.plan.Top == 0 {
		return t.dropped || t.unlisted > 0 || t.lacksGroups
	}
	return t.mayLackHigherRows() || t.lacksSteps()
}

// mayLackHigherRows reports whether a group that was not summed may belong among the trimmed rows.
func (t *statsTable) mayLackHigherRows() bool {
	want := t.maxRows()
	surelyHighest := t.plan.RanksByLines() && len(t.rows) == want && t.rows[want-1].results[0].Number >= float64(t.unlisted)
	return t.lacksGroups || t.unlisted > 0 && !surelyHighest
}

// answer gives the table stages the trimmed rows, if they have not taken every row already.
func (t *statsTable) answer() (*Table, error) {
	t.trim() // The time may have run out before that.
	for _, row := range t.replyRows() {
		if t.pass(row) != nil {
			break // finish returns the error.
		}
	}
	if err := t.run.finish(); err != nil {
		return nil, err
	}
	answer := &Table{Rows: t.run.Rows, Truncated: t.truncated() || t.run.Cut, Missing: t.missing}
	_, afterTop := t.plan.Query.Leading()
	switch {
	case t.mayLackHigherRows():
		answer.Missing = unranked(t.missing)
	case t.lacksSteps() && len(afterTop) > 0:
		return nil, ErrTooManyTopSteps
	case t.run.outOfRange:
		answer.Missing = AllMissing(t.missing, ReasonOutOfRange)
	}
	t.rows = nil
	t.memory.release()
	return answer, nil
}

var ErrTooManyTopSteps = errors.New("the groups that top keeps have too many steps for the stages after it: use a longer step, or a smaller top")

// pass gives a finished row to the table stages.
func (t *statsTable) pass(row statsRow) error {
	return t.run.do(func() error {
		t.run.meter.Spend(len(row.key))
		if t.failsWhere(row) {
			return nil
		}
		by, err := t.plan.SplitKey(row.key)
		if err != nil {
			return err
		}
		rank, text := t.tieOf(row.key)
		return t.run.add(t.plan.NewRow(t.stepper.timeOf(row.step), t.spanOf(row.step), by, rank+text, row.results))
	})
}

// failsWhere reports whether the first table stage is a where that would drop a row. That takes a fraction of the time that making a query.Row does.
func (t *statsTable) failsWhere(row statsRow) bool {
	if len(t.stages) == 0 {
		return false
	}
	where, ok := t.stages[0].(*query.Where)
	if !ok {
		return false
	}
	t.record = line.Record{Fields: t.record.Fields[:0]}
	err := t.plan.EachOfKey(row.key, func(name, value string) { query.AddColumn(&t.record, name, value) })
	for i, result := range row.results {
		if result.IsCut() {
			return false // The stage itself may refuse that.
		}
		t.run.watch(result)
		t.run.meter.Spend(result.Bytes())
		if text, ok := result.Text(); ok {
			query.AddColumn(&t.record, t.plan.Functions[i].Label, text)
		}
	}
	if t.compared == nil {
		t.compared = query.NewComparedColumns(where.Filter)
	}
	isNews := t.compared.Note(&t.record, t.run.meter) // The stage must see such a row, to know what it may refuse.
	return err == nil && !isNews && !where.Filter.MatchLine(&t.record, t.run.meter)
}

func (j *statsJob) spanOf(step int64) time.Duration { return j.stepper.spanOf(j.stepper.timeOf(step)) }
