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
	// divided says that there is a list for each of the key's contexts.
	divided bool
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
		p.offset += int64(p.size)
		key, p.size, at = nextKey(chunk, at, key)
		if c.store.Vocabulary.Contexts {
			p.size, p.divided = p.size>>1, p.size&1 != 0
		}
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

// nextKey undoes appendKey. It returns the key in the memory of the one before, its number, and the offset after that.
func nextKey(b []byte, at int, previous []byte) (key []byte, number, next int) {
	shared, at := varint(b, at)
	size, at := varint(b, at)
	if shared > len(previous) || size > len(b)-at {
		page.Fail(codec.Unreadable("the vocabulary"))
	}
	number, next = varint(b, at+size)
	return append(previous[:shared], b[at:at+size]...), number, next
}

// eachList calls visit with each undivided list of a key, and its context or else nil.
func (c *Cursor) eachList(p Postings, visit func(context, Postings)) {
	if !p.divided {
		visit(nil, p)
		return
	}
	size, at := varint(c.postings.At(p.offset, min(p.size, binary.MaxVarintLen32)), 0)
	c.file.Meter.Spend(4 * size)
	table, list := c.tables.At(p.offset+int64(at), size), Postings{offset: p.offset + int64(at+size)}
	c.context = c.context[:0]
	for at = 0; at < len(table); list.offset += int64(list.size) {
		c.context, list.size, at = nextKey(table, at, c.context)
		if len(c.context) < 2 {
			page.Fail(codec.Unreadable("a word's contexts"))
		}
		visit(c.context, list)
	}
	list.size = p.size - int(list.offset-p.offset)
	visit(nil, list)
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

// eachRun decodes undivided postings. It adds the strings to set, or else calls visit with their runs.
func (c *Cursor) eachRun(p Postings, set rowset.Set, visit func(from, to int)) {
	c.file.Meter.Spend(p.size)
	list := c.postings.At(p.offset, p.size)
	for at, end := 0, 0; at < len(list); {
		if visit == nil {
			at, end = addShortRuns(set, list, at, end)
			if at == len(list) && end <= c.store.Len {
				return
			}
		}
		var step, length int
		step, at = varint(list, at)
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

// addShortRuns adds runs to a set for as long as each lies within one word of that. It takes and returns an offset
// in the postings, and the end of the run before. It has no branch on the size of a varint or the length of a run.
func addShortRuns(set rowset.Set, list []byte, at, end int) (_, _ int) {
	// Bytes past the list are loaded, but never used.
	for padded := list[:cap(list)]; at < len(list) && at+4 <= len(padded); {
		four := uint64(binary.LittleEndian.Uint32(padded[at:]))
		second := four >> 7 & 1
		third := four >> 15 & second
		step := four&0x7f | four>>1&0x3f80&-second | four>>2&0x3fc000&-third
		size, long := 1+second+third, four&1
		length := 1 + long + four>>(8*size&63)&0xff&-long
		from, next := uint64(end)+step>>1, at+int(size+long)
		if step >= 1<<21 || from%64+length > 63 || from/64 >= uint64(len(set)) || next > len(list) {
			break
		}
		set[from/64] |= (1<<(length&63) - 1) << (from % 64)
		at, end = next, int(from+length)
	}
	return at, end
}

// Runs calls visit with each run of strings, from <= number < to, that is listed with no context, in order.
// That is all of a name's strings, and at least those that IndexWord listed.
func (c *Cursor) Runs(p Postings, visit func(from, to int)) {
	c.eachList(p, func(around context, list Postings) {
		if around == nil {
			c.eachRun(list, nil, visit)
		}
	})
}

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
func (c *Cursor) AddTo(set rowset.Set, p Postings) {
	c.eachList(p, func(_ context, list Postings) { c.eachRun(list, set, nil) })
}
