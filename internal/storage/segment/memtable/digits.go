package memtable

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// digitColumns knows the columns that have no letter past f, as those of IDs, addresses and numbers do. They are often
// half of a table's text, and cannot have most words. Finding that out takes one scan, which it saves each later search.
// So unlike the wordFilters, it also serves a replica that is seldom searched, and a search for a piece of a word.
type digitColumns struct {
	mu sync.Mutex
	// checked is how many of each column's first bytes have no such letter. It stops short of the first that does.
	checked [maxColumns]int
}

// A column with less text than minCheckedBytes is quick enough to scan.
const minCheckedBytes = 4 << 10

// needsLetters reports whether each match of a leaf has a letter past f.
func needsLetters(leaf *table.Leaf) bool {
	return len(leaf.Terms) > 0 && slices.ContainsFunc(leaf.Words, func(t query.Term) bool {
		return strings.ContainsFunc(t.Word, func(r rune) bool { return 'g' <= r && r <= 'z' })
	})
}

// has reports whether a column of fields is one of them. Only a plain value spells all its words.
func (d *digitColumns) has(column int, col *column) bool {
	if column < table.FirstField || len(col.odd) > 0 {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if text := col.values.Text; d.checked[column] < len(text) {
		d.checked[column] += belowG(text[d.checked[column]:])
	}
	return d.checked[column] >= len(col.values.Text)
}

// belowG returns how many of the first bytes are ASCII, and come before g in their case.
func belowG(text []byte) int {
	const ones = 0x0101010101010101
	beyond := func(word uint64) uint64 { return ((word | ones*0x20) + ones*(0x80-'g')) | word }
	rest := text
	for ; len(rest) >= 32; rest = rest[32:] {
		a, b := beyond(binary.LittleEndian.Uint64(rest)), beyond(binary.LittleEndian.Uint64(rest[8:]))
		c, d := beyond(binary.LittleEndian.Uint64(rest[16:])), beyond(binary.LittleEndian.Uint64(rest[24:]))
		if (a|b|c|d)&(ones*0x80) != 0 {
			break
		}
	}
	for len(rest) > 0 && rest[0]|0x20 < 'g' {
		rest = rest[1:]
	}
	return len(text) - len(rest)
}
