package block

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/segment/codec"
)

// A page holds the parts of one field, or of a few small ones, so that a search
// reads only the fields that it tests. Its first byte says how it keeps them.
const (
	// plainPage has every plane of every part.
	plainPage = 0
	// sharedPage has each distinct list of cells once, then which one each line
	// has, then the planes of choices. It suits IDs that recur across groups.
	sharedPage = 1

	pageBytes = 32 << 10 // a plain page closes at this size
	// A field is tried as a shared page only if its lines are this many and wide.
	minSharedLines, minSharedWidth = 256, 6
)

// pageWriter deals a block's parts into pages.
type pageWriter struct {
	*Block
	body   []byte
	sizes  []int // of the sections of body: the rows, the pages, the text pages
	texts  []textPage
	pageOf []uint16
	pause  Pause
}

func (b *Block) loadedCells(p *Part) Cells { return b.cellsIn(p, *b.pages[p.page].data.Load()) }

// planeBytes returns the size of a part's planes, and how many lines it has.
func (b *Block) planeBytes(part uint32) (size, lines int) {
	cells := b.cellsIn(&b.Parts[part], nil)
	for _, c := range cells.Columns {
		size += cells.Lines * bits.OnesCount8(c.Varying)
	}
	return size, cells.Lines
}

func (w *pageWriter) writePages() {
	// Messages of all shapes are searched together.
	class := func(part uint32) uint64 {
		if p := &w.Parts[part]; p.Name != Message {
			return uint64(p.Name)<<8 | uint64(p.Slots)
		}
		return 0
	}
	order := make([]uint32, len(w.Parts))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(x, y uint32) int { return cmp.Or(cmp.Compare(class(x), class(y)), cmp.Compare(x, y)) })
	w.pageOf = make([]uint16, len(order))
	var pending []uint32
	pendingBytes := 0
	flush := func(atLeast int) {
		if len(pending) > 0 && pendingBytes >= atLeast {
			w.writePlain(pending)
			pending, pendingBytes = pending[:0], 0
		}
	}
	for len(order) > 0 {
		n := 1
		for n < len(order) && class(order[n]) == class(order[0]) {
			n++
		}
		if class(order[0]) == 0 || !w.tryShared(order[:n]) {
			for _, part := range order[:n] {
				size, _ := w.planeBytes(part)
				pending, pendingBytes = append(pending, part), pendingBytes+size
				flush(pageBytes)
			}
			flush(pageBytes / 8)
		}
		order = order[n:]
	}
	flush(0)
}

func (w *pageWriter) writePlain(parts []uint32) {
	slices.Sort(parts)
	start := len(w.body)
	w.body = append(w.body, plainPage)
	for _, part := range parts {
		cells := w.loadedCells(&w.Parts[part])
		w.writePlanes(&cells, cells.Columns)
	}
	w.endPage(start, parts)
}

func (w *pageWriter) writePlanes(cells *Cells, columns []Column) {
	for i := range columns {
		for planes := cells.planes(&columns[i]); len(planes) > 0; planes = planes[cells.Lines:] {
			w.body = codec.AppendPlane(w.body, planes[:cells.Lines], codec.Thorough)
		}
	}
}

func (w *pageWriter) endPage(start int, parts []uint32) {
	for _, part := range parts {
		w.pageOf[part] = uint16(len(w.sizes) - 1)
	}
	w.endSection(start)
}

func (w *pageWriter) endSection(start int) {
	w.body = codec.Seal(w.body, start)
	w.sizes = append(w.sizes, len(w.body)-start)
	w.pause()
}

func (b *Block) decodePage(n int, section []byte) error {
	r, data := codec.NewReader(section), make([]byte, b.pages[n].size+Slack)
	var parts []uint32
	for i := range b.Parts {
		if int(b.Parts[i].page) == n {
			parts = append(parts, uint32(i))
		}
	}
	shared := r.Int(sharedPage) == sharedPage
	if shared {
		b.readShared(&r, parts, data)
	}
	for _, part := range parts {
		cells := b.cellsIn(&b.Parts[part], data)
		for i := 0; i == 0 || !shared && i < len(cells.Columns); i++ {
			for planes := cells.planes(&cells.Columns[i]); len(planes) > 0; planes = planes[cells.Lines:] {
				r.Plane(planes[:cells.Lines])
			}
		}
		if !b.validChoices(&b.Parts[part], &cells) {
			r.Fail()
		}
	}
	if err := r.Close("block page"); err != nil {
		return err
	}
	if b.pages[n].data.CompareAndSwap(nil, &data) {
		b.loaded(len(data))
	}
	return nil
}

// validChoices reports whether every line of a part chooses one of its patterns.
func (b *Block) validChoices(p *Part, cells *Cells) bool {
	var most uint64
	switch c := &cells.Columns[0]; {
	case c.Varying == 0:
		most = c.Fixed
	case c.Ceiling() == 0xff:
		for _, choice := range cells.data[c.offset:][:cells.Lines] {
			most = max(most, uint64(choice))
		}
	default:
		for i := range cells.Lines {
			most = max(most, cells.Get(0, i))
		}
	}
	return most < uint64(p.endChoice-p.firstChoice)
}
