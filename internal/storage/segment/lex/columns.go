package lex

import (
	"math/bits"
	"slices"
)

// Columns lists the words of some values, with a list for each property, so that vectors can work on many words at once.
// The lists have one length, which leaves room after the Len words. The zero value is ready to use.
type Columns struct {
	Len          int
	Starts, Ends []uint32
	// DigitEnds has the end of each word's leading digits, which is its start if it has none.
	DigitEnds []uint32
	// Classes has each word's Class.
	Classes []uint32
	// Tags has what the caller said of each word's value.
	Tags []uint64
}

// Reserve makes room for n more words.
func (c *Columns) Reserve(n int) {
	if c.Len+n > len(c.Starts) {
		c.resize(2*c.Len + n)
	}
}

func (c *Columns) resize(n int) {
	for _, list := range [...]*[]uint32{&c.Starts, &c.Ends, &c.DigitEnds, &c.Classes} {
		*list = slices.Grow(*list, n-len(*list))[:n]
	}
	c.Tags = slices.Grow(c.Tags, n-len(c.Tags))[:n]
}

// Append adds one word, and takes it to have no leading digits.
func (c *Columns) Append(w Word, tag uint64) {
	c.Reserve(1)
	i := c.Len
	c.Starts[i], c.Ends[i], c.DigitEnds[i], c.Classes[i], c.Tags[i] = w.Start, w.End, w.Start, uint32(w.Class), tag
	c.Len++
}

// AppendFrom adds some words of other columns, without their tags.
func (c *Columns) AppendFrom(other *Columns, from, to int) {
	c.Reserve(to - from)
	copy(c.Starts[c.Len:], other.Starts[from:to])
	copy(c.Ends[c.Len:], other.Ends[from:to])
	copy(c.DigitEnds[c.Len:], other.DigitEnds[from:to])
	c.Len += copy(c.Classes[c.Len:], other.Classes[from:to])
}

// edges has a bit for each byte of a chunk. Each word has one in starts, in ends and in digitEnds, though maybe in different chunks.
type edges struct {
	starts, ends, digitEnds uint64
	// classes has, for each bit of a Class but Joined, the ends of the words that have it.
	classes [classBits - 1]uint64
}

// AppendWords adds every word of the value to c. Their places count from base.
func (s *Scanner) AppendWords(c *Columns, base uint32, tag uint64) {
	const mostWords = chunkBytes / 2
	c.Reserve((len(s.chunks) + 1) * mostWords)
	if hasCompress {
		expandByVectors(c, s.findEdges(), &s.Folded[:1][0], base, tag)
	} else {
		expandByBits(c, s.findEdges(), s.Folded, base, tag)
	}
}

func (s *Scanner) findEdges() []edges {
	if len(s.edges) < len(s.chunks) {
		s.edges = make([]edges, cap(s.chunks))
	}
	all := s.edges[:len(s.chunks)]
	var leading, digits, lowers, uppers, others endsWith
	var wordBefore, lettersBefore uint64
	for i := range all {
		c, e := &s.chunks[i], &all[i]
		word := c.word()
		follows, letters := word<<1|wordBefore>>63, word&^c.digit
		e.starts, e.ends = word&^follows, follows&^word
		e.digitEnds = leading.next(c.digit, e.starts)
		e.classes[0], e.classes[1] = digits.next(word, c.digit), lowers.next(word, c.lowerHex)
		e.classes[2], e.classes[3] = uppers.next(word, c.upperHex), others.next(word, c.otherLetter)
		e.classes[4] = (letters<<1 | lettersBefore>>63) & (letters<<2 | lettersBefore>>62)
		wordBefore, lettersBefore = word, letters
	}
	return all
}

// joined has Joined for each joiner.
var joined = func() (classes [256]Class) {
	for c := range classes {
		if IsJoiner(byte(c)) {
			classes[c] = Joined
		}
	}
	return classes
}()

func expandByBits(c *Columns, all []edges, text []byte, base uint32, tag uint64) {
	put := func(list []uint32, places uint64) []uint32 {
		n := 0
		for ; places != 0; places &= places - 1 {
			list[n] = base + uint32(bits.TrailingZeros64(places))
			n++
		}
		return list[n:]
	}
	text = text[:len(text)+1] // with a zero of its padding
	starts, digitEnds, n := c.Starts[c.Len:], c.DigitEnds[c.Len:], c.Len
	for i := range all {
		e := &all[i]
		starts, digitEnds = put(starts, e.starts), put(digitEnds, e.digitEnds)
		for ends := e.ends; ends != 0; ends &= ends - 1 {
			at := bits.TrailingZeros64(ends) & 63
			class := e.classes[0]>>at&1 | e.classes[1]>>at&1<<1 | e.classes[2]>>at&1<<2 | e.classes[3]>>at&1<<3 | e.classes[4]>>at&1<<4
			class |= uint64(joined[text[i*chunkBytes+at]])
			c.Ends[n], c.Classes[n], c.Tags[n] = base+uint32(at), uint32(class), tag
			n++
		}
		base += chunkBytes
	}
	c.Len = n
}
