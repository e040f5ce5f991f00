package sum

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// encodeValues fills a reply from a settled counter, with the largest values that fit the credit, and at least one.
// The values of the request's Only are all given.
func (n *counter) encodeValues(reply *msg.Counts, credit int) error {
	const leastRowBytes = 4
	t, err := n.tally(msg.MaxDictionaryValues)
	if err != nil {
		return err
	}
	if n.limits.only != nil {
		credit = maxSourceBytes
	}
	rows, err := t.largest(max(min(t.values.Len(), credit/leastRowBytes+2), 1))
	if err != nil {
		return err
	}
	rows = slices.DeleteFunc(rows, func(s series) bool { return s.total == 0 })
	absent := series{number: absentSeries, total: t.absent}
	cells := t.cellsOf(append(rows, absent))
	if t.absent > 0 {
		reply.Table = reply.Table.AppendRow("", false, cells(absent))
	}
	reply.Total, reply.MaxUndercount = t.total, n.unlisted
	for i, row := range rows {
		if t.width(row.number) > msg.MaxCountSteps {
			return errTooManySteps
		}
		table := reply.Table.AppendRow(row.value, true, cells(row))
		if len(table) <= credit || i == 0 {
			reply.Table = table
			continue
		}
		if n.limits.only != nil {
			return errTooManySteps
		}
		if all := t.mostBytes(); n.only == nil && all <= maxSourceBytes {
			reply.NeedBytes = all
		}
		reply.MaxUndercount = max(reply.MaxUndercount, row.total)
		break
	}
	reply.WholeRows = reply.MaxUndercount > 0
	return nil
}

// cellsOf returns a function that gives the cells of any of some series, in order. They are good until its next call.
func (t *tally) cellsOf(rows []series) func(series) []msg.Cell {
	if t.steps == nil {
		var one [1]msg.Cell
		return func(s series) []msg.Cell {
			one[0].Count = s.total
			return one[:]
		}
	}
	cells := make(map[int][]msg.Cell, len(rows))
	for _, s := range rows {
		cells[s.number] = nil
	}
	for number, cell := range t.allSteps {
		if own, wanted := cells[number]; wanted {
			cells[number] = append(own, cell)
		}
	}
	return func(s series) []msg.Cell {
		slices.SortFunc(cells[s.number], func(a, b msg.Cell) int { return cmp.Compare(a.Step, b.Step) })
		return cells[s.number]
	}
}

// mostBytes bounds the size of a table with all of the tally's rows.
func (t *tally) mostBytes() int {
	bytes := msg.CountRowBytes(0, t.absent)
	for number := range t.values.Len() {
		bytes += msg.CountRowBytes(len(t.values.Key(number)), t.values.Lines(number))
	}
	if t.steps != nil {
		const cellBytes = 8
		bytes += (t.values.Len()+1)*binary.MaxVarintLen64 + t.steps.Len()*cellBytes
	}
	return bytes
}
