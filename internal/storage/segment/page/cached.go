package page

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// The cache holds a file in chunks, which overlap so that no short read lies across two.
// A longer read that does is cached by itself, as exactly its pages.
const chunkPages, overlapPages = 16, 2

const chunkBytes = (chunkPages + overlapPages) * Payload

// ShortBytes is the longest read that surely lies within one chunk.
const ShortBytes = overlapPages * Payload

// cachedBytesPerWork converts the bytes of a chunk, which is seldom used whole, to a Meter's units.
const cachedBytesPerWork = 128

// UseCache makes this one piece of work use a cache, which may be nil. No other file may have the same id.
func (f *File) UseCache(c *Cache, id uint64) {
	if c != nil {
		f.cache, f.id, f.now = c, id, c.clock.Add(1)
	}
}

// cached returns at least the pages from first to last, and the number of the page that they start with.
// It returns nil if the cache neither has them nor wants them.
func (f *File) cached(first, last int64, when When) (data []byte, start int64) {
	if f.cache == nil || f.Frames.Count > 0 {
		return nil, 0
	}
	k := key{f.id, first - first%chunkPages, chunkPages + overlapPages}
	var slot *slot
	if last >= k.first+k.pages {
		k.first, k.pages = first, last+1-first
	} else if k.first+k.pages <= f.Pages {
		slot = f.slotOf(first / chunkPages)
	}
	size := int(min(k.pages, f.Pages-k.first)) * Size
	data = f.find(k, size, slot, when)
	f.Meter.Spend(len(data) / cachedBytesPerWork)
	return data, k.first
}

// Prefetch has the processor start to load a few bytes, if the file's index has them, and returns those or nil. It never reads the file.
func (w *Window) Prefetch(offset int64, n int) []byte {
	data := w.Peek(offset, n)
	if data != nil {
		Prefetch(data)
	}
	return data
}

// Peek is Prefetch, but loads nothing.
func (w *Window) Peek(offset int64, n int) []byte {
	const stride = chunkPages * Payload
	chunk, at := uint64(offset)/stride, int(uint64(offset)%stride)
	if n == 0 || at+n > chunkBytes || w.file.cache == nil || chunk > uint64(w.file.Pages)/chunkPages {
		return nil
	}
	slot := w.file.slotOf(int64(chunk))
	if slot == nil {
		return nil
	}
	data := slot.data.Load()
	if data == nil {
		return nil
	}
	return data[at:][:n]
}

// slotOf returns a chunk's place in the file's index, or nil if the file is too seldom used to have one.
// The index only spares the cache's lock and map. It is an item of the cache itself.
func (f *File) slotOf(chunk int64) *slot {
	if !f.indexSought {
		f.seekIndex()
	}
	if f.index == nil {
		return nil
	}
	return &f.index[chunk]
}

func (f *File) seekIndex() {
	chunks := int(f.Pages/chunkPages + 1)
	f.index, _ = Derived(f, chunkIndex, 0, 16*chunks, func() ([]slot, int) { return make([]slot, chunks), 16 * chunks })
	f.indexSought = true
}

// find returns the bytes of some pages, of which the file has size, or nil.
func (f *File) find(k key, size int, slot *slot, when When) []byte {
	now := f.timeOfLargeUse()
	if slot != nil {
		if data := slot.data.Load(); data != nil {
			markUsed(&slot.used, now)
			return data[:]
		}
	}
	found, admit := f.cache.get(k, size, when, now, slot)
	if admit {
		found = &item{key: k, data: f.read(make([]byte, size), k.first), bytes: size}
		f.cache.put(found, now)
	}
	if found == nil {
		return nil
	}
	return found.data
}

// Kind tells apart the things that are derived from one file.
type Kind int

// These are the things that are derived from a segment.
const (
	chunkIndex Kind = 1 + iota
	// Edge is the rows before, at and after some ranks, by the first of those.
	Edge
	// Dictionary is the values of a column, by its number.
	Dictionary
	// StreamCodes is a column's code for each stream, by its number.
	StreamCodes
	// SlotWords is the words that slots refer to.
	SlotWords
	// Hashes is the hashes of a column's entries, by its number.
	Hashes
	// Numbers is the numbers of a column's values, by the column and the numbering.
	Numbers
	// LeafRows is all the rows that a leaf of a query matches, by the leaf's key.
	LeafRows
	// NeedleGroups is the groups whose patterns have some words, by those words.
	NeedleGroups
	// PatternWords is the filters of the words in some groups' patterns, by those groups.
	PatternWords
	// ShapeGroups is the groups whose slots can hold words of some length and kind, by those.
	ShapeGroups
	// SlotWordNumbers is the numbers of the slot words that fold to a word, by that word.
	SlotWordNumbers
	// Inverted is the rows of each entry of a column, by its number, or of each stream.
	Inverted
	// RowIntervals is each row's interval.
	RowIntervals
	// RowStreams is each row's stream.
	RowStreams
	// PieceWords is the words of the vocabulary that may have a piece, by that piece.
	PieceWords
	// Present is the rows that have a value in a column, by its number.
	Present
	// GroupSlots is what the slots of each of some groups can hold, by those groups.
	GroupSlots
	// DivertedBatches is the numbers and IDs of the diverted batches.
	DivertedBatches
	// BatchRows is the rows of some batches, by their numbers.
	BatchRows
	// IDSlots is where the slots of IDs lie, by their groups and their length.
	IDSlots
)

// Derived returns something that is worked out from the file, and that nobody may change. ok is
// false if the cache neither has it nor wants it. build returns the thing and its size, of which bytes is a guess.
func Derived[T any](f *File, kind Kind, number, bytes int, build func() (T, int)) (_ T, ok bool) {
	return DerivedWhen(f, kind, number, bytes, Soon, build)
}

// DerivedByName is DerivedWhen for a thing that has a name in place of a number.
func DerivedByName[T any](f *File, kind Kind, name string, bytes int, when When, build func() (T, int)) (_ T, ok bool) {
	type named struct {
		name  string
		thing T
	}
	found, ok := DerivedWhen(f, kind, int(xxh3.HashString(name)), len(name)+bytes, when, func() (named, int) {
		thing, size := build()
		return named{strings.Clone(name), thing}, len(name) + size
	})
	return found.thing, ok && found.name == name
}

// DerivedWhen is Derived for a thing that may be costly to build.
func DerivedWhen[T any](f *File, kind Kind, number, bytes int, when When, build func() (T, int)) (_ T, ok bool) {
	var none T
	if f.cache == nil {
		return none, false
	}
	k := key{f.id, int64(number), -int64(kind)}
	now := f.now
	if bytes > smallBytes {
		now = f.timeOfLargeUse()
	}
	if when == AtOnce && f.Passing { // One search over days would add thousands.
		when = Soon
	}
	found, admit := f.cache.getDerived(k, bytes, when, now)
	if admit {
		both := new(struct { // They lie together, to be loaded together.
			item
			thing T
		})
		found, both.key, both.derived = &both.item, k, &both.thing
		both.thing, both.bytes = build()
		f.cache.put(found, now)
	}
	if found == nil {
		return none, false
	}
	return *found.derived.(*T), true
}
