package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A codedColumn forgets its values once it has this many, or this many bytes of them.
const maxKnownValues, maxKnownBytes = 32 << 10, 2 << 20

// codedColumn reads one field of a table by its codes, so that each distinct value is spelled and parsed once.
type codedColumn struct {
	stats  *agg.Plan
	field  int
	column int // or noColumn
	// values has those that have been read, after a nil. Their numbers are in small for the first codes, and in large for the rest.
	values []*agg.Value
	small  []uint32
	large  map[uint32]uint32
	bytes  int
	// numbers is the memory of the last result.
	numbers []uint32
}

func newCodedColumn(c table.Cursor, stats *agg.Plan, field int) codedColumn {
	k := codedColumn{stats: stats, field: field, column: noColumn, values: []*agg.Value{nil}, large: map[uint32]uint32{}}
	if column, ok := table.ColumnOf(c, stats.Fields[field]); ok {
		k.column = column
		k.small = make([]uint32, 1+min(c.Columns()[column].Entries, maxKnownValues))
	}
	return k
}

// read returns the values of some rows. They are valid until the next call.
func (k *codedColumn) read(c table.Cursor, rows []uint32) fieldValues {
	k.numbers = slices.Grow(k.numbers[:0], len(rows))[:len(rows)]
	if k.column == noColumn {
		return fieldValues{k.numbers, k.values}
	}
	if len(k.values) > maxKnownValues || k.bytes > maxKnownBytes {
		k.values, k.bytes = k.values[:1], 0
		clear(k.small)
		clear(k.large)
	}
	codes := k.numbers
	c.Codes(k.column, rows, codes)
	var unknown []uint32
	for _, code := range codes {
		if code != 0 && k.numberOf(code) == 0 {
			unknown = append(unknown, code)
		}
	}
	slices.Sort(unknown)
	k.spell(c, slices.Compact(unknown))
	for i, code := range codes {
		k.numbers[i] = k.numberOf(code)
	}
	return fieldValues{k.numbers, k.values}
}

func (k *codedColumn) numberOf(code uint32) uint32 {
	if int(code) < len(k.small) {
		return k.small[code]
	}
	return k.large[code]
}

// spell reads and numbers the values of some codes.
func (k *codedColumn) spell(c table.Cursor, codes []uint32) {
	var text []byte
	texts, values := make([]string, len(codes)), make([]agg.Value, len(codes))
	c.Values(k.column, codes, texts, &text)
	for i, code := range codes {
		if int(code) < len(k.small) {
			k.small[code] = uint32(len(k.values))
		} else {
			k.large[code] = uint32(len(k.values))
		}
		values[i].Text = k.stats.Text(k.field, texts[i])
		k.values = append(k.values, &values[i])
		k.bytes += len(texts[i])
	}
}
