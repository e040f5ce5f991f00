// Package idindex tells, with one read, which of thousands of segments may have an ID.
//
// An index is a sorted list of entries, each the top 40 bits of one of package idfilter's keys and the number of a segment.
// The list is cut by hash into pages of one size, so a key's page is found by arithmetic:
//
//	0         4        6
//	| CRC-32C | length | each entry's distance from the one before, as a varint ... | zeros |
//
// The checksum starts from the page's number, and covers the length and the varints.
// Among 400 days of a busy shard, about one absent key in eight passes for one segment.
package idindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sort"
)

const (
	// PageBytes is a page's size. The last page of an index has no zeros.
	PageBytes = 32 << 10
	// PartPages make one object.
	PartPages = 512

	hashBits, headerBytes = 40, 6
)

// ErrDamaged reports bytes that are not the page that was written.
var ErrDamaged = errors.New("a page of the index is damaged")

// ErrUneven reports more hashes in a page than fit, as only keys that were chosen for it give.
var ErrUneven = errors.New("the keys are too uneven to be indexed")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Entry is a hash in the high bits, and a segment's number in the low ones.
type Entry uint64

// AnySegment is the number in an entry that stands for all of its hash's, since its page had no room for them.
const AnySegment = 1<<(64-hashBits) - 1

// NewEntry returns that of a key in a segment. An Entry serves as its own key.
func NewEntry(key uint64, segment int) Entry { return Entry(key&^AnySegment) | Entry(segment) }

// Segment returns the entry's number.
func (e Entry) Segment() int { return int(e & AnySegment) }

func (e Entry) hash() uint64 { return uint64(e) >> (64 - hashBits) }

// Layout is all that a reader must know of an index.
type Layout struct{ Segments, Pages int }

// NewLayout returns one with room for so many entries.
func NewLayout(segments int, entries int64) Layout {
	const fill = 0.85
	distance := float64(segments+1) * (1 << hashBits) / float64(entries+1)
	bytes := float64(entries) * (math.Log2(distance)/7 + 0.5)
	return Layout{segments, 1 + int(bytes/(fill*PageBytes))}
}

// PageOf returns the number of the page that has a key's entries.
func (l Layout) PageOf(key uint64) int {
	page, _ := bits.Mul64(key&^AnySegment, uint64(l.Pages))
	return int(page)
}

// Parts returns the number of objects.
func (l Layout) Parts() int { return (l.Pages + PartPages - 1) / PartPages }

// Source gives sorted entries, a few at a time, and then none.
type Source interface {
	// Peek returns the next entries.
	Peek() ([]Entry, error)
	// Skip passes over the first of those.
	Skip(entries int)
}

// List is a Source in memory.
type List []Entry

// Peek implements Source.
func (l *List) Peek() ([]Entry, error) { return *l, nil }

// Skip implements Source.
func (l *List) Skip(entries int) { *l = (*l)[entries:] }

// WritePart returns an object and the number of its entries. The sources must have given the earlier parts theirs.
func (l Layout) WritePart(part int, sources []Source, pause func() error) (data []byte, written int64, err error) {
	var entries []Entry
	for page := part * PartPages; page < min((part+1)*PartPages, l.Pages); page++ {
		entries = entries[:0]
		for _, source := range sources {
			entries, err = l.take(entries, source, page)
			if err != nil {
				return nil, 0, err
			}
		}
		slices.Sort(entries)
		entries = slices.Compact(entries)
		written += int64(len(entries))
		encoded := l.encode(page, entries)
		if len(encoded) > PageBytes {
			return nil, 0, ErrUneven
		}
		data = append(data, encoded...)
		if page < l.Pages-1 {
			data = append(data, make([]byte, -len(data)&(PageBytes-1))...)
		}
		if err := pause(); err != nil {
			return nil, 0, err
		}
	}
	return data, written, nil
}

func (l Layout) take(dst []Entry, source Source, page int) ([]Entry, error) {
	for {
		next, err := source.Peek()
		count := sort.Search(len(next), func(i int) bool { return l.PageOf(uint64(next[i])) > page })
		if count == 0 {
			return dst, err
		}
		dst = append(dst, next[:count]...)
		source.Skip(count)
	}
}

func (l Layout) encode(page int, entries []Entry) []byte {
	data := l.appendEntries(make([]byte, headerBytes, PageBytes), entries, math.MaxInt)
	for most := l.Segments; len(data) > PageBytes && most > 1; {
		most = most * 3 / 4
		data = l.appendEntries(data[:headerBytes], entries, most)
	}
	binary.LittleEndian.PutUint16(data[4:], uint16(len(data)-headerBytes))
	binary.LittleEndian.PutUint32(data, crc32.Update(uint32(page), castagnoli, data[4:]))
	return data
}

// appendEntries writes AnySegment for a hash with more than so many entries. That is stored as the number after the last segment's.
func (l Layout) appendEntries(data []byte, entries []Entry, most int) []byte {
	var last uint64
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count].hash() == entries[0].hash() {
			count++
		}
		alike := entries[:count]
		if count > most {
			alike = []Entry{entries[0] | AnySegment}
		}
		for _, e := range alike {
			value := e.hash()*uint64(l.Segments+1) + uint64(min(e.Segment(), l.Segments))
			data, last = binary.AppendUvarint(data, value-last), value
		}
		entries = entries[count:]
	}
	return data
}

// Decode appends the entries of the page with which data begins.
func (l Layout) Decode(dst []Entry, page int, data []byte) ([]Entry, error) {
	if len(data) < headerBytes {
		return nil, ErrDamaged
	}
	end := headerBytes + int(binary.LittleEndian.Uint16(data[4:]))
	if end > len(data) || binary.LittleEndian.Uint32(data) != crc32.Update(uint32(page), castagnoli, data[4:end]) {
		return nil, ErrDamaged
	}
	var value uint64
	for data = data[headerBytes:end]; len(data) > 0; {
		distance, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, ErrDamaged
		}
		value, data = value+distance, data[size:]
		hash, segment := value/uint64(l.Segments+1), int(value%uint64(l.Segments+1))
		if segment == l.Segments {
			segment = AnySegment
		}
		dst = append(dst, NewEntry(hash<<(64-hashBits), segment))
	}
	return dst, nil
}

// Find returns the numbers of the segments that may have a key, given its page. They may end with AnySegment.
func (l Layout) Find(key uint64, data []byte) (segments []int, err error) {
	entries, err := l.Decode(nil, l.PageOf(key), data)
	for _, e := range entries {
		if e.hash() == Entry(key).hash() {
			segments = append(segments, e.Segment())
		}
	}
	return segments, err
}
