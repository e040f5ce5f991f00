package memtable

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// wordFilters tell which lanes of a large column's entries may have a word, so that a search
// scans only those. Searches build them, a little each, so a table that nobody searches pays nothing.
type wordFilters struct {
	// mu is never held across a pause.
	mu       sync.Mutex
	byColumn [table.FirstField + table.MaxFields]*wordFilter
	scanner  lex.Scanner
	scratch  []byte
}

// wordFilter has a Bloom filter of the words in each of a column's first lanes of entries.
type wordFilter struct {
	lanes int
	tiles []*wordTile
	// common knows the very entries that have the commonest words, in the same lanes.
	common commonWords
	// seenBytes is the column's text at the last search, and idle is how many more searches will add nothing.
	seenBytes, idle int
}

// wordTile has the filters of 64 lanes on their side: bit i of each number belongs to lane i.
type wordTile [filterBits]uint64

const (
	filterBits = 1 << 13
	tileLanes  = 64
	// A column with less text than minFilteredBytes is quick enough to scan.
	minFilteredBytes = 128 << 10
	// One search adds about bytesPerSearch of a column to its filter, which takes 0.3 ms.
	bytesPerSearch = 64 << 10
)

// bitsOfWord returns the two bits that a word with this hash sets.
func bitsOfWord(hash uint64) (first, second uint64) {
	return hash % filterBits, hash >> 32 % filterBits
}

// keepHaving removes from wanted some entries of a column that have no word for one of the terms.
// In as many of the first lanes as it returns, the entries that are left all have a word for the first term, if they are plain.
func (w *wordFilters) keepHaving(column int, values *intern.List, terms []query.Term, wanted rowset.Set) (exactLanes int) {
	var hashes []uint64
	for _, t := range terms {
		if t.Whole() {
			hashes = append(hashes, xxh3.HashString(t.Word))
		}
	}
	if len(hashes) == 0 || len(values.Text) < minFilteredBytes {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byColumn[column] == nil {
		w.byColumn[column] = new(wordFilter)
	}
	f := w.byColumn[column]
	if f.isWorthExtending(len(values.Text)) {
		w.extend(f, values, column == table.Rare)
	}
	for number, tile := range f.tiles {
		passed := ^uint64(0)
		for _, hash := range hashes {
			first, second := bitsOfWord(hash)
			passed &= tile[first] & tile[second]
		}
		for lane := number * tileLanes; lane < min((number+1)*tileLanes, f.lanes, len(wanted)); lane++ {
			wanted[lane] &= -(passed >> (lane % tileLanes) & 1)
		}
	}
	lanes := min(f.lanes, len(wanted))
	for i, t := range terms {
		known := t.Whole() && f.common.keepHaving(t.Word, wanted[:lanes])
		if known && i == 0 {
			exactLanes = lanes
		}
	}
	return exactLanes
}

// isWorthExtending notes a search of the column. Where searches are too few to keep up with its
// growth, as on a replica that gets only hedges, the filter would cost each of them more than it saves.
func (f *wordFilter) isWorthExtending(textBytes int) bool {
	// That many cover the terms of one query.
	const idleSearches = 6
	if textBytes > f.seenBytes+4*bytesPerSearch {
		f.idle = idleSearches
	}
	f.seenBytes = max(f.seenBytes, textBytes)
	f.idle = max(f.idle-1, 0)
	return f.idle == 0
}

// extend adds some full lanes to a filter.
func (w *wordFilters) extend(f *wordFilter, values *intern.List, rare bool) {
	for bytes := 0; bytes < bytesPerSearch && (f.lanes+1)*packed.LaneValues <= values.Len(); f.lanes++ {
		if f.lanes%tileLanes == 0 {
			f.tiles = append(f.tiles, new(wordTile))
		}
		tile, bit := f.tiles[f.lanes/tileLanes], uint64(1)<<(f.lanes%tileLanes)
		var entry int
		add := func(word []byte) {
			hash := xxh3.Hash(word)
			f.common.add(intern.String(word), hash, entry)
			first, second := bitsOfWord(hash)
			tile[first] |= bit
			tile[second] |= bit
		}
		for entry = f.lanes * packed.LaneValues; entry < (f.lanes+1)*packed.LaneValues; entry++ {
			v := values.At(entry)
			bytes += len(v)
			if !rare {
				w.eachWord(v, add)
				continue
			}
			for field := range table.RareFields(v).All {
				w.eachWord(field.Value, add)
			}
		}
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
