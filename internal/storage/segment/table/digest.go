package table

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Digest reads every batch and line of a table, and returns the sum of their hashes. That depends on
// neither the order of the rows nor the choice of columns, so the digests of a merge's inputs add up to that of its result.
func Digest(t Table, pause query.Pause) (sum uint64, err error) {
	err = Use(t, pause, func(c Cursor, _ *rowset.Arena) {
		d := digester{Cursor: c, info: t.Info(), meter: query.Meter{Pause: pause}}
		d.rows, d.lines = packed.Sequence(int(d.info.Lines)), make([]uint64, d.info.Lines)
		d.positions = PositionsOf(c, d.info)
		for column := range c.Columns() {
			d.addColumn(column)
		}
		sum = d.sumOfLines() + d.sumOfBatches()
	})
	return sum, err
}

type digester struct {
	Cursor
	info  *Info
	meter query.Meter
	rows  []uint32
	// positions is by the batch's number.
	positions []line.Pos
	// lines has, by row, the sum of the hashes of the line's message and fields. values has those of a column, by code.
	lines, values []uint64
}

func hashNumbers(numbers ...uint64) uint64 {
	var room [64]byte
	bytes := room[:0]
	for _, n := range numbers {
		bytes = binary.LittleEndian.AppendUint64(bytes, n)
	}
	return xxh3.Hash(bytes)
}

func hashField(nameHash uint64, value string) uint64 { return xxh3.HashStringSeed(value, nameHash) }

func (d *digester) addColumn(column int) {
	const rowsAtOnce = 4096
	d.hashValues(column)
	codes := make([]uint32, rowsAtOnce)
	for rows := range slices.Chunk(d.rows, rowsAtOnce) {
		d.Codes(column, rows, codes[:len(rows)])
		for i, row := range rows {
			d.lines[row] += d.values[codes[i]]
		}
		d.meter.Spend(len(rows))
	}
}

func (d *digester) hashValues(column int) {
	about := d.Columns()[column]
	entries, nameHash := about.Entries, xxh3.HashString(about.Name)
	if column == Message {
		entries, nameHash = len(d.rows), 0
	}
	d.values = append(slices.Grow(d.values[:0], 1+entries), 0)
	atOnce := d.info.AtOnce(256)
	codes, values := make([]uint32, 0, atOnce), make([]string, atOnce)
	var text []byte
	for len(d.values) <= entries {
		codes, text = codes[:min(atOnce, 1+entries-len(d.values))], text[:0]
		for i := range codes {
			codes[i] = uint32(len(d.values) + i)
		}
		d.Values(column, codes, values[:len(codes)], &text)
		for _, value := range values[:len(codes)] {
			d.meter.Spend(1 + len(value)/16)
			if column != Rare {
				d.values = append(d.values, hashField(nameHash, value))
				continue
			}
			var sum uint64
			for f := range RareFields(value).All {
				sum += hashField(xxh3.HashString(f.Name), f.Value)
			}
			d.values = append(d.values, sum)
		}
	}
}

func (d *digester) sumOfLines() (sum uint64) {
	// Rows that are far apart in time share pages, so each call reads a part of all the times.
	const rowsAtOnce = 32 << 10
	origins := make([]Origin, min(rowsAtOnce, len(d.rows)))
	for rows := range slices.Chunk(d.rows, rowsAtOnce) {
		d.Origins(rows, origins[:len(rows)])
		for i, o := range origins[:len(rows)] {
			sum += hashNumbers(d.lines[rows[i]], uint64(o.Time), uint64(d.positions[o.Batch]), uint64(o.Index))
		}
		d.meter.Spend(4 * len(rows))
	}
	return sum
}

func (d *digester) sumOfBatches() (sum uint64) {
	for number := range d.info.Batches() {
		b := d.Batch(uint32(number))
		home := uint64(b.Home) << 1
		if b.Diverted {
			home |= 1
		}
		sum += hashNumbers(uint64(d.positions[number]), xxh3.Hash(b.ID[:]), uint64(b.MinTime), uint64(b.MaxTime), uint64(b.Lines), uint64(b.Arrival), home, uint64(b.Dataset)<<32|uint64(b.Tag))
		d.meter.Spend(16)
	}
	return sum
}
