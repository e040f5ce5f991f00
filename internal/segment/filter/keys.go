package filter

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// A key is the hash of some folded text. A block's filter has a key for
//
//   - each word, except short ones that look like numbers, which nearly every
//     block would have;
//   - each two numbers joined by "-", "_" or "/", such as 88-4123, whose halves
//     are common and whose whole is not;
//   - each word and number joined by "-", such as web-17.
//
// These rules are part of the segment format.
const (
	minNumberKey = 6
	minPairKey   = 6
	// maxLeafKeys bounds the reads that one pasted paragraph costs for each block.
	maxLeafKeys = 3
)

// hash is XXH3, except for 16 or 32 hexadecimal digits. Most keys are trace and
// span IDs, and this way theirs come straight from their cells.
func hash(text string) uint64 {
	if len(text) == 16 || len(text) == 32 {
		first, n := fullHex.Take(text)
		last, m := fullHex.Take(text[len(text)-16:])
		if n > 0 && m > 0 {
			return hashID(first, last)
		}
	}
	return xxh3.HashString(text)
}

const fullHex = pattern.LowerHex + 15

func hashID(first, last uint64) uint64 {
	for _, v := range [...]uint64{last, 0} {
		first = (first ^ first>>32) * 0xd6e8feb86659fd93
		first = (first^first>>29)*0x9e3779b97f4a7c15 + v
	}
	return first ^ first>>32
}

func isWordKey(folded string) bool {
	return len(folded) >= minNumberKey || !pattern.MayHoldSlot(folded)
}

func isJoiner(gap string) bool { return gap == "-" || gap == "_" || gap == "/" }

// isPairKey tests two words with a joiner, which is at offset gap.
func isPairKey(text string, gap int) bool {
	return len(text) >= minPairKey && isPair(text[:gap], text[gap:gap+1], text[gap+1:])
}

func isPair(first, gap, second string) bool {
	return isJoiner(gap) && pattern.AllDigits(second) && (gap == "-" || pattern.AllDigits(first))
}

// termKeys returns the most telling keys of a value that has these terms.
func termKeys(terms []query.Term) (keys []uint64) {
	var texts []string
	for i, t := range terms {
		if !t.Whole() {
			continue
		}
		if isWordKey(t.Word) {
			texts = append(texts, t.Word)
		}
		if t.Joined && terms[i-1].Whole() && isJoiner(t.Gap) {
			if pair := terms[i-1].Word + t.Gap + t.Word; isPairKey(pair, len(terms[i-1].Word)) {
				texts = append(texts, pair)
			}
		}
	}
	rarity := func(text string) int {
		if pattern.HasDigit(text) {
			return 100 + len(text)
		}
		return min(len(text), 100)
	}
	slices.SortStableFunc(texts, func(a, b string) int { return rarity(b) - rarity(a) })
	for _, text := range texts[:min(len(texts), maxLeafKeys)] {
		keys = append(keys, hash(text))
	}
	return keys
}

// site is a word, or two joined words, of a pattern, with at least one slot.
type site struct {
	start, end         int // in the pattern's text
	firstSlot, endSlot int
	pair               bool
}

type collector struct {
	keys  []uint64
	sites []site
	// sitesEnd has, for each pattern, where its sites end. There is a leading 0.
	sitesEnd []int
	// live is the sites of one part that can give keys, and liveEnd divides them
	// among its choices.
	live        []site
	liveEnd     []int
	text        []byte
	first, last []uint64
}

var collectors = sync.Pool{New: func() any { return new(collector) }}

// Append appends the filter of a block that is wholly in memory.
func Append(dst []byte, b *block.Block, pause block.Pause) []byte {
	c := collectors.Get().(*collector)
	defer collectors.Put(c)
	c.keys, c.sites, c.sitesEnd = c.keys[:0], c.sites[:0], append(c.sitesEnd[:0], 0)
	for i := range b.Patterns.Len() {
		c.addPattern(b.Pattern(uint32(i)))
		c.sitesEnd = append(c.sitesEnd, len(c.sites))
	}
	for i := range b.Parts {
		if b.Parts[i].Slots > 0 {
			c.addPart(b, &b.Parts[i])
			pause()
		}
	}
	return appendFilter(dst, c.keys)
}

func asString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// addPattern adds the keys that lie wholly in a pattern's text, and notes the
// sites of those that depend on cells.
func (c *collector) addPattern(p pattern.Pattern) {
	text := p.Text()
	var previous site
	for start, end := query.NextWord(text, 0); start < end; start, end = query.NextWord(text, end) {
		word := site{start: start, end: end, firstSlot: previous.endSlot, endSlot: previous.endSlot}
		for ; word.endSlot < p.Slots(); word.endSlot++ {
			if offset, _ := p.Slot(word.endSlot); offset >= end {
				break
			}
		}
		c.addSite(p, word)
		if previous.end > 0 && isPair(text[previous.start:previous.end], text[previous.end:start], text[start:end]) {
			c.addSite(p, site{previous.start, end, previous.firstSlot, word.endSlot, true})
		}
		previous = word
	}
}

func (c *collector) addSite(p pattern.Pattern, s site) {
	if s.firstSlot < s.endSlot {
		c.sites = append(c.sites, s)
		return
	}
	c.text = query.AppendFold(c.text[:0], p.Text()[s.start:s.end])
	c.addKey(s.pair)
}

func (c *collector) addKey(pair bool) {
	text := asString(c.text)
	if pair && isPairKey(text, slices.IndexFunc(c.text, func(b byte) bool { return b == '-' || b == '_' || b == '/' })) || !pair && isWordKey(text) {
		c.keys = append(c.keys, hash(text))
	}
}

func (c *collector) addPart(b *block.Block, part *block.Part) {
	cells, err := block.View{Block: b}.Cells(part)
	if err != nil {
		panic(err)
	}
	choices := b.Choices(part)
	if len(choices) == 1 && isBareID(b.Pattern(choices[0])) {
		c.first, c.last = cells.All(c.first, 1), cells.All(c.last, int(part.Slots))
		for i, first := range c.first {
			c.keys = append(c.keys, hashID(first, c.last[i]))
		}
		return
	}
	c.live, c.liveEnd = c.live[:0], append(c.liveEnd[:0], 0)
	for _, choice := range choices {
		p := b.Pattern(choice)
		for _, s := range c.sites[c.sitesEnd[choice]:c.sitesEnd[choice+1]] {
			// The largest numbers give the longest text. If that is too short, all are.
			c.render(p, s, func(slot int) uint64 { return cells.Columns[1+slot].Ceiling() })
			if len(c.text) >= min(minNumberKey, minPairKey) {
				c.live = append(c.live, s)
			}
		}
		c.liveEnd = append(c.liveEnd, len(c.live))
	}
	for i := 0; i < cells.Lines && len(c.live) > 0; i++ {
		choice := cells.Get(0, i)
		for _, s := range c.live[c.liveEnd[choice]:c.liveEnd[choice+1]] {
			c.render(b.Pattern(choices[choice]), s, func(slot int) uint64 { return cells.Get(1+slot, i) })
			if len(c.text) >= min(minNumberKey, minPairKey) {
				c.addKey(s.pair)
			}
		}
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

// render sets c.text to a site's text, folded.
func (c *collector) render(p pattern.Pattern, s site, cell func(slot int) uint64) {
	out, text, from := c.text[:0], p.Text(), s.start
	for slot := s.firstSlot; slot < s.endSlot; slot++ {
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
	if from < s.end {
		out = query.AppendFold(out, text[from:s.end])
	}
	c.text = out
}
