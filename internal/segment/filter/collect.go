package filter

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/scratch"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// word is one word of a pattern's text.
type word struct {
	start, end         int32
	firstSlot, endSlot uint8
	// number says that the word is one Number slot, and nothing else.
	number bool
}

func (w *word) hasSlots() bool { return w.firstSlot < w.endSlot }

// site is a word, or two joined words, of a pattern, with at least one slot.
type site struct {
	first, last word
	joiner      byte   // 0 if there is only last
	lead        uint64 // of first, if it has no slots
}

type collector struct {
	keys  []uint64
	sites []site
	// sitesEnd has, for each pattern, where its sites end. There is a leading 0.
	sitesEnd []int
	// live is the sites of one part that can give keys, and liveEnd divides them
	// among its choices.
	live        []*site
	liveEnd     []int
	text        []byte
	first, last []uint64
	// recent has short words, padded with zeros, whose keys have been added.
	recent [1 << 10][2]uint64
}

var collectors scratch.Pool[collector]

// Append appends the filter of a block that is wholly in memory.
func Append(dst []byte, b *block.Block, pause block.Pause) []byte {
	c := collectors.Get()
	defer collectors.Put(c)
	c.keys, c.sites = slices.Grow(c.keys[:0], 3*b.Lines+b.Bytes/128), slices.Grow(c.sites[:0], 3*b.Patterns.Len())
	c.sitesEnd = append(c.sitesEnd[:0], 0)
	clear(c.recent[:])
	for i := range b.Patterns.Len() {
		c.addPattern(b.Pattern(uint32(i)))
		if c.sitesEnd = append(c.sitesEnd, len(c.sites)); i%32 == 0 {
			pause()
		}
	}
	for i := range b.Parts {
		if b.Parts[i].Slots > 0 {
			c.addPart(b, &b.Parts[i])
			pause()
		}
	}
	return appendFilter(dst, c.keys)
}

// add adds a key, unless it is the last one again.
func (c *collector) add(key uint64, ok bool) {
	if n := len(c.keys); ok && (n == 0 || c.keys[n-1] != key) {
		c.keys = append(c.keys, key)
	}
}

// addPattern adds the keys that lie wholly in a pattern's text, and notes the
// sites of those that depend on cells.
func (c *collector) addPattern(p pattern.Pattern) {
	text := p.Text()
	var previous word
	for start, end := query.NextWord(text, 0); start < end; start, end = query.NextWord(text, end) {
		w := word{start: int32(start), end: int32(end), firstSlot: previous.endSlot, endSlot: previous.endSlot}
		for ; int(w.endSlot) < p.Slots(); w.endSlot++ {
			offset, kind := p.Slot(int(w.endSlot))
			if offset >= end {
				break
			}
			w.number = kind == pattern.Number && end-start == 1
		}
		if w.hasSlots() {
			c.sites = append(c.sites, site{last: w})
		} else if !c.seen(text[start:], end-start) {
			c.add(wordKey(c.fold(text[start:end])))
		}
		if previous.end > 0 && isJoiner(text[previous.end:start]) && pattern.AllDigits(text[start:end]) {
			c.addPair(text, site{first: previous, last: w, joiner: text[previous.end]})
		}
		previous = w
	}
}

// seen reports whether the word text[:n] is known to have come before. Most have.
func (c *collector) seen(text string, n int) bool {
	if n > 16 || len(text) < 16 {
		return false
	}
	b := unsafe.Slice(unsafe.StringData(text), 16)
	w := [2]uint64{binary.LittleEndian.Uint64(b) & rowset.Low(8*n), binary.LittleEndian.Uint64(b[8:]) & rowset.Low(8*max(n-8, 0))}
	entry := &c.recent[(w[0]+w[1])*0x9e3779b97f4a7c15>>54]
	known := *entry == w
	*entry = w
	return known
}

func (c *collector) addPair(text string, s site) {
	if !s.first.hasSlots() {
		if s.lead = lead(c.fold(text[s.first.start:s.first.end]), s.joiner); s.lead == 0 {
			return
		}
		if !s.last.hasSlots() {
			c.add(pairKey(s.lead, s.joiner, numberOf(text[s.last.start:s.last.end])))
			return
		}
	}
	c.sites = append(c.sites, s)
}

