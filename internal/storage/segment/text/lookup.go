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
	form   listForm
}

type listForm uint8

const (
	plainRuns listForm = iota
	// divided postings have a list for each of the word's contexts or settings.
	divided
	loosePlaces
	packedPlaces
)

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
			p.size, p.form = p.size>>1, listForm(p.size&1)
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

// eachList calls visit with each undivided list of a word, and its context or else nil.
// It may leave out those in which some folded text cannot follow the word.
func (c *Cursor) eachList(w foundWord, after string, visit func(context, Postings)) {
	p := w.postings
	if p.form != divided || c.store.Vocabulary.Places {
		visit(nil, c.eachSetting(w, func(g *gapAfter) bool { return g.agreesWith(after) }, func(s *setting, list Postings) {
			c.context = s.appendContext(c.context[:0], w.word)
			visit(c.context, list)
		}))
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
	if p.form != plainRuns {
		c.eachRunOfPlaces(p, set, visit)
		return
	}
	c.file.Meter.Spend(p.size)
	list := c.listAt(&c.postings, p.offset, p.size)
	for at, end := 0, 0; at < len(list); {
		if visit == nil {
			at, end = addShortRuns(set, list, at, end)
			if at == len(list) && end <= c.store.Len {
				return
			}
		}
		var from int
		from, end, at = nextRun(list, at, end)
		switch {
		case end > c.store.Len:
			page.Fail(codec.Unreadable("postings"))
		case visit != nil:
			visit(from, end)
		case end == from+1:
			set.Add(from)
		default:
			set.AddRange(from, end)
		}
	}
}

// nextRun decodes the run at an offset of plain postings, given the end of the one before.
func nextRun(list []byte, at, before int) (from, to, next int) {
	step, at := varint(list, at)
	from = before + step>>1
	if step&1 == 0 {
		return from, from + 1, at
	}
	length, at := varint(list, at)
	return from, from + 2 + length, at
}

// eachRunOfPlaces is eachRun for a list with places. Its runs may overlap.
func (c *Cursor) eachRunOfPlaces(p Postings, set rowset.Set, visit func(from, to int)) {
	if visit == nil {
		visit = set.AddRange
	}
	c.eachPlaced(p, func(span run, full bool) bool {
		if full {
			visit(int(span.from), int(span.to))
		}
		return !full && (c.among == nil || c.among.AnyIn(int(span.from), int(span.to)))
	}, func(runs *placedRuns) {
		others := rowset.Below(runs.count)
		if set != nil {
			runs.addTo(set)
			others = runs.long
		}
		for ; others != 0; others &= others - 1 {
			i := bits.TrailingZeros64(others)
			visit(int(runs.firsts[i]), int(runs.lasts[i]+1))
		}
	})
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
	if p.form == divided && c.store.Vocabulary.Places {
		_, p = c.partsOf(p)
	}
	c.eachList(foundWord{postings: p}, "", func(around context, list Postings) {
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

// AddTo adds the strings of a key that is no word to a set.
func (c *Cursor) AddTo(set rowset.Set, p Postings) { c.addWordTo(set, foundWord{postings: p}) }

func (c *Cursor) addWordTo(set rowset.Set, w foundWord) {
	if c.store.Vocabulary.Places {
		c.eachRun(c.eachSetting(w, anyGap, func(_ *setting, list Postings) { c.eachRun(list, set, nil) }), set, nil)
		return
	}
	c.eachList(w, "", func(_ context, list Postings) { c.eachRun(list, set, nil) })
}
