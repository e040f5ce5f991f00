package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// leadFilter is what a table's count has learnt of the rows that cannot change the groups which lead by an extreme.
type leadFilter struct {
	// behind has the codes of the function's field whose values lie behind the floor.
	behind rowset.Set
	// late has the codes of the first By field whose groups lose a tie with lateFor. It is nil until many rows have tied.
	late    rowset.Set
	lateFor agg.Floor
	// ties counts the rows that have tied with the floor, and been kept, since late was made.
	ties int
}

// A kept row costs about as much as reading tieCost values of a column in order.
const tieCost = 16

// mayLead leaves out the rows that cannot change the leading groups, so that their keys are never read.
func (n *counter) mayLead(c table.Cursor, rows []uint32) []uint32 {
	in, census, floor, filter := n.counts.Stats.Inputs[0], n.counts.censusOf(0), n.counts.Cells.Floor(), &n.leadFilter
	column := &n.columns[in.Field]
	if filter.behind == nil {
		filter.behind = rowset.New(1 + column.entries)
	}
	if filter.ties > n.columns[0].entries/tieCost && !n.counts.Stats.IsBinned(0) {
		filter.late, filter.lateFor, filter.ties = n.lateKeys(c, floor), floor, 0
	}
	codes, open := n.codesOf(c, column.column, rows), 0
	for i, code := range codes {
		if !n.meets(in, rows[i]) {
			code = 0
		}
		if !filter.behind.Has(int(code)) {
			rows[open], codes[open] = rows[i], code
			open++
		}
	}
	keys := n.codesOf(c, n.columns[0].column, rows[:open])
	f, kept := column.read(c, codes[:open]), rows[:0]
	for i, number := range f.numbers {
		value := f.values[number]
		if codes[i] != 0 {
			census.Note(value)
		}
		switch order := floor.Compare(value); {
		case order < 0:
			filter.behind.Add(int(codes[i]))
		case i > 0 && keys[i] == keys[i-1] && codes[i] == codes[i-1] && len(n.counts.Stats.By) == 1: // It only repeats the row before.
		case order > 0 || keys[i] == 0:
			kept = append(kept, rows[i])
		case filter.late == nil || !filter.late.Has(int(keys[i])) || filter.lateFor.Compare(value) > 0:
			kept = append(kept, rows[i])
			filter.ties++
		}
	}
	return kept
}

// lateKeys returns the codes of the first By field whose groups lose a tie with a floor, or nil if none can.
func (n *counter) lateKeys(c table.Cursor, floor agg.Floor) rowset.Set {
	if !floor.SettlesTies() {
		return nil
	}
	column := &n.columns[0]
	late, codes := rowset.New(1+column.entries), packed.Sequence(1 + column.entries)[1:]
	var key []byte
	n.inTurns(len(codes), func(from, to int) {
		for some := range slices.Chunk(codes[from:to], rowsPerStep(n.table.Info())) {
			f := column.read(c, some)
			for i, number := range f.numbers {
				key = agg.AppendKey(key[:0], f.values[number])
				if floor.Precedes(scan.String(key)) {
					late.Add(int(some[i]))
				}
			}
		}
	})
	return late
}
