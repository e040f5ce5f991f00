package segment

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A count's caller bounds its memory between steps, so no step may take much. A table knows how much reading some rows
// takes, but not what a count makes of them: a value that is stored once may be copied into each row's cell, and stages make new ones.
// So a step adds up the copies that each row may lead to, before it makes them, and leaves the rows past maxMadeBytes for the next.

// One step reads at most maxStepValues values, or about maxStepBytes. It keeps maxMadeBytes of text, and that of one more row.
const maxStepValues, maxStepBytes, maxMadeBytes = 4096, 4 << 20, 1 << 20

func rowsPerStep(info *Info) int { return info.RowsIn(maxStepValues, maxStepBytes) }

// mostRows is how many rows the next step should read.
func (n *counter) mostRows() int {
	most := n.table.Info().RowsIn(cmp.Or(n.likelyRows, maxStepValues), 2*maxMadeBytes)
	if n.plan.query.Ranking != nil {
		most = min(most, 1+maxStepBytes/(1+n.plan.query.OrderBytes()))
	}
	return most
}

// nextRows returns the start of a list, for one step to read.
func (n *counter) nextRows(left []uint32) []uint32 { return left[:min(len(left), n.mostRows())] }

// takeRows also removes them from the list.
func (n *counter) takeRows(left *[]uint32) []uint32 {
	rows := n.nextRows(*left)
	*left = (*left)[len(rows):]
	return rows
}

// noteStep keeps the next step from reading far more rows than it will take.
func (n *counter) noteStep(taken, madeBytes int) {
	if madeBytes >= maxMadeBytes {
		n.likelyRows = taken
	} else {
		n.likelyRows = min(2*n.likelyRows, maxStepValues)
	}
}

// shed lets go of what a step has read, unless that is little. Many counts may be waiting for their next step.
func (n *counter) shed() {
	for i := range n.columns {
		n.columns[i].forgetIfFull()
	}
	if len(n.keys) >= maxMadeBytes {
		n.wanted, n.keys = nil, nil
	}
}

// rowsThatFit returns how many of some rows a step may take. fields has their values, from one of the statistics' Fields on.
func (n *counter) rowsThatFit(rows, firstField int, fields ...fieldValues) (taken int) {
	type copiedField struct {
		fieldValues
		copies int
	}
	var copied []copiedField
	for i, f := range fields {
		if copies := n.counts.Stats.Copies(firstField + i); copies > 0 {
			copied = append(copied, copiedField{f, copies})
		}
	}
	made := 0
	for ; taken < rows && made < maxMadeBytes; taken++ {
		for i := range copied {
			if f := &copied[i]; f.numbers[taken] != 0 {
				made += f.copies * len(f.values[f.numbers[taken]].Text)
			}
		}
	}
	n.noteStep(taken, made)
	return taken
}

// readFields calls visit with each value that the first of some matching rows have for the count's fields, after the stages, and
// returns how many rows that was. It gives the row and the field by their indexes. A value is valid only during the call.
func (n *counter) readFields(c table.Cursor, rows []uint32, visit func(i, field int, value string)) (taken int) {
	names, made := n.counts.fields(), 0
	if len(names) == 0 {
		return len(rows)
	}
	copies := slices.Repeat([]int{1}, len(names))
	for field := 0; n.counts.Stats != nil && field < len(names); field++ {
		copies[field] = max(n.counts.Stats.Copies(field), 1)
	}
	take := func(i int, r *line.Record, _ *query.Pipeline) bool {
		for field, name := range names {
			value, ok := r.Field(name)
			if name == query.MessageField || !ok && n.counts.entersArrays() {
				value, ok = query.MeteredValueOf(r, name, c.Meter())
			}
			if ok {
				made += copies[field] * len(value)
				visit(i, field, value)
			}
		}
		return made < maxMadeBytes
	}
	if slices.ContainsFunc(names, n.plan.query.MayMake) {
		taken = n.plan.runStagesAt(c, query.Fields{Names: names}, rows, nil, take)
	} else {
		taken = readRecords(c, query.Fields{Names: names}, rows, func(i int, r *line.Record) bool { return take(i, r, nil) })
	}
	n.noteStep(taken, made)
	return taken
}
