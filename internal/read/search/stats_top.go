package search

import "slices"

// With a step, top ranks whole groups. A table's rows are then the groups over the whole range, which are
// trimmed and swept like any rows. Each one that is kept carries the rows of its steps, and the reply has those.

func (t *statsTable) ranksGroups() bool { return t.plan.Top > 0 && t.request.Step > 0 }

// addHighestGroups adds a row for each group, keeps the highest, and gives those their steps.
func (t *statsTable) addHighestGroups() error {
	stepsOf := map[rowID][]int64{}
	for id := range t.groups {
		group := rowID{key: id.key, hasKey: id.hasKey}
		stepsOf[group] = append(stepsOf[group], id.step)
	}
	var parts []rowLines
	for group, steps := range stepsOf {
		parts = parts[:0]
		for _, step := range steps {
			parts = append(parts, t.groups[rowID{step, group.key, group.hasKey}])
		}
		if err := t.addRow(group, t.stepper.to.Sub(t.stepper.from), parts...); err != nil {
			return err
		}
	}
	t.trim()
	room := t.maxStepRows()
	for i := range t.rows {
		group := &t.rows[i]
		// A group from an earlier slice of a sweep has its steps already, and none here.
		steps := stepsOf[group.rowID]
		room -= len(steps) + len(group.steps)
		if room < 0 {
			group.steps = nil
			continue
		}
		for _, step := range steps {
			id := rowID{step, group.key, group.hasKey}
			row, err := t.merged(id, t.spanOf(id), t.groups[id])
			if err != nil {
				return err
			}
			row.key = "" // It points into a reply, which a sweep does not keep.
			group.steps = append(group.steps, row)
		}
	}
	return nil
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
