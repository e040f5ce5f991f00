package memtable

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/payload"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A field gets a column once promoteAfter lines have had it, and more than one in table.RareBelow. Until then it is rare.
const promoteAfter = 16

// appender is the memory that adding a batch reuses.
type appender struct {
	// uses and columnOf are by the batch's names. The column Rare stands for having none.
	uses     []uint32
	columnOf []int
	// rareUntil is also by name: the row after the last in which the field was rare.
	rareUntil []int
	// cells is by the batch's pairs.
	cells []cell
	// codes has the codes of the batch's rows in one column, then in the next, and so on.
	codes []uint32

	rare       intern.List
	rareValues []string
	entries    []uint32
	scratch    []byte
}

// cell is a value's column, and its code there.
type cell struct{ column, code uint32 }

var (
	appenders = sync.Pool{New: func() any { return new(appender) }}
	listers   = sync.Pool{New: func() any { return new(payload.Lister) }}
)

// AddRecords is Add for records that are not yet listed.
func (t *Table) AddRecords(pos line.Pos, header *line.Batch, records []line.Record) error {
	lister := listers.Get().(*payload.Lister)
	defer listers.Put(lister)
	defer lister.Reset()
	return t.Add(pos, header, lister.List(records))
}

// Add makes a batch visible to later snapshots. If it returns an error it has changed nothing.
// It keeps nothing of its arguments.
func (t *Table) Add(pos line.Pos, header *line.Batch, b *payload.Batch) error {
	info := t.current.Load().info
	if skips := t.mayHaveGaps && info.Batches() > 0 && pos > info.Last; pos != info.Last+1 && !skips {
		return fmt.Errorf("batch at %d does not follow %d", pos, info.Last)
	}
	if b.Len() != int(header.Lines) {
		return fmt.Errorf("a batch of %d lines has a payload of %d", header.Lines, b.Len())
	}
	stored := batch{*header, uint32(info.Lines), pos}
	stored.Payload = nil
	a := appenders.Get().(*appender)
	defer appenders.Put(a)
	if info.Batches() == 0 {
		t.makeRoom()
	}

	t.mu.Lock()
	if before, held := t.numbers[header.ID]; held {
		t.earlier[len(t.rows.batches)] = before
	}
	t.numbers[header.ID] = len(t.rows.batches)
	t.rows.batches = append(t.rows.batches, stored)
	t.addTimes(b.Times)
	t.columns[table.Message].addAll(&b.Messages, &a.scratch)
	t.chooseColumns(a, b)
	t.addValues(a, b)
	t.addCodes(a, b, int(info.Lines))
	t.mu.Unlock()

	t.sumUp(&info, pos, header, b.Times)
	t.current.Store(&Snapshot{table: t, info: info})
	return nil
}

// addTimes gives the latest batch its rows.
func (t *Table) addTimes(times []int64) {
	r := &t.rows
	r.times, r.batchOf = append(intern.Grow(r.times, len(times)), times...), intern.Grow(r.batchOf, len(times))
	for range times {
		r.batchOf = append(r.batchOf, uint32(len(r.batches)-1))
	}
	for lane := len(r.laneTimes); lane < len(r.times)/packed.LaneValues; lane++ {
		r.laneTimes = append(r.laneTimes, spanOf(r.times[lane*packed.LaneValues:][:packed.LaneValues]))
	}
}

func resized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// chooseColumns finds the column of each of the batch's names, and makes one for each that has become frequent.
func (t *Table) chooseColumns(a *appender, b *payload.Batch) {
	a.columnOf, a.uses = resized(a.columnOf, len(b.Names)), a.uses[:0]
	for number, name := range b.Names {
		column, ok := t.byName[name]
		switch {
		case ok:
		case len(t.byName) < table.MaxFields && t.isFrequent(name, a.usesOf(b, number)):
			column = len(t.columns)
			t.columns = append(t.columns, newColumn(strings.Clone(name), t.expected.fields[name]))
			t.columns[column].rareBefore = t.columns[table.Rare].values.Len()
			t.byName[t.columns[column].name] = column
		default:
			column = table.Rare
		}
		a.columnOf[number] = column
	}
}

// usesOf returns how many of the batch's fields have a name.
func (a *appender) usesOf(b *payload.Batch, name int) uint32 {
	if len(a.uses) == 0 {
		a.uses = resized(a.uses, len(b.Names))
		clear(a.uses)
		for _, pair := range b.Fields {
			a.uses[b.Pairs[pair].Name]++
		}
	}
	return a.uses[name]
}

