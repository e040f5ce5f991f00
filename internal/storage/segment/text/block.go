package text

import (
	"encoding/binary"
	"sync"

	"github.com/shardlight/shardlight/internal/base/unlz"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// block is a block that is decoded as far as it has been read. String first+i is text[bounds[i].from:bounds[i].to].
type block struct {
	first, count int
	place        page.Range
	text         []byte
	bounds       []run
	// size is that of the whole text. The text lies in decoder, or in dense if the store is.
	size    int
	decoder unlz.Block
	dense   []byte
}

var blocks = sync.Pool{New: func() any { return new(block) }}

func (b *block) holds(number int) bool { return b != nil && uint(number-b.first) < uint(b.count) }

func (b *block) release() {
	if b != nil && b.decoder.Cap()+cap(b.dense) <= 4*denseBytes {
		blocks.Put(b)
	}
}

// Get returns a string, which is valid until the next call.
func (c *Cursor) Get(number int) string {
	b := c.blocks[0]
	if !b.holds(number) {
		b = c.blockAt(number)
	}
	if number-b.first >= len(b.bounds) {
		c.decode(b, number-b.first+1)
	}
	bounds := b.bounds[number-b.first]
	return intern.String(b.text[bounds.from:bounds.to])
}

// blockOf returns the block that holds a string, wholly decoded.
func (c *Cursor) blockOf(number int) *block {
	b := c.blockAt(number)
	c.decode(b, b.count)
	return b
}

// blockAt moves the block that holds a string to the front, and starts on it if need be.
func (c *Cursor) blockAt(number int) *block {
	at := 0
	for at < len(c.blocks)-1 && !c.blocks[at].holds(number) {
		at++
	}
	b := c.blocks[at]
	if b == nil {
		b = blocks.Get().(*block)
		b.count = 0
	}
	copy(c.blocks[1:], c.blocks[:at])
	c.blocks[0] = b
	if !b.holds(number) {
		c.start(b, number)
	} else if at > 0 && number-b.first >= len(b.bounds) { // Each return to it may take another read.
		c.decode(b, b.count)
	}
	return b
}

// start makes b the block that holds a string.
func (c *Cursor) start(b *block, number int) {
	index := c.firsts.Search(uint64(number)+1) - 1
	end := c.store.Len
	if index+1 < c.firsts.Len() {
		end = int(c.firsts.Get(index + 1))
	}
	b.first, b.count, b.bounds = int(c.firsts.Get(index)), 0, b.bounds[:0]
	if c.store.Dense {
		b.dense = c.decompress(b.dense, index)
		b.text, b.size = b.dense, len(b.dense)
	} else {
		b.place = c.place(index)
		mustDecode(b.decoder.Reset(c.compressedAt(b.place)) == nil)
		b.text, b.size = b.decoder.Text(), b.decoder.Size()
		c.file.Meter.Spend(len(b.text) / decodedBytesPerWork) // Without the quick loop, that is all of it.
	}
	b.count = end - b.first
	mustDecode(b.holds(number))
}

// decode finds the bounds of so many of a block's first strings.
func (c *Cursor) decode(b *block, strings int) {
	at := 0
	if len(b.bounds) > 0 {
		at = int(b.bounds[len(b.bounds)-1].to)
	}
	for len(b.bounds) < strings {
		size, length := binary.Uvarint(b.text[at:])
		if length > 0 && size <= uint64(len(b.text)-at-length) {
			at += length + int(size)
			b.bounds = append(b.bounds, run{uint32(at) - uint32(size), uint32(at)})
			continue
		}
		mustDecode(length >= 0 && len(b.text) < b.size)
		// The other strings are taken to be of the usual size. A small step would cost more than it might save.
		const leastStep = 1 << 10
		others := (b.size - at) * (strings - len(b.bounds) - 1) / (b.count - len(b.bounds))
		decoded := len(b.text)
		mustDecode(b.decoder.Extend(c.compressedAt(b.place), max(at+int(min(size, uint64(b.size)))+others, decoded+leastStep)) == nil)
		b.text = b.decoder.Text()
		c.file.Meter.Spend((len(b.text) - decoded) / decodedBytesPerWork)
	}
}

const decodedBytesPerWork = 16

func (c *Cursor) compressedAt(place page.Range) []byte {
	return c.compressed.At(place.From, int(place.To-place.From))
}

func mustDecode(sound bool) {
	if !sound {
		page.Fail(codec.Unreadable("a block of text"))
	}
}
