package sum

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
)

// With a step, top ranks whole groups. A table's rows are then the groups over the whole range, which are
// trimmed like any rows. Each one that is kept carries the rows of its steps, and the reply has those.

func (t *statsTable) ranksGroups() bool { return t.plan.Top > 0 && t.request.Step > 0 }

// addHighestGroups adds a row for each group, keeps the highest, and gives those their steps.
func (t *statsTable) addHighestGroups(cells *agg.Table) error {
	for own := range cells.Groups {
		for _, cell := range own {
			t.call.Overdue(ValueWork + cells.States(int(cell)).Bytes()/BytesPerWork) // addRow heeds that.
		}
		group := statsRow{key: cells.Key(int(own[0])), results: cells.Results(t.stepper.To.Sub(t.stepper.From), own...), cells: own, width: len(own)}
		if err := t.addRow(group); err != nil {
			return err
		}
	}
	t.trim()
	room := t.maxStepRows()
	for i := range t.rows {
		group := &t.rows[i]
		room -= group.width
		if room < 0 {
			group.steps = nil
			continue
		}
		for _, cell := range group.cells {
			row := t.rowOf(cells, int(cell))
			row.key = "" // The group has it.
			group.steps = append(group.steps, row)
			if t.call.Overdue(2 * ValueWork) {
				return ErrOverdue
			}
		}
	}
	return t.keepRows()
}

// lacksSteps reports whether there was no room for the steps of some of the highest groups.
func (t *statsTable) lacksSteps() bool {
	return t.ranksGroups() && slices.ContainsFunc(t.rows, func(group statsRow) bool { return group.steps == nil })
}

// replyRows returns the trimmed rows, or those of their steps.
func (t *statsTable) replyRows() []statsRow {
	if !t.ranksGroups() {
		return t.rows
	}
	var rows []statsRow
	for _, group := range t.rows {
		for _, row := range group.steps {
			row.key = group.key
			rows = append(rows, row)
		}
	}
	return rows
}
