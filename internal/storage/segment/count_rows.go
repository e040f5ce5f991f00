package segment

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// codedRows are some rows, with their codes in each of the fields that statistics read.
type codedRows struct {
	rows  []uint32
	codes [][]uint32
}

// The rows of a field with over manyKeys values are taken in the order of its codes, up to maxOrderedCodes
// of all fields at a time. Each key is then spelled and looked up once, and not once for each of its lines.
const manyKeys, maxOrderedCodes = maxStepValues, 2 << 20

// addCodedRows takes some of the rows that have each field in its own column, if at all.
func (n *counter) addCodedRows(c table.Cursor) {
	if len(n.read.rows) == 0 {
		n.readCodes(c)
	}
	rows := n.nextRows(n.read.rows)
	if len(rows) == 0 {
		return
	}
	fields := make([]fieldValues, len(n.columns))
	for i := range fields {
		fields[i] = n.columns[i].read(c, n.read.codes[i][:len(rows)])
	}
	rows = rows[:n.rowsThatFit(len(rows), 0, fields...)]
	n.read.rows = n.read.rows[len(rows):]
	for i := range fields {
		fields[i].numbers, n.read.codes[i] = fields[i].numbers[:len(rows)], n.read.codes[i][len(rows):]
	}
	n.addValues(c, rows, fields, false)
}

// readCodes moves some of the coded rows to those that have been read.
func (n *counter) readCodes(c table.Cursor) {
	widest := agg.None
	for i := range n.counts.Stats.By {
		if entries := n.columns[i].entries; entries > manyKeys && (widest == agg.None || entries > n.columns[widest].entries) {
			widest = i
		}
	}
	read := &n.read
	switch {
	case n.counts.Cells.Leading.Groups > 0:
		read.rows, widest = n.mayLead(c, n.takeRows(&n.coded)), agg.None
	case widest == agg.None:
		read.rows = n.takeRows(&n.coded)
	default:
		read.rows = n.coded[:min(len(n.coded), maxOrderedCodes/len(n.columns))]
		n.coded = n.coded[len(read.rows):]
	}
	read.codes = read.codes[:0]
	for i := range n.columns {
		read.codes = append(read.codes, n.codesOf(c, n.columns[i].column, read.rows))
	}
	if widest != agg.None {
		order := n.orderOf(read.codes[widest], n.columns[widest].entries)
		read.rows = n.pick(read.rows, order)
		for i := range read.codes {
			read.codes[i] = n.pick(read.codes[i], order)
		}
	}
}

// mayBeWanted leaves out most rows of the groups that a table with Only or Partitions does not take, by the hashes of a field with many values.
func (n *counter) mayBeWanted(c table.Cursor, sets *rowset.Arena, rows rowset.Set) rowset.Set {
	stats := n.counts.Stats
	for k, by := range stats.By {
		column := columnOrNone(c, by.Field)
		if column == noColumn || column == table.Message || c.Columns()[column].Entries <= manyKeys || stats.IsBinned(k) || agg.FoldsCase(by.Field) {
			continue
		}
		isWanted, wanted, kept := n.wantedHashes(by), rowset.New(1+c.Columns()[column].Entries), sets.New(64*len(rows))
		wanted.Add(0)
		for entry, hash := range hashesOfRows(c, column, rows) {
			if isWanted(hash) {
				wanted.Add(entry + 1)
			}
		}
		var codes packed.Values
		n.inTurns(64*len(rows), func(from, to int) {
			for lane := from / 64; lane < to/64; lane++ {
				if rows[lane] != 0 {
					laneCodes(c, column, lane, rows[lane], &codes)
				}
				for mask := rows[lane]; mask != 0; mask &= mask - 1 {
					if wanted.Has(int(codes[bits.TrailingZeros64(mask)&63])) {
						kept[lane] |= mask & -mask
					}
				}
			}
		})
		return kept
	}
	return rows
}

// wantedHashes returns a test that the hash of each wanted group's value of one field passes, and few others do.
func (n *counter) wantedHashes(by query.Group) func(hash uint64) bool {
	cells := n.counts.Cells
	if cells.Only == nil {
		return func(hash uint64) bool { return cells.Partitions.Has(agg.PartitionOf(hash)) }
	}
	var values []string
	for key := range cells.Only {
		fields, _ := n.counts.Stats.SplitKey(key) // A malformed key is that of no row.
		values = append(values, fields[by.Name])
	}
	sieve := NewSieveOf(values)
	return func(hash uint64) bool { return sieve.passes(uint32(hash), 0) }
}

// inTurns calls work with consecutive ranges of so many items, and pauses between them.
func (n *counter) inTurns(items int, work func(from, to int)) {
	const atOnce, workEach = 8 << 10, 8
	meter := query.Meter{Pause: n.plan.pause}
	for from := 0; from < items; from += atOnce {
		to := min(from+atOnce, items)
		work(from, to)
		meter.Spend(workEach * (to - from))
	}
}

// codesOf returns the codes of some rows in a column, which may be noColumn.
func (n *counter) codesOf(c table.Cursor, column int, rows []uint32) []uint32 {
	codes := make([]uint32, len(rows))
	if column != noColumn {
		n.inTurns(len(rows), func(from, to int) { c.Codes(column, rows[from:to], codes[from:to]) })
	}
	return codes
}

func (n *counter) pick(list, order []uint32) []uint32 {
	picked := make([]uint32, len(order))
	n.inTurns(len(order), func(from, to int) {
		for i, at := range order[from:to] {
			picked[from+i] = list[at]
		}
	})
	return picked
}

// orderOf returns the indexes of some codes of a column with so many entries, sorted by code.
func (n *counter) orderOf(codes []uint32, entries int) []uint32 {
	if len(codes) < entries/16 {
		order := packed.Sequence(len(codes))
		packed.SortBy(order, codes)
		return order
	}
	next, order := make([]uint32, entries+2), make([]uint32, len(codes))
	n.inTurns(len(codes), func(from, to int) {
		for _, code := range codes[from:to] {
			next[code+1]++
		}
	})
	for code := range entries {
		next[code+1] += next[code]
	}
	n.inTurns(len(codes), func(from, to int) {
		for i, code := range codes[from:to] {
			order[next[code]] = uint32(from + i)
			next[code]++
		}
	})
	return order
}
