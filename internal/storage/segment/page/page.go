// Package page stores a run of bytes so that any range of it can be read and
// checked by itself.
//
// The bytes are cut into pages, and each page ends with a checksum:
//
//	0           1020      1024
//	| 1020 bytes | CRC-32C |
//
// The checksum starts from the page's number, so a page in the wrong place is
// damage too. Offsets everywhere else count only the bytes, and not the checksums.
package page

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
)

const (
	// Size is a page's size on disk. A line is rendered from some twenty small
	// reads, and each copies and checks at least one page.
	Size = 1024
	// Payload is how many of the stored bytes a page holds.
	Payload = Size - 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(number int64, payload []byte) uint32 {
	return crc32.Update(uint32(number), castagnoli, payload)
}

// AreSound reports whether each whole page in some stored bytes has its checksum. They begin with the page of that number.
func AreSound(stored []byte, number int64) bool {
	for ; len(stored) >= Size; stored, number = stored[Size:], number+1 {
		if checksum(number, stored[:Payload]) != binary.LittleEndian.Uint32(stored[Payload:]) {
			return false
		}
	}
	return true
}

// Writer cuts what it is given into pages. It keeps its first error for Close.
type Writer struct {
	// Meter, which may be nil, is told of the work.
	Meter *query.Meter

	w      io.Writer
	offset int64
	// origin is added to the offsets that the Writer gives.
	origin int64
	page   [Size]byte
	err    error
}

// NewWriter returns a Writer that starts at the beginning of a file. w should be buffered.
func NewWriter(w io.Writer) *Writer { return &Writer{w: w} }

// Offset returns the offset of the next byte to be written.
func (w *Writer) Offset() int64 { return w.origin + w.offset }

// Write appends p, and returns its offset.
func (w *Writer) Write(p []byte) int64 {
	start := w.Offset()
	for len(p) > 0 {
		n := copy(w.page[w.offset%Payload:Payload], p)
		p = p[n:]
		w.offset += int64(n)
		if w.offset%Payload == 0 && w.err == nil {
			binary.LittleEndian.PutUint32(w.page[Payload:], checksum(w.offset/Payload-1, w.page[:Payload]))
			_, w.err = w.w.Write(w.page[:])
			w.Meter.Spend(Size / 8)
		}
	}
	return start
}

// Err returns the first error from the underlying writer.
func (w *Writer) Err() error { return w.err }

// Close writes zeros and then last, so that last ends where the final page does.
func (w *Writer) Close(last []byte) error {
	over := int((w.offset + int64(len(last))) % Payload)
	w.Write(make([]byte, (Payload-over)%Payload))
	w.Write(last)
	return w.err
}
