package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A codedColumn remembers the values of a column with up to this many, until it has this many bytes of them.
const maxKnownValues, maxKnownBytes = 32 << 10, 2 << 20

// maxAllKnownBytes is shared by all of a count's fields.
const maxAllKnownBytes = 4 * maxKnownBytes

// codedColumn reads one field of a table by its codes, so that each distinct value is spelled and parsed once.
type codedColumn struct {
	stats   *agg.Plan
	meter   *query.Meter
	field   int
	column  int // or noColumn
	entries int
	// values has those that have been read, after that of a row with none, which is nil unless it names a dataset.
	values []*agg.Value
	bytes  int
	// known has their numbers by code. It is nil if there are too many codes, and values then last for one read.
	known []uint32
	// These three are memory to use again.
	numbers []uint32
	texts   []string
	spare   []agg.Value
}

func newCodedColumn(c table.Cursor, stats *agg.Plan, field int) codedColumn {
	k := codedColumn{stats: stats, meter: &query.Meter{Pause: c.Meter().Pause}, field: field, column: columnOrNone(c, stats.Fields[field]), values: []*agg.Value{nil}}
	if k.column != noColumn {
		k.entries = c.Columns()[k.column].Entries
	}
	if k.entries <= maxKnownValues {
		k.known = make([]uint32, 1+k.entries)
	}
	return k
}

// read returns the values of some codes. They are valid until the next call.
func (k *codedColumn) read(c table.Cursor, codes []uint32) fieldValues {
	k.numbers = slices.Grow(k.numbers[:0], len(codes))[:len(codes)]
	k.forgetIfFull()
	if k.known == nil {
		k.values, k.bytes = k.values[:1], 0
	}
	var unknown []uint32
	if k.known != nil {
		for i, code := range codes {
			if code != 0 && k.known[code] == 0 {
				k.known[code], unknown = uint32(len(k.values)+len(unknown)), append(unknown, code)
			}
			k.numbers[i] = k.known[code]
		}
		k.spell(c, unknown, make([]agg.Value, len(unknown)))
		return fieldValues{k.numbers, k.values}
	}
	order, last := packed.Sequence(len(codes)), uint32(0)
	if !slices.IsSorted(codes) {
		packed.SortBy(order, codes)
	}
	for _, i := range order {
		if codes[i] != last {
			last, unknown = codes[i], append(unknown, codes[i])
		}
		k.numbers[i] = uint32(len(unknown))
	}
	k.spare = slices.Grow(k.spare[:0], len(unknown))[:len(unknown)]
	k.spell(c, unknown, k.spare)
	return fieldValues{k.numbers, k.values}
}

func (k *codedColumn) forgetIfFull() {
	if k.bytes > min(maxKnownBytes, maxAllKnownBytes/len(k.stats.Fields)) {
		k.values, k.bytes, k.texts, k.spare = []*agg.Value{k.values[0]}, 0, nil, nil
		clear(k.known)
	}
}

// spell reads the values of some codes into a list, and gives them the next numbers.
func (k *codedColumn) spell(c table.Cursor, codes []uint32, values []agg.Value) {
	if len(codes) == 0 {
		return
	}
	var text []byte
	k.texts = slices.Grow(k.texts[:0], len(codes))[:len(codes)]
	c.Values(k.column, codes, k.texts, &text)
	for i, text := range k.texts {
		values[i] = agg.Value{Text: k.stats.Text(k.field, text), Meter: k.meter}
		k.values = append(k.values, &values[i])
		k.bytes += len(text)
	}
}
