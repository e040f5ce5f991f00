package block

import (
	"cmp"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

// A page closes at this size. It holds the parts of one field, or of a few
// small ones, so that a search reads only the fields that it tests.
const pageBytes = 32 << 10

// Layout is the sizes of a stored block's sections. A stored block holds no
// offset into its file, so that it can be copied to another.
//
//	| headers | head | body: rows, page, page, ... |
type Layout struct{ Headers, Head, Body int }

// Size is the length of the stored block.
func (l Layout) Size() int { return l.Headers + l.Head + l.Body }

// Store appends the stored form of a block that is wholly in memory.
func (b *Block) Store(dst []byte) ([]byte, Layout) {
	pageOf, pages := b.assignPages()
	body := codec.Seal(b.appendRows(make([]byte, 0, b.Bytes/2), codec.Thorough), 0)
	sizes := codec.AppendInt(nil, len(body))
	for _, parts := range pages {
		start := len(body)
		for _, i := range parts {
			body = b.appendPlanes(body, &b.Parts[i])
		}
		body = codec.Seal(body, start)
		sizes = codec.AppendInt(sizes, len(body)-start)
	}
	start := len(dst)
	dst = codec.Seal(appendHeaders(dst, b.Headers), start)
	head := len(dst)
	dst = codec.Seal(append(b.appendHead(dst, pageOf, len(pages), codec.Thorough), sizes...), head)
	return append(dst, body...), Layout{head - start, len(dst) - head, len(body)}
}

// assignPages returns each part's page, and each page's parts in order.
func (b *Block) assignPages() (pageOf []uint16, pages [][]uint32) {
	order := make([]uint32, len(b.Parts))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(x, y uint32) int { return cmp.Or(int(b.Parts[x].Name)-int(b.Parts[y].Name), int(x)-int(y)) })
	pageOf = make([]uint16, len(order))
	start, size := 0, 0
	for at, i := range order {
		pageOf[i] = uint16(len(pages))
		cells := b.cellsIn(&b.Parts[i], nil)
		for _, c := range cells.Columns {
			size += cells.Lines * bits.OnesCount8(c.Varying)
		}
		last := at+1 == len(order)
		if last || size >= pageBytes || size >= pageBytes/8 && b.Parts[order[at+1]].Name != b.Parts[i].Name {
			pages, start, size = append(pages, order[start:at+1]), at+1, 0
		}
	}
	for _, parts := range pages {
		slices.Sort(parts)
	}
	return pageOf, pages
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
	b, err := readHead(&r)
	if err != nil {
		return View{}, err
	}
	b.rowsExtent.size = r.Int(layout.Body)
	end := b.rowsExtent.size
	for i := range b.pages {
		b.pages[i].extent = extent{end, r.Int(layout.Body - end)}
		end += b.pages[i].extent.size
	}
	if end != layout.Body || len(headers) != len(b.Spans)-1 {
		r.Fail()
	}
	if err := r.Close("block head"); err != nil {
		return View{}, err
	}
	b.setHeaders(headers)
	return View{b, file, offset + int64(layout.Headers+layout.Head)}, nil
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