// isFrequent counts more lines with a rare field, and reports whether that makes enough.
func (t *Table) isFrequent(name string, lines uint32) bool {
	number, fresh := t.rareNames.Add(name)
	if fresh {
		t.rareLines = append(t.rareLines, 0)
	}
	t.rareLines[number] += lines
	return int(t.rareLines[number]) >= max(promoteAfter, len(t.rows.times)/table.RareBelow)
}

// addValues puts each of the batch's values in its column's dictionary.
func (t *Table) addValues(a *appender, b *payload.Batch) {
	a.cells = resized(a.cells, len(b.Pairs))
	for first := 0; first < len(b.Pairs); first += valuesAtOnce {
		t.addSomeValues(a, b.Pairs[first:min(first+valuesAtOnce, len(b.Pairs))], a.cells[first:])
	}
}

// valuesAtOnce is how many values have their memory fetched together.
const valuesAtOnce = 128

func (t *Table) addSomeValues(a *appender, pairs []payload.Pair, cells []cell) {
	var room [valuesAtOnce]intern.Lookup
	lookups := room[:0]
	for i, p := range pairs {
		cells[i] = cell{column: uint32(a.columnOf[p.Name])}
		if cells[i].column != table.Rare {
			lookups = append(lookups, intern.Lookup{Table: &t.columns[cells[i].column].values, Hash: intern.Hash(p.Value)})
		}
	}
	intern.Fetch(lookups)
	for i, p := range pairs {
		if cells[i].column == table.Rare {
			continue
		}
		column := t.columns[cells[i].column]
		entry, fresh := column.values.AddHashed(p.Value, lookups[0].Hash)
		lookups = lookups[1:]
		if fresh && !lex.Plain(p.Value) {
			column.addOddWords(p.Value, &a.scratch)
			column.endOdd(entry)
		}
		cells[i].code = uint32(entry + 1)
	}
}

// addCodes gives the batch's rows, which start at firstRow, their codes. It gathers them in one place first,
// since the ends of the columns all have the same offset in a page, and so compete for one set of the processor's cache.
func (t *Table) addCodes(a *appender, b *payload.Batch, firstRow int) {
	const lineCodes = 16
	stride := (b.Len()/lineCodes + 1 | 1) * lineCodes
	a.codes = resized(a.codes, len(t.columns)*stride)
	slices.Sort(a.columnOf)
	columns, all, cells := slices.Compact(a.columnOf), a.codes, a.cells
	for _, column := range columns {
		clear(all[column*stride:][:b.Len()])
	}
	var start uint32
	for row, end := range b.FieldEnds {
		// A record should not repeat a name. If one does, its first value stands.
		for _, pair := range slices.Backward(b.Fields[start:end]) {
			all[int(cells[pair].column)*stride+row] = cells[pair].code
		}
		start = end
	}
	for _, column := range columns {
		codes, rows := all[column*stride:][:b.Len()], 0
		if column == table.Rare {
			a.listRare(b)
			t.addRare(a, codes)
		}
		for _, code := range codes {
			rows += int(min(code, 1))
		}
		t.columns[column].rows += rows
		copy(t.columns[column].extend(firstRow, len(codes)), codes)
	}
}

// listRare sets a.rare to each row's value in the column Rare.
func (a *appender) listRare(b *payload.Batch) {
	a.rare.Reset()
	a.rareUntil = resized(a.rareUntil, len(b.Names))
	clear(a.rareUntil)
	var start uint32
	for row, end := range b.FieldEnds {
		for _, pair := range b.Fields[start:end] {
			if p := &b.Pairs[pair]; a.cells[pair].column == table.Rare && a.rareUntil[p.Name] <= row {
				a.rare.Text, a.rareUntil[p.Name] = table.AppendRare(a.rare.Text, line.Field{Name: b.Names[p.Name], Value: p.Value}), row+1
			}
		}
		start = end
		a.rare.End()
	}
}

// addRare sets the code of each row's value in the column Rare.
func (t *Table) addRare(a *appender, codes []uint32) {
	column := t.columns[table.Rare]
	a.rareValues = slices.DeleteFunc(a.rare.Strings(a.rareValues[:0]), func(value string) bool { return value == "" })
	a.entries = resized(a.entries, len(a.rareValues))
	known := column.values.Len()
	column.values.AddAll(a.rareValues, a.entries)
	for entry := known; entry < column.values.Len(); entry++ {
		column.noteRare(entry, &a.scratch)
	}
	entries := a.entries
	for row := range codes {
		if a.rare.Size(row) > 0 {
			codes[row], entries = entries[0]+1, entries[1:]
		}
	}
}
