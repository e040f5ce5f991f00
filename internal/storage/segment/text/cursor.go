package text

import (
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// Cursor reads a Store. It is for one goroutine at a time.
type Cursor struct {
	store *Store
	file  *page.File

	firsts             packed.Cursor
	places, compressed page.Window
	// blocks are the last few that were decoded, the latest first. One pattern's slots take words from several.
	blocks [16]*block

	starts, offsets          packed.Cursor
	chunks, tables, postings page.Window
	// key is memory for walkChunk, and context for eachList.
	key, context []byte
}

// block is a decoded block. String first+i is text[bounds[i].from:bounds[i].to].
type block struct {
	first  int
	text   []byte
	bounds []run
}

var blocks = sync.Pool{New: func() any { return new(block) }}

// Open returns a Cursor on the store. The caller closes it.
func (s *Store) Open(f *page.File) Cursor {
	return Cursor{
		store: s, file: f,
		firsts: s.Firsts.Open(f), places: f.Window(), compressed: f.Window(),
		starts: s.Vocabulary.Starts.Open(f), offsets: s.Vocabulary.Offsets.Open(f), chunks: f.Window(), tables: f.Window(), postings: f.Window(),
	}
}

// Close gives up the Cursor's memory.
func (c *Cursor) Close() {
	for _, array := range [...]*packed.Cursor{&c.firsts, &c.starts, &c.offsets} {
		array.Close()
	}
	for _, window := range [...]*page.Window{&c.places, &c.compressed, &c.chunks, &c.tables, &c.postings} {
		window.Close()
	}
	for i, b := range c.blocks {
		if b != nil && cap(b.text) <= 4*denseBytes {
			blocks.Put(b)
		}
		c.blocks[i] = nil
	}
}

// Len returns the number of strings.
func (c *Cursor) Len() int { return c.store.Len }

// Get returns a string, which is valid until the next call.
func (c *Cursor) Get(number int) string {
	b := c.blocks[0]
	if !b.holds(number) {
		b = c.blockOf(number)
	}
	bounds := b.bounds[number-b.first]
	return intern.String(b.text[bounds.from:bounds.to])
}

func (b *block) holds(number int) bool { return b != nil && uint(number-b.first) < uint(len(b.bounds)) }

// blockOf moves the block that holds a string to the front, and decodes it if need be.
func (c *Cursor) blockOf(number int) *block {
	at := 0
	for at < len(c.blocks)-1 && !c.blocks[at].holds(number) {
		at++
	}
	b := c.blocks[at]
	if b == nil {
		b = blocks.Get().(*block)
		b.bounds = b.bounds[:0]
	}
	copy(c.blocks[1:], c.blocks[:at])
	c.blocks[0] = b
	if !b.holds(number) {
		c.decode(c.firsts.Search(uint64(number)+1)-1, b)
	}
	return b
}

func (c *Cursor) decode(number int, b *block) {
	b.first, b.bounds = int(c.firsts.Get(number)), b.bounds[:0]
	b.text = c.decompress(b.text, number)
	r := codec.NewReader(b.text)
	for r.Len() > 0 {
		size := len(r.Sized())
		end := len(b.text) - r.Len()
		b.bounds = append(b.bounds, run{uint32(end - size), uint32(end)})
	}
	if r.Failed() {
		page.Fail(codec.Unreadable("a block of text"))
	}
}
