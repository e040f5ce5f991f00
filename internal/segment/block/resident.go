package block

import (
	"slices"
)

// What Rows takes for a line, and what it adds once it is sorted.
const rowBytes, sortedBytes = 12, 2

// headBytes is about the memory of a block that has no rows or pages loaded.
func (b *Block) headBytes() int {
	return 512 + 104*b.Batches + 8*len(b.Commons) + len(b.Names.text) + 4*b.Names.Len() +
		len(b.Patterns.text) + 68*b.Patterns.Len() + b.GroupBytes()
}

// GroupBytes is what describes the block's groups. Like blocks mostly have the
// same groups, so merging them saves most of it.
func (b *Block) GroupBytes() int {
	return 20*len(b.Groups) + 88*len(b.Parts) + 4*len(b.choices) + 16*len(b.columns)
}

// Resident is about the memory that the block takes when nobody has searched it.
func (b *Block) Resident() int {
	// The patterns' sketches are the dictionary's, and mostly shared.
	n := b.headBytes() - 56*b.Patterns.Len()
	if b.rows.Load() != nil {
		n += rowBytes * b.Lines
	}
	for i := range b.pages {
		if b.pages[i].data.Load() != nil {
			n += b.pages[i].size
		}
	}
	return n
}

// OnGrow has fn told of all that searches add to Resident. Call it before the
// block is shared.
func (b *Block) OnGrow(fn func(bytes int)) { b.Memo.OnGrow = fn }

func (b *Block) loaded(bytes int) {
	if b.Memo.OnGrow != nil {
		b.Memo.OnGrow(bytes)
	}
}

// usualPages marks all but the pages of IDs, which are a third of a block's
// memory and are seldom needed.
func (b *Block) usualPages() []bool {
	usual, values := make([]bool, len(b.pages)), make([]int, len(b.pages))
	for i := range b.Parts {
		p, g := &b.Parts[i], &b.Groups[b.Parts[i].Group]
		values[p.page] += int(g.End - g.Start)
		usual[p.page] = usual[p.page] || p.Name == Message || b.pages[p.page].size < minSharedWidth*values[p.page]
	}
	return usual
}

// LoadUsual loads the rows, and the pages that most searches need.
func (v *View) LoadUsual() error {
	for n, usual := range v.usualPages() {
		if usual && v.pages[n].data.Load() == nil {
			if err := v.loadPage(n); err != nil {
				return err
			}
		}
	}
	_, err := v.Rows()
	return err
}

// paged returns the block as it would be after Open and LoadUsual, but decodes nothing.
func (w *pageWriter) paged(patterns Strings, pages int) *Block {
	b := &Block{
		Summary: w.Summary, Headers: w.Headers, Spans: w.Spans, Commons: w.Commons, Names: w.Names, Patterns: patterns, Groups: w.Groups,
		Parts: slices.Clone(w.Parts), choices: w.choices, columns: slices.Clone(w.columns), pages: make([]page, pages), textPages: w.texts,
	}
	b.rows.Store(w.rows.Load())
	b.setExtents(w.sizes)
	for i := range b.Parts {
		p := &b.Parts[i]
		p.page = w.pageOf[i]
		_, lines := b.planeBytes(uint32(i))
		columns := b.Columns(p)
		for c := range columns {
			b.pages[p.page].place(&columns[c], lines)
		}
	}
	usual := b.usualPages()
	for i := range b.Parts {
		p := &b.Parts[i]
		if !usual[p.page] {
			continue
		}
		if page := &b.pages[p.page]; page.data.Load() == nil {
			page.data.Store(new(make([]byte, page.size+Slack)))
		}
		from, to := w.loadedCells(&w.Parts[i]), b.loadedCells(p)
		for c := range to.Columns {
			copy(to.planes(&to.Columns[c]), from.planes(&from.Columns[c]))
		}
	}
	b.finish()
	return b
}
