package block

import (
	"slices"

	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// Long values seldom repeat, so their patterns are most of a block's bytes. A
// stored block with many keeps them out of its head, in text pages, and a search
// reads only those of the lines that it must test or return. Text pages belong
// to a View and are never cached, or one search would push out everything else.
const (
	longPattern   = 256
	minLongBytes  = 256 << 10 // in a block, for it to have text pages
	textPageBytes = 128 << 10

	// In the head, a pattern of a text page is one byte: its slots, plus this.
	stubFlag = 0x80
)

// textPage has the long patterns with first <= number < end.
type textPage struct {
	first, end uint32
	extent     extent
}

func isStub(p string) bool { return len(p) == 1 && p[0] >= stubFlag }

// writeTextPages returns the block's patterns with stubs for those that it wrote.
func (w *pageWriter) writeTextPages() Strings {
	long, total := make([]bool, w.Patterns.Len()), 0
	for i := range long {
		if n := len(w.Patterns.At(uint32(i))); n > longPattern {
			long[i], total = true, total+n
		}
	}
	if total < minLongBytes {
		return w.Patterns
	}
	for _, c := range w.Commons {
		long[c.Pattern] = false
	}
	var brief, page Strings
	for i := range long {
		if p := w.Patterns.At(uint32(i)); long[i] {
			brief.add(string([]byte{stubFlag | p[0]}))
			page.add(p)
		} else {
			brief.add(p)
			page.add("")
		}
		if len(page.text) >= textPageBytes || i == len(long)-1 {
			start := len(w.body)
			w.body = appendLengths(codec.AppendText(w.body, page.text, codec.Thorough), &page)
			w.endSection(start)
			w.texts = append(w.texts, textPage{first: uint32(i + 1 - page.Len()), end: uint32(i + 1)})
			page = Strings{page.text[:0], page.ends[:0]}
		}
	}
	return brief
}

func (b *Block) textPageOf(number uint32) int {
	n, _ := slices.BinarySearchFunc(b.textPages, number+1, func(p textPage, end uint32) int { return int(p.end) - int(end) })
	return n
}

// Pattern is Block's, and also returns long patterns once they are loaded.
func (v *View) Pattern(number uint32) pattern.Pattern {
	p := v.Patterns.At(number)
	if v.texts != nil && isStub(p) {
		n := v.textPageOf(number)
		p = v.texts[n].Load().At(number - v.textPages[n].first)
	}
	return pattern.Pattern(p)
}

// LoadChoices lets Pattern return all of a part's patterns.
func (v *View) LoadChoices(p *Part) error {
	for i := p.firstChoice; v.texts != nil && i < p.endChoice; i++ {
		if err := v.loadPattern(v.choices[i]); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) loadPattern(number uint32) error {
	if v.texts == nil || !isStub(v.Patterns.At(number)) {
		return nil
	}
	return v.loadTextPage(v.textPageOf(number))
}

func (v *View) loadTextPage(n int) error {
	if v.texts[n].Load() != nil {
		return nil
	}
	page := &v.textPages[n]
	section, err := v.section(page.extent)
	if err != nil {
		return err
	}
	r := codec.NewReader(section)
	long := readStrings(&r, r.Text())
	if long.Len() != int(page.end-page.first) {
		r.Fail()
	}
	for i := page.first; i < page.end && !r.Failed(); i++ {
		stub, p := v.Patterns.At(i), pattern.Pattern(long.At(i-page.first))
		if isStub(stub) && (!p.Valid() || p[0]|stubFlag != stub[0]) {
			r.Fail()
		}
	}
	if err := r.Close("block text"); err != nil {
		return err
	}
	v.texts[n].Store(&long)
	return nil
}
