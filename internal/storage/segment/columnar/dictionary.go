package columnar

import (
	"math/rand/v2"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A dictionary of up to so many entries and bytes is kept whole in the cache, once searches have come back to it.
const maxKeptEntries, maxKeptBytes = 16 << 10, 1 << 20

func (c *cursor) Dictionary(column int) *table.Dictionary { return c.dictionary(column, page.Soon) }

// dictionaryFor is Dictionary for a reader of so many values. Its miss counts only with the odds of their share of the entries.
// So a dictionary is built once about as much has gone into single values, and one search does not build those of all columns.
func (c *cursor) dictionaryFor(column, values int) *table.Dictionary {
	const entriesPerValue = 16 // So many are spelled in a row in the time of one by itself.
	if rand.IntN(c.segment.columns[column].Entries+1) > entriesPerValue*values {
		return c.dictionary(column, page.Never)
	}
	return c.dictionary(column, page.Soon)
}

func (c *cursor) dictionary(column int, when page.When) *table.Dictionary {
	const usualEntryBytes = 32
	col := &c.segment.columns[column]
	if column < table.FirstField || col.Entries > maxKeptEntries {
		return nil
	}
	list, _ := page.DerivedWhen(&c.file, page.Dictionary, column, usualEntryBytes*col.Entries, when, func() (*table.Dictionary, int) {
		list := &table.Dictionary{List: intern.List{Ends: make([]uint32, 0, col.Entries)}, Hashes: make([]uint64, col.Entries)}
		bytes := c.guessBytes(col)
		if bytes > maxKeptBytes {
			return nil, 0
		}
		list.Text = make([]byte, 0, bytes+bytes/16+usualEntryBytes)
		for entry := range col.Entries {
			list.Text = c.appendEntry(list.Text, col, entry)
			list.End()
			list.Hashes[entry] = table.DictionaryHash(list.At(entry))
			c.file.Meter.Spend(1 + len(list.At(entry))/2)
			if len(list.Text) > maxKeptBytes {
				return nil, 0
			}
		}
		if cap(list.Text) > len(list.Text)+len(list.Text)/4 {
			list.Text = slices.Clone(list.Text)
		}
		return list, cap(list.Text) + 12*col.Entries
	})
	return list
}

// guessBytes returns about the size of a column's entries, from a few of them.
func (c *cursor) guessBytes(col *column) int {
	samples, bytes := min(col.Entries, 16), 0
	var entry []byte
	for i := range samples {
		entry = c.appendEntry(entry[:0], col, i*col.Entries/samples)
		bytes += len(entry)
		c.file.Meter.Spend(1 + len(entry)/2)
	}
	return bytes * col.Entries / max(samples, 1)
}
