package memtable

import (
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// columnWriter is a column as Add extends it.
type columnWriter struct {
	name   string
	values intern.Table
	// codes may stop after the last row that has a value.
	codes []uint32
	rows  int
	// rareBefore is how many entries the column Rare had when this one was made. No later one has its field.
	rareBefore int
	// A value that is not plain can match text that it does not spell. odd has the number
	// of each such entry, and oddWords text that spells its words as a search sees them.
	odd      []uint32
	oddWords intern.List
}

// columnSize is how large a column grew.
type columnSize struct{ textBytes, entries, codes int }

func (c *columnWriter) size() columnSize {
	return columnSize{len(c.values.Text), c.values.Len(), len(c.codes)}
}

// withRoom returns an empty list that can take a little more than n items.
func withRoom[T any](n int) []T { return make([]T, 0, n+n/8) }

// newColumn returns a column with room for a little more than the given size.
func newColumn(name string, size columnSize) *columnWriter {
	c := &columnWriter{name: name, codes: withRoom[uint32](size.codes)}
	c.values.List = intern.List{Text: withRoom[byte](size.textBytes), Ends: withRoom[uint32](size.entries)}
	c.values.Reserve(max(1, size.entries))
	return c
}

// extend gives the column n rows from first on, unless it has them, and returns their codes.
func (c *columnWriter) extend(first, n int) []uint32 {
	c.codes = intern.Grow(c.codes, first+n-len(c.codes))[:first+n]
	return c.codes[first:]
}

// addAll adds values as entries, without looking for repeats.
func (c *columnWriter) addAll(values *intern.List, scratch *[]byte) {
	list := &c.values.List
	first, base := list.Len(), uint32(len(list.Text))
	list.Text, list.Ends = append(intern.Grow(list.Text, len(values.Text)), values.Text...), intern.Grow(list.Ends, values.Len())
	for _, end := range values.Ends {
		list.Ends = append(list.Ends, base+end)
	}
	// One search through all the text passes over the values that have no odd byte.
	text := intern.String(values.Text)
	oddAt, start := lex.IndexOdd(text, 0), 0
	for i, end := range values.Ends {
		value := text[start:end]
		if (oddAt < int(end) || lex.MayBeArray(value)) && !lex.Plain(value) {
			c.addOddWords(value, scratch)
			c.endOdd(first + i)
		}
		start = int(end)
		if oddAt < start {
			oddAt = lex.IndexOdd(text, start)
		}
	}
}

// noteRare notes the words of a new entry of the column Rare, if some value in it is not plain.
func (c *columnWriter) noteRare(entry int, scratch *[]byte) {
	odd := false
	for f := range table.RareFields(c.values.At(entry)).All {
		if !lex.Plain(f.Value) {
			odd = true
			c.addOddWords(f.Value, scratch)
		}
	}
	if odd {
		c.endOdd(entry)
	}
}

func (c *columnWriter) addOddWords(value string, scratch *[]byte) {
	c.oddWords.Text = intern.Grow(c.oddWords.Text, len(value)+1)
	if lex.HasAllItsWords(value) {
		c.oddWords.Text = append(append(c.oddWords.Text, value...), ' ')
		return
	}
	query.IndexWords(value, scratch, func(word []byte) { c.oddWords.Text = append(append(c.oddWords.Text, word...), ' ') })
}

func (c *columnWriter) endOdd(entry int) {
	c.oddWords.End()
	c.odd = append(c.odd, uint32(entry))
}

func (c *columnWriter) bytes() int { return c.values.Bytes() + 4*len(c.codes) + c.oddWords.Bytes() }
