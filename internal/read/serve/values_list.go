package serve

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// valueList writes a tally as a reply's table.
type valueList struct {
	tally  *segment.ValueTally
	values intern.List
	table  msg.Table
	// rows has the values that have lines.
	rows []valueRow
}

type valueRow struct {
	lines  uint64
	bytes  uint32
	number table.Number
}

var valueLists = sync.Pool{New: func() any { return new(valueList) }}

// listValues gives a reply the same rows and figures as a countJob would, though in another order.
func listValues(reply *msg.Counts, tally *segment.ValueTally, m *msg.Count) {
	l := valueLists.Get().(*valueList)
	l.tally, l.values = tally, tally.Numbering.Values()
	if absent := tally.Lines[0]; absent > 0 {
		l.table = l.table.AppendRow("", false, []msg.Cell{{Count: absent}})
	}
	if len(m.Only) > 0 {
		l.addListed(m.Only)
		for _, lines := range tally.Lines {
			reply.Total += lines
		}
	} else {
		l.addLargest(reply, m)
	}
	reply.Table = slices.Clone(l.table)
	*l = valueList{table: l.table[:0], rows: l.rows[:0]}
	valueLists.Put(l)
}

func (l *valueList) add(number table.Number) {
	l.table = l.table.AppendRow(l.values.At(int(number)-1), true, []msg.Cell{{Count: l.tally.Lines[number]}})
}

// linesOf returns 0 for a value that was numbered after the count.
func (l *valueList) linesOf(number table.Number) uint64 {
	if int(number) < len(l.tally.Lines) {
		return l.tally.Lines[number]
	}
	return 0
}

// addListed adds each of these values once, if it has lines.
func (l *valueList) addListed(values []string) {
	numbers := make([]table.Number, len(values))
	l.tally.Numbering.Find(values, numbers)
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if number != 0 && l.linesOf(number) > 0 {
			l.add(number)
		}
	}
}

// addLargest adds the largest values that fit the credit, and at least one. Ties go by value.
func (l *valueList) addLargest(reply *msg.Counts, m *msg.Count) {
	total, bytes := l.gather()
	reply.Total = l.tally.Lines[0] + total
	size, room := len(l.table)+bytes, m.Bytes-len(l.table)
	if size > m.Bytes && size <= maxCountBytes {
		reply.NeedBytes = size
	}
	if bytes <= room || len(l.rows) <= 1 {
		for _, r := range l.rows {
			l.add(r.number)
		}
		return
	}
	tied, start := l.firstLeftOut(max(room, 0)), len(l.table)
	for _, r := range l.rows {
		if r.lines > tied {
			l.add(r.number)
		} else if r.lines < tied {
			reply.MaxUndercount = max(reply.MaxUndercount, r.lines)
		}
	}
	for _, number := range l.tally.Numbering.Order() {
		if l.linesOf(number) != tied {
			continue
		}
		before := len(l.table)
		l.add(number)
		if len(l.table) > m.Bytes && before > start {
			l.table, reply.MaxUndercount = l.table[:before], tied
			break
		}
	}
	reply.WholeRows = true
}

// gather fills in rows, and returns their lines and bytes.
func (l *valueList) gather() (total uint64, bytes int) {
	rows, used := slices.Grow(l.rows, len(l.tally.Lines))[:len(l.tally.Lines)], 0
	for i, lines := range l.tally.Lines[1:] {
		rows[used] = valueRow{lines: lines, number: table.Number(i + 1)}
		used += int(min(lines, 1))
	}
	l.rows = rows[:used]
	for i := range l.rows {
		r := &l.rows[i]
		r.bytes = uint32(msg.CountRowBytes(len(l.values.At(int(r.number)-1)), r.lines))
		total, bytes = total+r.lines, bytes+int(r.bytes)
	}
	return total, bytes
}

// firstLeftOut returns the lines of the largest row that does not fit, once all larger ones are in. The rows must not all fit.
// It finds one byte of that number in each pass, from the highest, by adding up the rows' sizes for each value of the byte.
func (l *valueList) firstLeftOut(room int) (lines uint64) {
	var all uint64
	for _, r := range l.rows {
		all |= r.lines
	}
	for shift := (bits.Len64(all) - 1) &^ 7; shift >= 0; shift -= 8 {
		var sizes [256]int
		for _, r := range l.rows {
			if high := r.lines >> shift; high>>8 == lines {
				sizes[byte(high)] += int(r.bytes)
			}
		}
		digit := len(sizes) - 1
		for ; sizes[digit] <= room; digit-- {
			room -= sizes[digit]
		}
		lines = lines<<8 | uint64(digit)
	}
	return lines
}
