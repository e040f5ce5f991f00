package text

import (
	"bytes"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// setting is the context of a word in an index with places: the gaps on both its sides, and how it is spelled.
// A word's settings are in a table, grouped by the gap after it, so that a search passes over most of them.
//
//	divided  size of the table, size of the plain postings, the table, each setting's list, the plain postings
//	table    for each group: 4 * size of the gap + its ending, the gap, size of its settings, size of their lists, its settings
//	setting  a head, the gap before, perhaps the word, perhaps what is next, 2 * size of its list + (1 if that is packed)
type setting struct {
	// before is the end of the gap before the word. If it has maxGapBefore bytes, that gap may be longer.
	before []byte
	gapAfter
	// folded is as a context's. afterEscape says that the word is the end of another, which a written-out escape starts.
	folded, afterEscape bool
	letters             letterCase
	// spelled is the word, if letters is mixedCase.
	spelled []byte
	// next is the first digit of the next word, which the tail then follows, or anyLetter, or 0 if it is not known.
	next byte
	tail tail
}

// gapAfter is the gap after a word, and what ends it.
type gapAfter struct {
	after  []byte
	ending ending
}

type ending uint8

const (
	endsAtWord ending = iota
	endsAtEnd
	// isCut says that the gap goes on.
	isCut
)

const (
	maxGapBefore, maxGapAfter = 7, 15
	anyLetter                 = 'a'
)

// letterCase says how a word's ASCII letters differ from those of its key.
type letterCase uint8

const (
	lowerCase letterCase = iota
	titleCase
	upperCase
	mixedCase
)

// The parts of a setting's head, above the size of the gap before.
const (
	headFolded = 1 << (3 + iota)
	headAfterEscape
	headHasNext
	headCaseShift = 3 + iota
)

func isUpper(c byte) bool { return c-'A' <= 'Z'-'A' }

func caseOf(word []byte) letterCase {
	var uppers, letters uint32
	for _, c := range word {
		uppers, letters = uppers+one(isUpper(c)), letters+one(isLetter(c))
	}
	switch {
	case uppers == 0:
		return lowerCase
	case uppers == 1 && isUpper(word[0]):
		return titleCase
	case uppers == letters:
		return upperCase
	}
	return mixedCase
}

// appendWord appends a folded word as the setting spells it.
func (s *setting) appendWord(dst []byte, word string) []byte {
	if s.letters == mixedCase {
		return append(dst, s.spelled...)
	}
	dst = append(dst, word...)
	for i, added := 0, dst[len(dst)-len(word):]; i < len(word) && (s.letters == upperCase || s.letters == titleCase && i == 0); i++ {
		if isLetter(added[i]) {
			added[i] &^= 0x20
		}
	}
	return dst
}

// appendRest appends the word, the text after it, and the tail of that.
func (s *setting) appendRest(dst []byte, word string) context {
	dst = append(s.appendWord(dst, word), s.after...)
	switch {
	case s.ending == endsAtEnd:
		return append(dst, byte(thenEnd))
	case s.next == anyLetter:
		return append(dst, byte(thenLetter))
	case s.next != 0:
		return append(dst, s.next, byte(s.tail))
	}
	return append(dst, byte(thenAnything))
}

// startsValue reports whether the word is known to start its value.
func (s *setting) startsValue() bool { return len(s.before) == 0 && !s.afterEscape && !s.folded }

// appendContext appends the context that a folded word has in the setting.
func (s *setting) appendContext(dst []byte, word string) context {
	before := s.before[max(0, len(s.before)-(foldedFlag-1)):]
	head := byte(len(before)) | byte(foldedFlag*one(s.folded)|startsValueFlag*one(s.startsValue()))
	return s.appendRest(append(append(dst, head), before...), word)
}

func (g *gapAfter) compare(other *gapAfter) int {
	if order := bytes.Compare(g.after, other.after); order != 0 {
		return order
	}
	return int(g.ending) - int(other.ending)
}

// appendGroup appends a group of a table, given its settings as they are stored.
func (g *gapAfter) appendGroup(dst, settings []byte, listBytes int) []byte {
	dst = append(append(dst, byte(4*len(g.after))|byte(g.ending)), g.after...)
	return append(codec.AppendInt(codec.AppendInt(dst, len(settings)), listBytes), settings...)
}

// appendTo appends the setting as it is stored in its group.
func (s *setting) appendTo(dst []byte, listBytes int, form listForm) []byte {
	head := uint32(len(s.before)) | headFolded*one(s.folded) | headAfterEscape*one(s.afterEscape) | headHasNext*one(s.next != 0)
	dst = append(append(dst, byte(head)|byte(s.letters)<<headCaseShift), s.before...)
	if s.letters == mixedCase {
		dst = append(dst, s.spelled...)
	}
	if s.next != 0 {
		dst = append(dst, s.next)
	}
	if isDigit(s.next) {
		dst = append(dst, byte(s.tail))
	}
	return codec.AppendInt(dst, 2*listBytes+int(one(form == packedPlaces)))
}

// tableReader reads a table of settings, and fails at its end.
type tableReader struct {
	table []byte
	at    int
}

func (r *tableReader) take(n int) []byte {
	if n > len(r.table)-r.at {
		page.Fail(codec.Unreadable("a word's settings"))
	}
	r.at += n
	return r.table[r.at-n : r.at]
}

func (r *tableReader) number() (x int) {
	x, r.at = varint(r.table, r.at)
	return x
}

// read sets all of a setting but its gapAfter, and returns its list with no offset.
func (r *tableReader) read(s *setting, wordBytes int) Postings {
	head := r.take(1)[0]
	s.before, s.letters, s.next = r.take(int(head&maxGapBefore)), letterCase(head>>headCaseShift), 0
	s.folded, s.afterEscape = head&headFolded != 0, head&headAfterEscape != 0
	if s.letters == mixedCase {
		s.spelled = r.take(wordBytes)
	}
	if head&headHasNext != 0 {
		s.next = r.take(1)[0]
	}
	if isDigit(s.next) {
		s.tail = tail(r.take(1)[0])
	}
	size := r.number()
	return Postings{size: size >> 1, form: loosePlaces + listForm(size&1)}
}

// firstRead returns how much of some postings to read at once: all, if that costs less than the reads of their parts.
func firstRead(p Postings) int {
	const fewBytes, headBytes = 8 << 10, 256
	if p.size <= fewBytes {
		return p.size
	}
	return headBytes
}

// listAt is w.At for a list, which may have come with its table or its headers.
func (c *Cursor) listAt(w *page.Window, offset int64, n int) []byte {
	for _, other := range [...]*page.Window{&c.tables, &c.headers} {
		if start, data := other.Held(); start <= offset && offset+int64(n) <= start+int64(len(data)) {
			return data[offset-start:][:n]
		}
	}
	return w.At(offset, n)
}

// partsOf returns where the table and the plain postings of a word with settings are.
func (c *Cursor) partsOf(p Postings) (table, plain Postings) {
	head := tableReader{table: c.tables.At(p.offset, firstRead(p))}
	table.size, plain.size = head.number(), head.number()
	if head.at+table.size+plain.size > p.size {
		page.Fail(codec.Unreadable("a word's settings"))
	}
	table.offset, plain.offset = p.offset+int64(head.at), p.offset+int64(p.size-plain.size)
	return table, plain
}

// eachSetting calls visit with each setting of a word whose gapAfter is wanted, and its list. It returns the word's plain postings.
func (c *Cursor) eachSetting(w foundWord, wanted func(*gapAfter) bool, visit func(*setting, Postings)) (plain Postings) {
	if w.postings.form != divided {
		return w.postings
	}
	table, plain := c.partsOf(w.postings)
	c.file.Meter.Spend(table.size)
	groups, offset, s := tableReader{table: c.tables.At(table.offset, table.size)}, table.offset+int64(table.size), &c.setting
	for groups.at < table.size {
		head := groups.take(1)[0]
		s.after, s.ending = groups.take(int(head/4)), ending(head%4)
		size, end := groups.number(), offset+int64(groups.number())
		settings := tableReader{table: groups.take(size)}
		for isWanted := wanted(&s.gapAfter); isWanted && settings.at < size; {
			list := settings.read(s, len(w.word))
			list.offset, offset = offset, offset+int64(list.size)
			if offset > min(end, plain.offset) {
				page.Fail(codec.Unreadable("a word's settings"))
			}
			visit(s, list)
		}
		offset = end
	}
	return plain
}

func anyGap(*gapAfter) bool { return true }

// agreesWith reports whether some folded text can follow the word.
func (g *gapAfter) agreesWith(text string) bool {
	shared := min(len(g.after), len(text))
	return intern.String(g.after[:shared]) == text[:shared]
}
