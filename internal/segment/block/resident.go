package block

import (
	"slices"
)

// rowBytes is what Rows takes for a line, once it is sorted too.
const rowBytes = 14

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

// Resident is about the memory that the block takes now, with its Memo full.
func (b *Block) Resident() int {
	// The patterns' sketches are the dictionary's, and mostly shared.
	n := b.headBytes() - 56*b.Patterns.Len() + b.Memo.Limit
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

func (b *Block) loaded(bytes int) {
	if b.OnLoad != nil {
		b.OnLoad(bytes)
	}
}

// paged returns the block with its planes dealt into the pages that were written,
// so that searches find the newest blocks decoded. It leaves out pages of IDs,
// which are most of the bytes and are seldom needed.
func (w *pageWriter) paged(patterns Strings, pages int) *Block {
	b := &Block{
		Summary: w.Summary, Headers: w.Headers, Spans: w.Spans, Commons: w.Commons, Names: w.Names, Patterns: patterns, Groups: w.Groups,
		Parts: slices.Clone(w.Parts), choices: w.choices, columns: slices.Clone(w.columns), pages: make([]page, pages), textPages: w.texts,
	}
	b.rows.Store(w.rows.Load())
	b.setExtents(w.sizes)
	wanted := make([]bool, len(b.pages))
	for i := range b.Parts {
		p := &b.Parts[i]
		p.page = w.pageOf[i]
		size, lines := b.planeBytes(uint32(i))
		columns := b.Columns(p)
		for c := range columns {
			b.pages[p.page].place(&columns[c], lines)
		}
		wanted[p.page] = wanted[p.page] || p.Name == Message || size > 0 && size < minSharedWidth*lines && lines >= minSharedLines
	}
	for i := range b.Parts {
		p := &b.Parts[i]
		if !wanted[p.page] {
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
