package block

import (
	"bytes"
)

// rowBytes is what Rows takes for a line, once it is sorted too.
const rowBytes = 14

// headBytes is about the memory of a block that has no rows or pages loaded.
func (b *Block) headBytes() int {
	return 512 + 104*b.Batches + 8*len(b.Commons) +
		len(b.Names.text) + 4*b.Names.Len() + len(b.Patterns.text) + 68*b.Patterns.Len() +
		20*len(b.Groups) + 88*len(b.Parts) + 4*len(b.choices) + 16*len(b.columns)
}

// Resident is about the memory that the block takes now, with its Memo full.
func (b *Block) Resident() int {
	n := b.headBytes() + b.Memo.Limit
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

// Reopen opens what b.Store has just written, and gives it b's rows and most of
// its planes, so that searches find the newest blocks decoded. It leaves out
// pages of IDs, which are most of the bytes and are seldom needed.
func (b *Block) Reopen(stored []byte, layout Layout) (*Block, error) {
	v, err := Open(bytes.NewReader(stored), 0, layout)
	if err != nil {
		return nil, err
	}
	v.rows.Store(b.rows.Load())
	wanted := make([]bool, len(v.pages))
	for i := range v.Parts {
		size, lines := v.planeBytes(uint32(i))
		if p := &v.Parts[i]; p.Name == Message || size > 0 && size < minSharedWidth*lines && lines >= minSharedLines {
			wanted[p.page] = true
		}
	}
	for i := range v.Parts {
		p := &v.Parts[i]
		if !wanted[p.page] {
			continue
		}
		page := &v.pages[p.page]
		if page.data.Load() == nil {
			page.data.Store(new(make([]byte, page.size+Slack)))
		}
		from, to := b.loadedCells(&b.Parts[i]), v.loadedCells(p)
		for c := range to.Columns {
			copy(to.planes(&to.Columns[c]), from.planes(&from.Columns[c]))
		}
	}
	return v.Block, nil
}
