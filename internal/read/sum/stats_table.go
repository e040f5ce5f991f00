package sum

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// statsTable turns the summed cells of one try into rows. It keeps the highest, or else passes each to the table stages.
type statsTable struct {
	*statsJob
	outcome
	// run takes the finished rows.
	run  *tableRun
	rows []statsRow
	// dropped says that a row has been left out.
	dropped bool
	// unlisted is the most lines of a group that the shards left out, or 0 if they left out none.
	unlisted uint64
	// bar is set if only the groups of a ranking are summed, and atBar counts those that reach it.
	bar   *bar
	atBar int
	// memory is that of the rows.
	memory reservation
	// compared watches the rows for a first where, and record is scratch space for that.
	compared *query.ComparedColumns
	record   line.Record
}

type statsRow struct {
	step    int64
	key     string
	results []agg.Result
	// textOrder is set if the first result is text, whose place would take long to work out for each comparison.
	textOrder string
	// If top ranks groups over the whole range, the row itself is not in the reply, but those of its steps are.
	// cells has the group's cells while their table is at hand, and width counts them. steps is nil if there is no room for their rows.
	cells []int32
	width int
	steps []statsRow
}

// maxStatsValues bounds the results of a reply with steps, over all its functions.
const maxStatsValues = 200_000

func (j *statsJob) newTable() *statsTable {
	return &statsTable{statsJob: j, run: j.call.newTableRun(j.stages, j.question), memory: reservation{call: j.call}}
}

func (t *statsTable) reset() {
	t.memory.release()
	t.run.memory.release()
	bar := t.bar
	*t = *t.newTable()
	t.bar = bar
}

// add takes whole groups that it has not had before.
func (t *statsTable) add(cells *agg.Table) error {
	if len(t.plan.By) == 0 && t.request.Step == 0 {
		cells.AddLines("", 0, 0) // so that no lines read as a count of 0
	}
	t.countAtBar(cells)
	if t.ranksGroups() {
		return t.addHighestGroups(cells)
	}
	for cell := range cells.All {
		if t.isTooLow(cells, cell) {
			continue
		}
		if err := t.addRow(t.rowOf(cells, cell)); err != nil {
			return err
		}
	}
	return t.keepRows()
}

// isTooLow reports whether addRow would surely drop a cell's row, which then need not be made.
func (t *statsTable) isTooLow(cells *agg.Table, cell int) bool {
	return t.dropped && !t.call.Overdue(ValueWork+cells.States(cell).Bytes()/BytesPerWork) &&
		cells.RanksBelow(t.spanOf(cells.Step(cell)), cell, t.rows[t.maxRows()-1].results[0])
}

func (t *statsTable) rowOf(cells *agg.Table, cell int) statsRow {
	t.call.Overdue(cells.States(cell).Bytes() / BytesPerWork) // The caller heeds that.
	return statsRow{step: cells.Step(cell), key: cells.Key(cell), results: cells.Results(t.spanOf(cells.Step(cell)), int32(cell))}
}

func (t *statsTable) addRow(row statsRow) error {
	switch {
	case t.call.Overdue(4*ValueWork + len(row.key)/BytesPerWork):
		return ErrOverdue
	case t.streams:
		return t.pass(row)
	case row.results[0].Texts != nil:
		row.textOrder = string(row.results[0].AppendHighestFirst(nil))
		t.call.Overdue(len(row.textOrder) / 4) // The next row heeds that.
	}
	if t.dropped && t.highestFirst(row, t.rows[t.maxRows()-1]) > 0 {
		return nil
	}
	t.rows = append(t.rows, row)
	if len(t.rows) > 2*t.maxRows() {
		t.trim()
	}
	return nil
}

// trim keeps the highest rows.
func (t *statsTable) trim() {
	slices.SortFunc(t.rows, t.highestFirst)
	if len(t.rows) > t.maxRows() {
		t.rows, t.dropped = slices.Delete(t.rows, t.maxRows(), len(t.rows)), true
	}
}

// keepRows trims the rows, and gives them memory of their own, so that the table of their cells can be freed.
func (t *statsTable) keepRows() error {
	const rowBytes = 96
	t.trim()
	bytes, keys := 0, map[string]string{}
	for i := range t.rows {
		row := &t.rows[i]
		own, copied := keys[row.key]
		if !copied {
			own = strings.Clone(row.key)
			keys[own], bytes = own, bytes+len(own)
		}
		row.key, row.cells, bytes = own, nil, bytes+len(row.textOrder)+rowBytes*(1+len(row.steps))
		for _, result := range row.results {
			bytes += result.Bytes()
		}
		for _, step := range row.steps {
			for _, result := range step.results {
				bytes += result.Bytes()
			}
		}
	}
	if bytes > query.MaxHeldBytes {
		return query.ErrRowsTooLarge
	}
	return t.memory.grow(bytes)
}
