package text

import (
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// idIndex gathers the postings of keys that seldom repeat, such as IDs. There are
// millions, so a hash table of them would miss the processor's cache each time.
// They are only listed as they come, and are sorted at the end, a small list at a time.
type idIndex struct {
	// lists is by the keys' mark, with the unmarked ones last, and then by the first byte of the rest.
	// Hexadecimal keys are by their first two digits.
	lists [(lastMark + 2) * 256]*idList
	// short has the keys that fit a shortHex, which is far quicker to sort. It has an item for each of their strings.
	short [256][]shortID
	// recent finds a key that the string before had too, so that its run can go on. It is by the key's hash.
	recent [1 << 11]recentID
	// bytes is about the memory of the lists, with their spare room.
	bytes int
}

// idList has a key for each run of strings. A key may have several.
type idList struct {
	keys intern.List
	runs []run
}

// shortID is the halves of a shortHex, and a string that has it.
type shortID struct{ high, low, number uint32 }

// A shortHex has four bits for each digit, the first one highest, and then how many there are. So it sorts as the word does.
const maxShortHexDigits = 15

// shortHexOf returns the shortHex of a word's first digits. There must be room for 16 bytes behind its start.
func shortHexOf(word []byte) uint64 {
	size := min(len(word), maxShortHexDigits)
	digits := lex.EightHexDigits(binary.BigEndian.Uint64(word[:8]))<<32 | lex.EightHexDigits(binary.BigEndian.Uint64(word[8:16]))
	return digits&^(^uint64(0)>>(4*size)) | uint64(size)
}

func appendShortHex(dst []byte, short uint64) []byte {
	for size := short & 15; size > 0; size, short = size-1, short<<4 {
		dst = append(dst, "0123456789abcdef"[short>>60])
	}
	return dst
}

// recentID is a run of some idList, with its key's hash and its end.
type recentID struct{ hash, index, to uint32 }

// add lists a string under the key that is a mark, which may be empty, and then the rest, which may not.
func (x *idIndex) add(mark string, rest []byte, number uint32) {
	switch mark {
	case "":
		x.addSpelled((lastMark+1)*256+int(rest[0]), rest, number)
	case hexMark:
		x.addHex(slices.Grow(rest, max(0, 16-len(rest))), number)
	default:
		x.addSpelled(int(mark[0])*256+int(rest[0]), rest, number)
	}
}

// addHex is add for a hexadecimal word, as shortHexOf takes it.
func (x *idIndex) addHex(word []byte, number uint32) {
	short := shortHexOf(word)
	first := short >> 56
	if len(word) > maxShortHexDigits {
		x.addSpelled(int(hexMark[0])*256+int(first), word, number)
		return
	}
	x.short[first] = append(intern.Grow(x.short[first], 1), shortID{uint32(short >> 32), uint32(short), number})
	const shortBytes = 12
	x.bytes += shortBytes * 3 / 2
}

func (x *idIndex) addSpelled(at int, rest []byte, number uint32) {
	if x.lists[at] == nil {
		x.lists[at] = new(idList)
	}
	l, key := x.lists[at], intern.String(rest)
	hash := intern.Hash(key)
	recent := &x.recent[hash%uint32(len(x.recent))]
	if recent.hash == hash && recent.to >= number && int(recent.index) < len(l.runs) && l.runs[recent.index].to >= number && l.keys.At(int(recent.index)) == key {
		recent.to, l.runs[recent.index].to = number+1, number+1
		return
	}
	*recent = recentID{hash, uint32(l.keys.Append(key)), number + 1}
	l.runs = append(intern.Grow(l.runs, 1), run{number, number + 1})
	const runBytes = 12
	x.bytes += (len(key) + runBytes) * 3 / 2
}

// each calls visit with each key and its postings, in order.
func (x *idIndex) each(meter *query.Meter, visit func(key, postings []byte)) {
	s := idSorter{spelled: NewSorter(meter), short: packed.Sorter[uint64]{Meter: meter}, visit: visit}
	for at, l := range &x.lists {
		x.lists[at], s.mark, s.ids = nil, s.mark[:0], nil
		if at/256 <= lastMark {
			s.mark = append(s.mark, byte(at/256))
		}
		if string(s.mark) == hexMark {
			s.ids, x.short[at%256] = x.short[at%256], nil
		}
		s.sortShort()
		if l != nil {
			s.visitSpelled(l)
		}
		s.visitShortBefore("\xff")
	}
}

// idSorter goes through one idList after another.
type idSorter struct {
	spelled *Sorter
	short   packed.Sorter[uint64]
	visit   func(key, postings []byte)
	mark    []byte

	// ids are the short keys that belong with the list, and order has their places once sorted. visited is how many are done.
	ids     []shortID
	keys    []uint64
	order   []uint32
	visited int

	key, postings []byte
	runs          []run
	// ordered has the list's runs in the order of their keys.
	ordered []run
}

func (s *idSorter) sortShort() {
	s.keys, s.order, s.visited = s.keys[:0], s.order[:0], 0
	for i, id := range s.ids {
		s.keys, s.order = append(s.keys, uint64(id.high)<<32|uint64(id.low)), append(s.order, uint32(i))
	}
	s.short.Sort(s.order, s.keys)
}

func (s *idSorter) visitSpelled(l *idList) {
	order := s.spelled.Order(&l.keys)
	s.ordered = packed.PickInto(slices.Grow(s.ordered[:0], len(order))[:len(order)], l.runs, order, s.short.Meter)
	i := 0
	for rest := range l.keys.Each(order) {
		if i > 0 && rest != string(s.key[len(s.mark):]) {
			s.endKey()
		}
		if len(s.runs) == 0 {
			s.visitShortBefore(rest)
			s.key = append(append(s.key[:0], s.mark...), rest...)
		}
		s.runs = append(s.runs, s.ordered[i])
		i++
	}
	s.endKey() // A list is never empty.
}

func (s *idSorter) visitShortBefore(rest string) {
	for s.visited < len(s.order) {
		short := s.short.Key(s.visited)
		s.key = appendShortHex(append(s.key[:0], hexMark[0]), short)
		if string(s.key[len(hexMark):]) > rest {
			return
		}
		for ; s.visited < len(s.order) && s.short.Key(s.visited) == short; s.visited++ {
			number := s.ids[s.order[s.visited]].number
			s.runs = append(s.runs, run{number, number + 1})
		}
		s.endKey()
	}
}

func (s *idSorter) endKey() {
	s.short.Meter.Spend(16 * len(s.runs))
	s.postings, s.runs = appendRuns(s.postings[:0], s.runs), s.runs[:0]
	s.visit(s.key, s.postings)
}

// appendRuns encodes runs that are sorted by their starts, and may overlap.
func appendRuns(dst []byte, runs []run) []byte {
	var end uint32
	for i := 0; i < len(runs); {
		r := runs[i]
		for i++; i < len(runs) && runs[i].from <= r.to; i++ {
			r.to = max(r.to, runs[i].to)
		}
		step, length, long := r.values(end)
		dst, end = binary.AppendUvarint(dst, uint64(step)), r.to
		if long {
			dst = binary.AppendUvarint(dst, uint64(length))
		}
	}
	return dst
}
