package memtable

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// wordFilters tell which columns may have a word, and which lanes of a large column's entries, so that a search
// scans only those. Searches build them, a little each, so a table that nobody searches pays nothing.
type wordFilters struct {
	// mu is never held across a pause.
	mu sync.Mutex
	// covered is how many of each column's first entries are in the filters.
	covered [maxColumns]int
	// usual and ids are Bloom filters of each column's words. usual has those that may be common, and the lengths
	// of the others. So a column of IDs is ruled out for most words. ids has those others, but not for large columns, which would fill it.
	usual, ids *filters
	// large has the filters of each column that has had minFilteredBytes, and largeBits the bits of those columns.
	largeBits uint64
	large     [maxColumns]*laneFilters
	// searches counts the leaves that the filters could have served.
	searches int
	scanner  lex.Scanner
	scratch  []byte
}

// laneFilters has a Bloom filter of the words in each lane of a column's entries.
type laneFilters struct {
	// tiles each have the filters of 64 lanes.
	tiles []*filters
	// common knows the very entries that have the commonest words.
	common commonWords
}

// filters is 64 Bloom filters on their side: bit i of each number belongs to filter i.
type filters [filterBits]uint64

const (
	maxColumns  = table.FirstField + table.MaxFields
	filterBits  = 1 << 13
	tileEntries = 64 * packed.LaneValues
	// A column with less text than minFilteredBytes is quick enough to scan, and so is a table.
	minFilteredBytes = 128 << 10
	// One search adds about bytesPerSearch of the messages, which takes 0.3 ms, and as much of the fields.
	bytesPerSearch = 64 << 10
)

// add adds a hash to one of the filters. Numbers that differ by 64 share a filter.
func (f *filters) add(hash uint64, number int) {
	f[hash%filterBits] |= 1 << (number & 63)
	f[hash>>32%filterBits] |= 1 << (number & 63)
}

// having returns a bit for each filter that may have a hash.
func (f *filters) having(hash uint64) uint64 { return f[hash%filterBits] & f[hash>>32%filterBits] }

// columnSet has a bit for each column.
type columnSet [(maxColumns + 63) / 64]uint64

// columnsFor returns the columns in which a leaf may match. It first extends their filters.
func (c *cursor) columnsFor(leaf *table.Leaf) (columns columnSet) {
	set := rowset.Set(columns[:])
	letters := needsLetters(leaf)
	for column := range c.about {
		switch {
		case !leaf.Tests(column, c.about[column].Name):
		case column == table.Rare && !table.MayBeRare(c.about, leaf.Field):
		case letters && len(c.columns[column].values.Text) >= minCheckedBytes && c.digits.has(column, &c.columns[column]):
		default:
			set.Add(column)
		}
	}
	if len(leaf.Terms) == 0 || !slices.ContainsFunc(leaf.Words, query.Term.Whole) || c.textBytes < minFilteredBytes {
		return columns
	}
	w := c.words
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isWorthExtending(c.textBytes) {
		budget := bytesPerSearch
		for column := range set.All {
			if left := w.extend(column, &c.columns[column].values, budget); column != table.Message {
				budget = left
			}
		}
	}
	if w.usual == nil {
		return columns
	}
	passed := ^uint64(0)
	for _, t := range leaf.Words {
		switch {
		case !t.Whole():
		case mayBeCommon(t.Word):
			passed &= w.usual.having(xxh3.HashString(t.Word))
		default:
			passed &= w.usual.having(hashOfLength(t.Word)) & (w.ids.having(xxh3.HashString(t.Word)) | w.largeBits)
		}
	}
	for column := range c.about {
		if passed>>(column&63)&1 == 0 && w.covered[column] >= c.about[column].Entries {
			set[column/64] &^= 1 << (column & 63)
		}
	}
	return columns
}

func hashOfLength(word string) uint64 { return uint64(len(word)) * 0x9e3779b97f4a7c15 }

// keepHaving removes from wanted some of a column's entries that have no word for one of the terms.
// In as many of the first lanes as it returns, the entries that are left all have a word for the first term, if they are plain.
func (w *wordFilters) keepHaving(column int, terms []query.Term, wanted rowset.Set) (exactLanes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.large[column]
	covered := min(w.covered[column], packed.LaneValues*len(wanted))
	if f == nil || covered == 0 {
		return 0
	}
	wanted = wanted[:rowset.Words(covered)]
	last := len(wanted) - 1
	uncovered := wanted[last] &^ rowset.Below(covered-last*packed.LaneValues)
	hashes := make([]uint64, 0, 8)
	for i, t := range terms {
		switch {
		case !t.Whole():
		case !f.common.keepHaving(t.Word, wanted):
			hashes = append(hashes, xxh3.HashString(t.Word))
		case i == 0:
			exactLanes = covered / packed.LaneValues
		}
	}
	for first := 0; first < len(wanted) && len(hashes) > 0; first += 64 {
		passed := ^uint64(0)
		for _, hash := range hashes {
			passed &= f.tiles[first/64].having(hash)
		}
		lanes := wanted[first:min(first+64, len(wanted))]
		for i := range lanes {
			lanes[i] &= -(passed >> (i & 63) & 1)
		}
	}
	wanted[last] |= uncovered
	return exactLanes
}

// isWorthExtending notes a search. Where searches are too few to keep up with the table's
// growth, as on a replica that gets only hedges, the filters would cost each of them more than they save.
func (w *wordFilters) isWorthExtending(textBytes int) bool {
	w.searches++
	return w.searches*bytesPerSearch >= textBytes
}

// extend adds about so many bytes of a column's entries to the filters, and returns how many are left over.
func (w *wordFilters) extend(column int, values *intern.List, bytes int) (left int) {
	if w.covered[column] >= values.Len() || bytes <= 0 {
		return bytes
	}
	if w.usual == nil {
		w.usual, w.ids = new(filters), new(filters)
	}
	if w.large[column] == nil && len(values.Text) >= minFilteredBytes {
		w.large[column], w.covered[column] = new(laneFilters), 0
		w.largeBits |= 1 << (column & 63)
	}
	add := func(word []byte) { w.add(column, intern.String(word)) }
	for ; bytes > 0 && w.covered[column] < values.Len(); w.covered[column]++ {
		if f := w.large[column]; f != nil && w.covered[column]%tileEntries == 0 {
			f.tiles = append(f.tiles, new(filters))
		}
		v := values.At(w.covered[column])
		bytes -= len(v)
		if column != table.Rare {
			w.eachWord(v, add)
			continue
		}
		for field := range table.RareFields(v).All {
			w.eachWord(field.Value, add)
		}
	}
	return bytes
}

// add notes a word of a column's first entry that is not yet covered.
func (w *wordFilters) add(column int, word string) {
	hash, entry, f := xxh3.HashString(word), w.covered[column], w.large[column]
	if f != nil {
		f.tiles[entry/tileEntries].add(hash, entry/packed.LaneValues)
	}
	if !mayBeCommon(word) {
		w.usual.add(hashOfLength(word), column)
		if f == nil {
			w.ids.add(hash, column)
		}
		return
	}
	w.usual.add(hash, column)
	if f != nil {
		f.common.add(word, hash, entry)
	}
}

// eachWord is query.IndexWords, but quicker for a plain value.
func (w *wordFilters) eachWord(v string, visit func(word []byte)) {
	plain := w.scanner.Scan(v)
	if !plain {
		query.IndexWords(v, &w.scratch, visit)
		return
	}
	for _, word := range w.scanner.Words() {
		visit(w.scanner.Folded[word.Start:word.End])
	}
}
