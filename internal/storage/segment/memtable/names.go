package memtable

import (
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// nameIndex has the sorted names of a table's fields. The page lists the first of them with
// every search. Searches keep it up to date, so a table that nobody searches pays nothing.
type nameIndex struct {
	// mu is never held across a pause.
	mu sync.Mutex
	// rows is how many rows the index covers.
	rows  int
	names intern.Table
	// uses is by the name's number.
	uses []nameUse
	// sorted has the names' numbers in the order of the names.
	sorted []uint32
}

// nameUse has the first row with some name, and the earliest and latest time of the rows with it.
type nameUse struct {
	firstRow int
	times    table.Span
	// witness is a row with the name: the last that lay in the span when namesDuring was needed. It mostly lies in the next spans too.
	witness int
}

// rowsAtOnce is how many rows are indexed between two pauses.
const rowsAtOnce = 4096

// eachName calls visit with the name of each field of the rows with from <= row < to, and a stretch of those rows that have it.
func (c *cursor) eachName(from, to int, visit func(name string, from, to int)) {
	rare := &c.columns[table.Rare]
	for row := from; row < min(to, len(rare.codes)); row++ {
		if code := rare.codes[row]; code != 0 {
			for f := range table.RareFields(rare.values.At(int(code - 1))).All {
				visit(f.Name, row, row+1)
			}
		}
	}
	for column := table.FirstField; column < len(c.columns); column++ {
		codes := c.columns[column].codes
		codes = codes[:min(to, len(codes))]
		for row := from; row < len(codes); row++ {
			first := row
			for row < len(codes) && codes[row] != 0 {
				row++
			}
			if row > first {
				visit(c.about[column].Name, first, row)
			}
		}
	}
}

// spanOfRows returns the earliest and latest time of the rows with from <= row < to. There must be one.
func (c *cursor) spanOfRows(from, to int) table.Span {
	span := table.Span{First: c.times[from], Last: c.times[from]}
	for from < to {
		next := table.Span{First: c.times[from], Last: c.times[from]}
		if from%packed.LaneValues == 0 && from+packed.LaneValues <= to {
			next = c.laneSpan(from / packed.LaneValues)
			from += packed.LaneValues
		} else {
			from++
		}
		span = table.Span{First: min(span.First, next.First), Last: max(span.Last, next.Last)}
	}
	return span
}

// extend indexes some more of the cursor's rows, and returns how many.
func (x *nameIndex) extend(c *cursor) (rows int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	rows = min(c.lines-x.rows, rowsAtOnce)
	if rows <= 0 {
		return 0
	}
	number := -1
	c.eachName(x.rows, x.rows+rows, func(name string, row, end int) {
		times, fresh := c.spanOfRows(row, end), false
		if number < 0 || x.names.At(number) != name {
			number, fresh = x.names.Add(name)
		}
		if fresh {
			x.uses = append(x.uses, nameUse{row, times, row})
		}
		use := &x.uses[number]
		use.firstRow, use.times = min(use.firstRow, row), table.Span{First: min(use.times.First, times.First), Last: max(use.times.Last, times.Last)}
	})
	x.rows += rows
	x.sortFresh()
	return rows
}

// sortFresh adds to sorted the names that it lacks.
func (x *nameIndex) sortFresh() {
	compare := func(a, b uint32) int { return strings.Compare(x.names.At(int(a)), x.names.At(int(b))) }
	old := len(x.sorted)
	for number := old; number < x.names.Len(); number++ {
		x.sorted = append(x.sorted, uint32(number))
	}
	fresh := slices.Clone(x.sorted[old:])
	slices.SortFunc(fresh, compare)
	for i, number := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(x.sorted[:old], number, compare)
		copy(x.sorted[at+i+1:], x.sorted[at:old])
		x.sorted[at+i], old = number, at
	}
}

func (c *cursor) Names(span table.Span, visit func(name string) bool) {
	const workPerRow = 16
	for rows := c.names.extend(c); rows > 0; rows = c.names.extend(c) {
		c.meter.Spend(rows * workPerRow)
	}
	x := c.names
	x.mu.Lock()
	defer x.mu.Unlock()
	// during is the names of the span's rows. Only a name that is used both before the span and after it needs that.
	var during rowset.Set
	for _, number := range x.sorted {
		use := &x.uses[number]
		_, used := span.Clip(use.times)
		if use.times.First < span.First && span.Last < use.times.Last && !c.isDuring(use.witness, span) {
			if during == nil {
				during = x.namesDuring(c, span)
			}
			used = during.Has(int(number))
		}
		if used && use.firstRow < c.lines && !visit(x.names.At(int(number))) {
			return
		}
	}
}

// isDuring reports whether the cursor has a row, and that lies in a span.
func (c *cursor) isDuring(row int, span table.Span) bool {
	return row < c.lines && span.First <= c.times[row] && c.times[row] <= span.Last
}

// namesDuring returns the numbers of the names of the rows in a span. The index must cover the cursor's rows.
func (x *nameIndex) namesDuring(c *cursor, span table.Span) rowset.Set {
	names, rows := c.sets.New(x.names.Len()), c.sets.New(c.lines)
	c.During(span, c.sets.Full(c.lines), rows)
	for from := rows.Next(0, c.lines); from < c.lines; {
		to := rows.NextAbsent(from, c.lines)
		c.eachName(from, to, func(name string, _, end int) {
			number, _ := x.names.Add(name)
			names.Add(number)
			x.uses[number].witness = end - 1
		})
		from = rows.Next(to, c.lines)
	}
	return names
}
