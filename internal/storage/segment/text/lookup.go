package text

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Postings says where the list of one key's strings is. The zero value is an empty list.
type Postings struct {
	offset int64
	size   int
}

// Empty reports whether no string is listed.
func (p Postings) Empty() bool { return p.size == 0 }

// walk calls visit with each key from the given one on, in order, until it returns false.
// It passes over each chunk for whose keys' common start skips, which may be nil, returns true.
func (c *Cursor) walk(from string, skips func(start string) bool, visit func(key string, p Postings) bool) {
	for chunk := max(0, c.starts.Search(sortKey(from))-1); chunk < c.starts.Len(); chunk++ {
		if skips != nil && chunk+1 < c.starts.Len() {
			first := c.starts.Get(chunk)
			var start [8]byte
			binary.BigEndian.PutUint64(start[:], first)
			if skips(string(start[:bits.LeadingZeros64(first^c.starts.Get(chunk+1))/8])) {
				continue
			}
		}
		start, end := c.offsets.Get(chunk), c.offsets.Get(chunk+1)
		if !c.walkChunk(c.chunks.At(int64(start), int(end-start)), from, visit) {
			return
		}
	}
}

// walkChunk calls visit with each key of a chunk from the given one on. It returns false as soon as visit does.
func (c *Cursor) walkChunk(chunk []byte, from string, visit func(key string, p Postings) bool) bool {
	c.file.Meter.Spend(len(chunk))
	offset, at := varint(chunk, 0)
	if c.key == nil {
		c.key = make([]byte, 0, 64)
	}
	p, key := Postings{offset: int64(offset)}, c.key[:0]
	for at < len(chunk) {
		var shared, size int
		shared, at = varint(chunk, at)
		size, at = varint(chunk, at)
		if shared > len(key) || size > len(chunk)-at {
			page.Fail(codec.Unreadable("the vocabulary"))
		}
		key = append(key[:shared], chunk[at:at+size]...)
		p.offset += int64(p.size)
		p.size, at = varint(chunk, at+size)
		if from != "" && intern.String(key) < from {
			continue
		}
		from = ""
		if !visit(intern.String(key), p) {
			return false
		}
	}
	return true
}

func (c *Cursor) lookup(key string) (found Postings) {
	c.walk(key, nil, func(next string, p Postings) bool {
		if next == key {
			found = p
		}
		return false
	})
	return found
}

// Word returns the strings that have a folded word. Unless exact is set, it may list others too.
func (c *Cursor) Word(word string) (p Postings, exact bool) {
	var room [keptBytes + 4]byte
	mark, rest := keyOf([]byte(word), &room)
	return c.lookup(mark + string(rest)), !isShortened(word)
}

// Arrays returns the strings with a value that is a JSON array.
func (c *Cursor) Arrays() Postings { return c.lookup(arraysKey) }

// Typed returns the strings with a value that is a number, a duration or an address.
func (c *Cursor) Typed() Postings { return c.lookup(typedKey) }

// Name returns the strings that are listed under the name of a field.
func (c *Cursor) Name(name string) Postings { return c.lookup(intern.String(appendNameKey(nil, name))) }

// eachRun decodes postings. It adds the strings to set, or else calls visit with their runs.
func (c *Cursor) eachRun(p Postings, set rowset.Set, visit func(from, to int)) {
	c.file.Meter.Spend(p.size)
	list := c.postings.At(p.offset, p.size)
	for at, end := 0, 0; at < len(list); {
		var step, length int
		if list[at] < 0x80 {
			step, at = int(list[at]), at+1
		} else {
			step, at = varint(list, at)
		}
		from := end + step>>1
		end = from + 1
		if step&1 != 0 {
			length, at = varint(list, at)
			end += 1 + length
		}
		switch {
		case end > c.store.Len:
			page.Fail(codec.Unreadable("postings"))
		case visit != nil:
			visit(from, end)
		case step&1 == 0:
			set.Add(from)
		default:
			set.AddRange(from, end)
		}
	}
}

// Runs calls visit with each run of listed strings, from <= number < to, in order.
func (c *Cursor) Runs(p Postings, visit func(from, to int)) { c.eachRun(p, nil, visit) }

// varint returns the number at an offset of the index, and the offset after it.
func varint(b []byte, at int) (x, next int) {
	if at+1 < len(b) {
		// Sizes of one byte and of two come in no order, so a branch between them would often be mispredicted.
		first, second := int(b[at]), int(b[at+1])
		if first&second < 0x80 {
			long := first >> 7
			return first&0x7f | second<<7&-long, at + 1 + long
		}
	}
	value, size := binary.Uvarint(b[at:])
	if size <= 0 || value >= 1<<48 {
		page.Fail(codec.Unreadable("the index of the text"))
	}
	return int(value), at + size
}

// AddTo adds the listed strings to a set.
func (c *Cursor) AddTo(set rowset.Set, p Postings) { c.eachRun(p, set, nil) }