func (c *collector) addPart(b *block.Block, part *block.Part) {
	cells, err := (&block.View{Block: b}).Cells(part)
	if err != nil {
		panic(err)
	}
	choices := b.Choices(part)
	if len(choices) == 1 && isBareID(b.Pattern(choices[0])) {
		c.first, c.last = cells.All(c.first, 1), cells.All(c.last, int(part.Slots))
		for i, first := range c.first {
			c.keys = append(c.keys, mix(first, c.last[i]))
		}
		return
	}
	c.live, c.liveEnd = c.live[:0], append(c.liveEnd[:0], 0)
	for _, choice := range choices {
		for i := c.sitesEnd[choice]; i < c.sitesEnd[choice+1]; i++ {
			if s := &c.sites[i]; s.joiner != 0 || c.mayBeKey(b.Pattern(choice), &s.last, &cells) {
				c.live = append(c.live, s)
			}
		}
		c.liveEnd = append(c.liveEnd, len(c.live))
	}
	for i := 0; i < cells.Lines && len(c.live) > 0; i++ {
		choice := cells.Get(0, i)
		for _, s := range c.live[c.liveEnd[choice]:c.liveEnd[choice+1]] {
			if !c.addNumbers(s, &cells, i) {
				c.addSpelled(b.Pattern(choices[choice]), s, func(slot int) uint64 { return cells.Get(1+slot, i) })
			}
		}
	}
}

// mayBeKey reports whether a word is long enough for a key with the largest cells.
func (c *collector) mayBeKey(p pattern.Pattern, w *word, cells *block.Cells) bool {
	if w.number {
		return cells.Columns[1+w.firstSlot].Ceiling() > fiveDigits
	}
	return len(c.spell(p, w, func(slot int) uint64 { return cells.Columns[1+slot].Ceiling() })) >= minNumberKey
}

// addNumbers adds a site's key straight from line i's cells, if it can.
func (c *collector) addNumbers(s *site, cells *block.Cells, i int) bool {
	if !s.last.number || s.first.hasSlots() && !s.first.number {
		return false
	}
	first, last := uint64(0), cells.Get(1+int(s.last.firstSlot), i)
	if s.first.number {
		first = cells.Get(1+int(s.first.firstSlot), i)
	}
	switch {
	case max(first, last) > mostDigits:
		return false
	case s.joiner == 0:
		c.add(numberKey(last))
	default:
		c.add(pairKey(s.lead|first, s.joiner, last))
	}
	return true
}

func (c *collector) addSpelled(p pattern.Pattern, s *site, cell func(slot int) uint64) {
	if last := c.spell(p, &s.last, cell); s.joiner == 0 {
		c.add(wordKey(last))
	} else if number := numberOf(last); number != 0 {
		c.add(pairKey(lead(c.spell(p, &s.first, cell), s.joiner), s.joiner, number))
	}
}

// isBareID reports whether p is just one or two full hexadecimal slots.
func isBareID(p pattern.Pattern) bool {
	for i := range p.Slots() {
		if _, kind := p.Slot(i); kind != fullHex {
			return false
		}
	}
	return p.Slots() <= 2 && len(p.Text()) == p.Slots()
}

// fold returns text folded, until the next call of fold or spell.
func (c *collector) fold(text string) string {
	c.text = query.AppendFold(c.text[:0], text)
	return block.AsString(c.text)
}

// spell returns a word folded, until the next call of fold or spell.
func (c *collector) spell(p pattern.Pattern, w *word, cell func(slot int) uint64) string {
	out, text, from := c.text[:0], p.Text(), int(w.start)
	for slot := int(w.firstSlot); slot < int(w.endSlot); slot++ {
		offset, kind := p.Slot(slot)
		if from < offset {
			out = query.AppendFold(out, text[from:offset])
		}
		start := len(out)
		if out = kind.Append(out, cell(slot)); kind == pattern.Word || kind >= pattern.UpperHex {
			for i := start; i < len(out); i++ {
				out[i] |= 'a' - 'A' // digits have this bit already
			}
		}
		from = offset + 1
	}
	if from < int(w.end) {
		out = query.AppendFold(out, text[from:w.end])
	}
	c.text = out
	return block.AsString(out)
}
