package text

import (
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Cursor reads a Store. It is for one goroutine at a time.
type Cursor struct {
	store *Store
	file  *page.File

	firsts             packed.Cursor
	places, compressed page.Window
	// blocks are the last few that were decoded, the latest first. One pattern's slots take words from several.
	blocks [16]*block

	starts, offsets                   packed.Cursor
	chunks, tables, headers, postings page.Window
	// among, unless it is nil, lets eachRun leave out other strings.
	among rowset.Set
	// The rest is memory for reading the index.
	key, context []byte
	setting      setting
	runs         *placedRuns
}

// Open returns a Cursor on the store. The caller closes it.
func (s *Store) Open(f *page.File) Cursor {
	return Cursor{
		store: s, file: f,
		firsts: s.Firsts.Open(f), places: f.Window(), compressed: f.Window(),
		starts: s.Vocabulary.Starts.Open(f), offsets: s.Vocabulary.Offsets.Open(f), chunks: f.Window(), tables: f.Window(), headers: f.Window(), postings: f.Window(),
	}
}

// Close gives up the Cursor's memory.
func (c *Cursor) Close() {
	for _, array := range [...]*packed.Cursor{&c.firsts, &c.starts, &c.offsets} {
		array.Close()
	}
	for _, window := range [...]*page.Window{&c.places, &c.compressed, &c.chunks, &c.tables, &c.headers, &c.postings} {
		window.Close()
	}
	if c.runs != nil {
		placedRunsPool.Put(c.runs)
		c.runs = nil
	}
	for i, b := range c.blocks {
		b.release()
		c.blocks[i] = nil
	}
}

// Len returns the number of strings.
func (c *Cursor) Len() int { return c.store.Len }
