package codec

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// A plane is one byte of each of a column's numbers: all the lowest bytes, or
// all the second lowest, and so on. Its first stored byte says how it is kept.
// The reader knows its length.
const (
	planeStored  = 0 // the bytes
	planePacked  = 1 // to 8: 0 to 7 bits a value. The least value, then each excess over it
	planeRuns    = 9 // pairs of a value and a varint, the run's length less 1
	planeHuffman = 10

	// Below this length, a Huffman table costs more time than its bytes are worth.
	minHuffman = 384
)

var huffmanScratch = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

// AppendPlane appends the shortest encoding of plane that effort allows.
func AppendPlane(dst, plane []byte, effort Effort) []byte {
	if effort == Quick || len(plane) < 3 || looksRandom(plane) {
		return append(append(dst, planeStored), plane...)
	}
	least, most, runs := survey(plane)
	width := bits.Len8(most - least)
	packedSize, runsSize := 1+(len(plane)*width+7)/8, 2*runs
	if best := min(packedSize, runsSize); len(plane) >= minHuffman && best > 32+len(plane)/8 {
		scratch := huffmanScratch.Get().(*huff0.Scratch)
		defer huffmanScratch.Put(scratch)
		// Any error means that the plane does not suit this method.
		if out, _, err := huff0.Compress4X(plane, scratch); err == nil && len(out)+len(plane)/32 < best {
			return append(AppendInt(append(dst, planeHuffman), len(out)), out...)
		}
	}
	switch {
	case runsSize < min(packedSize, len(plane)):
		return appendRuns(append(dst, planeRuns), plane)
	case packedSize < len(plane):
		return appendPacked(append(dst, planePacked+byte(width), least), plane, least, width)
	}
	return append(append(dst, planeStored), plane...)
}

// looksRandom spares the planes of IDs every attempt to compress them. Among 64
// random bytes, 57 differ on average.
func looksRandom(plane []byte) bool {
	const samples = 64
	if len(plane) < samples {
		return false
	}
	var seen [4]uint64
	for i := range samples {
		c := plane[i*(len(plane)/samples)]
		seen[c>>6] |= 1 << (c & 63)
	}
	distinct := 0
	for _, word := range seen {
		if word == 0 {
			return false
		}
		distinct += bits.OnesCount64(word)
	}
	return distinct >= 50
}

func survey(plane []byte) (least, most byte, runs int) {
	lo, hi, previous, changes := uint32(plane[0]), uint32(plane[0]), uint32(plane[0]), uint32(0)
	for _, c := range plane {
		v := uint32(c)
		lo, hi = min(lo, v), max(hi, v)
		changes += -(v ^ previous) >> 31
		previous = v
	}
	return byte(lo), byte(hi), int(changes) + 1
}

func appendRuns(dst, plane []byte) []byte {
	for start := 0; start < len(plane); {
		end := start + 1
		for end < len(plane) && plane[end] == plane[start] {
			end++
		}
		dst, start = AppendInt(append(dst, plane[start]), end-start-1), end
	}
	return dst
}

func appendPacked(dst, plane []byte, least byte, width int) []byte {
	for ; len(plane) > 0 && width > 0; plane = plane[min(8, len(plane)):] {
		var word uint64
		eight := plane[:min(8, len(plane))]
		for i, c := range eight {
			word |= uint64(c-least) << (i * width & 63)
		}
		dst = binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+(len(eight)*width+7)/8]
	}
	return dst
}

// Plane takes what AppendPlane wrote, into a buffer of the plane's length.
func (r *Reader) Plane(plane []byte) {
	switch method := r.Byte(); {
	case method == planeStored:
		copy(plane, r.Bytes(len(plane)))
	case method < planeRuns:
		r.packed(plane, int(method-planePacked))
	case method == planeRuns:
		for len(plane) > 0 && !r.failed {
			value, n := r.Byte(), r.Int(len(plane)-1)+1
			Fill(plane[:n], value)
			plane = plane[n:]
		}
	case method == planeHuffman:
		r.huffman(plane)
	default:
		r.Fail()
	}
}

func (r *Reader) packed(plane []byte, width int) {
	least := r.Byte()
	src := r.Bytes((len(plane)*width + 7) / 8)
	if width == 0 || r.failed {
		Fill(plane, least)
		return
	}
	for ; len(plane) > 0; plane, src = plane[min(8, len(plane)):], src[min(width, len(src)):] {
		var raw [8]byte
		copy(raw[:], src)
		word := binary.LittleEndian.Uint64(raw[:])
		for i := range plane[:min(8, len(plane))] {
			plane[i] = least + byte(word)&(1<<width-1)
			word >>= width & 63
		}
	}
}

func (r *Reader) huffman(plane []byte) {
	scratch := huffmanScratch.Get().(*huff0.Scratch)
	defer huffmanScratch.Put(scratch)
	_, body, err := huff0.ReadTable(r.Bytes(r.Count()), scratch)
	if err != nil {
		r.Fail()
		return
	}
	if out, err := scratch.Decoder().Decompress4X(plane[:0:len(plane)], body); err != nil || len(out) != len(plane) {
		r.Fail()
	}
}

// Fill sets every byte of plane to value.
func Fill(plane []byte, value byte) {
	word := uint64(value) * 0x0101010101010101
	for ; len(plane) >= 8; plane = plane[8:] {
		binary.LittleEndian.PutUint64(plane, word)
	}
	for i := range plane {
		plane[i] = value
	}
}
