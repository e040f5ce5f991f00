package v1

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/minio/minlz"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// reader adds to a codec.Reader the encodings that only this format has.
type reader struct {
	codec.Reader
	// whole is memory for a plane of which only a part is wanted.
	whole []byte
}

func newReader(b []byte) *reader { return &reader{Reader: codec.NewReader(b)} }

// The first byte of a text says how it is kept.
const (
	textStored = iota
	textMinLZ
	textZstd
)

// text takes a text, and returns it in a buffer of its own.
func (r *reader) text() (text []byte) {
	method := r.Byte()
	body := r.Bytes(r.Count())
	var err error
	switch method {
	case textStored:
		return bytes.Clone(body)
	case textMinLZ:
		if size, bad := minlz.DecodedLen(body); bad == nil && size <= minlz.MaxBlockSize {
			text, err = minlz.Decode(nil, body)
		}
	case textZstd:
		text, err = codec.Decompress(nil, body)
	}
	if err != nil || text == nil {
		r.Fail()
		return nil
	}
	return text
}

// cut takes a list of lengths, and returns the strings of those lengths that lie end to end in text.
func (r *reader) cut(text []byte) []string {
	list := make([]string, r.Count())
	for i := range list {
		length := r.Int(len(text))
		list[i], text = intern.String(text[:length]), text[length:]
	}
	return list
}

// numbers takes a count of planes and those planes, from the lowest byte up. It returns count numbers even if it fails.
func (r *reader) numbers(count int) []uint64 {
	numbers, plane := make([]uint64, count), make([]byte, count)
	for position := range r.Int(8) {
		r.plane(plane)
		for i, b := range plane {
			numbers[i] |= uint64(b) << (8 * position)
		}
	}
	return numbers
}

// A plane is one byte of each of a column's numbers: all the lowest bytes, or
// all the second lowest, and so on. Its first stored byte says how it is kept.
const (
	planeStored  = 0 // the bytes
	planePacked  = 1 // to 8: 0 to 7 bits a value. The least value, then each excess over it
	planeRuns    = 9 // pairs of a value and a varint, the run's length less 1
	planeHuffman = 10
)

// plane takes a plane, into a buffer of the plane's length.
func (r *reader) plane(plane []byte) { r.partOfPlane(plane, 0, len(plane)) }

// partOfPlane takes a plane of so many values, and fills part with those from first on.
func (r *reader) partOfPlane(part []byte, first, values int) {
	switch method := r.Byte(); {
	case method == planeStored:
		if stored := r.Bytes(values); !r.Failed() {
			copy(part, stored[first:])
		}
	case method < planeRuns:
		r.packed(part, first, values, int(method-planePacked))
	case method == planeRuns:
		r.runs(part, first, values)
	case method == planeHuffman && len(part) == values:
		r.huffman(part)
	case method == planeHuffman:
		r.whole = slices.Grow(r.whole[:0], values)[:values]
		r.huffman(r.whole)
		copy(part, r.whole[first:])
	default:
		r.Fail()
	}
}

// packed goes by eights of values, each of which takes width bytes.
func (r *reader) packed(part []byte, first, values, width int) {
	least := r.Byte()
	packed := r.Bytes((values*width + 7) / 8)
	if r.Failed() {
		return
	}
	packed = packed[first/8*width:]
	for skipped := first % 8; len(part) > 0; skipped = 0 {
		var raw [8]byte
		packed = packed[copy(raw[:width], packed):]
		word, count := binary.LittleEndian.Uint64(raw[:])>>(skipped*width), min(8-skipped, len(part))
		for i := range count {
			part[i] = least + byte(word)&(1<<width-1)
			word >>= width
		}
		part = part[count:]
	}
}

func (r *reader) runs(part []byte, first, values int) {
	for at := 0; at < values && !r.Failed(); {
		value := r.Byte()
		end := at + r.Int(values-at-1) + 1
		for i := max(at-first, 0); i < min(end-first, len(part)); i++ {
			part[i] = value
		}
		at = end
	}
}

var huffmanScratch = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

func (r *reader) huffman(plane []byte) {
	scratch := huffmanScratch.Get().(*huff0.Scratch)
	defer huffmanScratch.Put(scratch)
	_, body, err := huff0.ReadTable(r.Bytes(r.Count()), scratch)
	if err != nil {
		r.Fail()
		return
	}
	decoded, err := scratch.Decoder().Decompress4X(plane[:0:len(plane)], body)
	if err != nil || len(decoded) != len(plane) {
		r.Fail()
	}
}
