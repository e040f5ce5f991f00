package search

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (t *statsTable) maxRows() int { return cmp.Or(t.plan.Top, t.maxStepRows()) }

func (t *statsTable) maxStepRows() int { return t.stepper.maxRows(len(t.plan.Functions)) }

// highestFirst orders rows by their first function.
func highestFirst(a, b statsRow) int {
	switch order := query.HighestFirst(a.results[0], b.results[0]); {
	case order != 0:
		return order
	case a.step != b.step:
		return cmp.Compare(a.step, b.step)
	case a.hasKey && !b.hasKey:
		return -1
	case !a.hasKey && b.hasKey:
		return 1
	}
	return strings.Compare(a.key, b.key)
}

// trim keeps the highest rows.
func (t *statsTable) trim() {
	slices.SortFunc(t.rows, highestFirst)
	if len(t.rows) > t.maxRows() {
		t.rows, t.dropped = t.rows[:t.maxRows()], true
	}
}

// truncated reports whether the rows lack one that the query asks for, or may.
func (t *statsTable) truncated() bool {
	if t.plan.Top == 0 {
		return t.dropped || t.unlisted > 0
	}
	return t.mayLackHigherRows() || t.lacksSteps()
}

// mayLackHigherRows reports whether a group that the shards left out may belong among the trimmed rows.
func (t *statsTable) mayLackHigherRows() bool {
	want := t.maxRows()
	surelyHighest := t.plan.RanksByLines() && len(t.rows) == want && t.rows[want-1].results[0].Number >= float64(t.unlisted)
	return t.unlisted > 0 && !surelyHighest
}

// answer gives the table stages the trimmed rows, if they have not taken every row already.
func (t *statsTable) answer() (*tableAnswer, error) {
	for _, row := range t.replyRows() {
		if err := t.pass(row); err != nil {
			return nil, err
		}
	}
	if err := t.run.finish(); err != nil {
		return nil, err
	}
	c := t.call
	c.matched, c.valueHints = int64(t.lines), slices.Concat(c.valueHints, t.plan.Hints(t.census), t.run.hints())
	answer := &tableAnswer{rows: t.run.Rows, truncated: t.truncated() || t.run.Cut, missing: t.missing}
	_, afterTop := t.plan.Query.Leading()
	switch {
	case t.mayLackHigherRows():
		answer.missing = unranked(t.missing)
	case t.lacksSteps() && len(afterTop) > 0:
		return nil, errTooManyTopSteps
	case t.run.outOfRange:
		answer.missing = allMissing(t.missing, reasonOutOfRange)
	}
	return answer, nil
}

var errTooManyTopSteps = errors.New("the groups that top keeps have too many steps for the stages after it: use a longer step, or a smaller top")

// pass gives a finished row to the table stages.
func (t *statsTable) pass(row statsRow) (err error) {
	by, tie := map[string]string{}, "\x01"
	if row.hasKey {
		tie = "\x00" + row.key
	}
	if t.request.Aggregate == msg.CountStates {
		by, err = t.plan.SplitKey([]byte(row.key))
	} else if row.hasKey {
		by[t.request.By] = tie[1:] // The key points into a reply.
	}
	if err != nil {
		return err
	}
	return t.run.add(t.plan.NewRow(t.stepper.timeOf(row.step), t.spanOf(row.rowID), by, tie, row.results))
}

func (t *statsTable) spanOf(id rowID) time.Duration {
	return t.stepper.spanOf(t.stepper.timeOf(id.step))
}
