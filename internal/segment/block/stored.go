package block

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

// Layout is the sizes of a stored block's sections. A stored block holds no
// offset into its file, so that it can be copied to another.
//
//	| headers | head | body: rows, pages, text pages |
type Layout struct{ Headers, Head, Body int }

// Size is the length of the stored block.
func (l Layout) Size() int { return l.Headers + l.Head + l.Body }

// Store appends the stored form of a block that is wholly in memory. It also
// returns the block as Open would, but with its rows and most planes loaded.
func (b *Block) Store(dst []byte, pause Pause) ([]byte, Layout, *Block) {
	// The body is put where the rest will go, and moved up once their size is known.
	start := len(dst)
	w := pageWriter{Block: b, pause: pause, body: b.appendRows(slices.Grow(dst, b.Bytes/2), codec.Thorough)}
	w.endSection(start)
	w.writePages()
	pages := len(w.sizes) - 1
	patterns := w.writeTextPages()
	front := codec.Seal(appendHeaders(nil, b.Headers), 0)
	head := len(front)
	front = codec.AppendInt(b.appendHead(front, &patterns, w.pageOf, pages, codec.Thorough), len(w.texts))
	for _, page := range w.texts {
		front = codec.AppendInt(front, page.end-page.first-1)
	}
	for _, size := range w.sizes {
		front = codec.AppendInt(front, size)
	}
	front = codec.Seal(front, head)
	return slices.Insert(w.body, start, front...), Layout{head, len(front) - head, len(w.body) - start}, w.paged(patterns, pages)
}

// setExtents lays the body's sections end to end, and returns its length.
func (b *Block) setExtents(sizes []int) (end int) {
	b.rowsExtent.size, end = sizes[0], sizes[0]
	for i, size := range sizes[1:] {
		if i < len(b.pages) {
			b.pages[i].extent = extent{end, size}
		} else {
			b.textPages[i-len(b.pages)].extent = extent{end, size}
		}
		end += size
	}
	return end
}

// Open reads the headers and head of the block stored at offset.
func Open(file io.ReaderAt, offset int64, layout Layout) (View, error) {
	headers, err := ReadHeaders(file, offset, layout)
	if err != nil {
		return View{}, err
	}
	section, err := codec.ReadSection(file, offset+int64(layout.Headers), layout.Head)
	if err != nil {
		return View{}, err
	}
	r := codec.NewReader(section)
	b, stubs, err := readHead(&r)
	if err != nil {
		return View{}, err
	}
	b.textPages = make([]textPage, r.Count())
	covered := 0
	for i := range b.textPages {
		n := r.Int(b.Patterns.Len()-covered-1) + 1
		b.textPages[i], covered = textPage{first: uint32(covered), end: uint32(covered + n)}, covered+n
	}
	if stubs && covered != b.Patterns.Len() {
		r.Fail()
	}
	sizes := make([]int, 1+len(b.pages)+len(b.textPages))
	for i := range sizes {
		sizes[i] = r.Int(layout.Body)
	}
	if b.setExtents(sizes) != layout.Body || len(headers) != len(b.Spans)-1 {
		r.Fail()
	}
	if err := r.Close("block head"); err != nil {
		return View{}, err
	}
	b.setHeaders(headers)
	return b.In(file, offset, layout), nil
}

func appendHeaders(dst []byte, headers []line.Batch) []byte {
	ids := make([]byte, 0, len(headers)*len(line.BatchID{}))
	var rest []byte
	var previous line.Batch
	for _, h := range headers {
		ids = append(ids, h.ID[:]...)
		rest = codec.AppendInt(binary.AppendVarint(rest, h.MinTime-previous.MinTime), uint64(h.MaxTime-h.MinTime))
		rest = codec.AppendInt(binary.AppendVarint(rest, h.Arrival-previous.Arrival), h.Lines)
		home := uint64(h.Home) << 1
		if h.Diverted {
			home |= 1
		}
		rest, previous = codec.AppendInt(rest, home), h
	}
	return codec.AppendText(codec.AppendText(dst, ids, codec.Thorough), rest, codec.Thorough)
}

// ReadHeaders reads only the batch headers of the block stored at offset.
func ReadHeaders(file io.ReaderAt, offset int64, layout Layout) ([]line.Batch, error) {
	section, err := codec.ReadSection(file, offset, layout.Headers)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(section)
	ids, r := in.Text(), codec.NewReader(in.Text())
	const idSize = len(line.BatchID{})
	if in.Close("") != nil || len(ids) == 0 || len(ids)%idSize != 0 || len(ids) > MaxBatches*idSize {
		return nil, codec.Corrupt("batch headers")
	}
	headers := make([]line.Batch, len(ids)/idSize)
	var h line.Batch
	for i := range headers {
		h.ID = line.BatchID(ids[i*idSize:])
		h.MinTime += r.Signed()
		h.MaxTime = h.MinTime + int64(r.Uint())
		h.Arrival += r.Signed()
		h.Lines = uint32(r.Uint())
		home := r.Uint()
		h.Home, h.Diverted = line.ShardID(home>>1), home&1 == 1
		headers[i] = h
	}
	return headers, r.Close("batch headers")
}
