// Package codec has the small encodings that payloads and segments are built
// from: checksummed sections, varints and zstd frames. Every
// decoder takes any bytes, and reports those it cannot read as ErrCorrupt or ErrUnreadable.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
)

var (
	// ErrCorrupt is wrapped by every error that reports bytes which are missing, or fail their checksum.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnreadable is wrapped by every error about bytes whose checksum is right. They are as they were
	// written, so other replicas probably hold the same, and they must not be discarded as damage.
	ErrUnreadable = errors.New("the checksum is right, but this release cannot read the data")
)

// Corrupt returns an ErrCorrupt that names what is damaged.
func Corrupt(what string) error { return fmt.Errorf("%s: %w", what, ErrCorrupt) }

// Unreadable returns an ErrUnreadable that names what does not parse.
func Unreadable(what string) error { return fmt.Errorf("%s: %w", what, ErrUnreadable) }

// ChecksumSize is what Seal adds to a section.
const ChecksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Seal ends the section b[start:] with its CRC-32C.
func Seal(b []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// Unseal checks a section, and returns it without its checksum.
func Unseal(section []byte) ([]byte, error) {
	n := len(section) - ChecksumSize
	if n < 0 || crc32.Checksum(section[:n], castagnoli) != binary.LittleEndian.Uint32(section[n:]) {
		return nil, Corrupt("wrong checksum")
	}
	return section[:n], nil
}

// ReadFull fills b from the offset. A file that ends too soon is corrupt.
func ReadFull(r io.ReaderAt, b []byte, offset int64) error {
	n, err := r.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return Corrupt("file is cut short")
	}
	return err
}

// ReadSection reads and unseals size bytes at the offset.
func ReadSection(r io.ReaderAt, offset int64, size int) ([]byte, error) {
	b := make([]byte, size)
	if err := ReadFull(r, b, offset); err != nil {
		return nil, err
	}
	b, err := Unseal(b)
	if err != nil {
		return nil, fmt.Errorf("section at offset %d: %w", offset, err)
	}
	return b, nil
}

// AppendInt appends a count, a size or an index as a varint.
func AppendInt[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// Reader takes values off the front of a buffer. After the first fault it
// returns zeros, so a caller need only ask Failed before it relies on them.
type Reader struct {
	b      []byte
	failed bool
}

// NewReader returns a Reader of b.
func NewReader(b []byte) Reader { return Reader{b: b} }

// Fail records a fault.
func (r *Reader) Fail() { r.b, r.failed = nil, true }

// Failed reports whether there has been a fault.
func (r *Reader) Failed() bool { return r.failed }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.b) }

// Close returns an ErrUnreadable if there was a fault, or if bytes are left over.
func (r *Reader) Close(what string) error {
	if r.failed || len(r.b) > 0 {
		return Unreadable(what)
	}
	return nil
}

// Byte takes one byte.
func (r *Reader) Byte() byte {
	if len(r.b) == 0 {
		r.Fail()
		return 0
	}
	c := r.b[0]
	r.b = r.b[1:]
	return c
}

// Uint takes an unsigned varint.
func (r *Reader) Uint() uint64 {
	if len(r.b) > 0 && r.b[0] < 0x80 {
		return uint64(r.Byte())
	}
	v, n := binary.Uvarint(r.b)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.b = r.b[n:]
	return v
}

// AppendUints takes n unsigned varints of up to 32 bits, and appends them to dst.
func (r *Reader) AppendUints(dst []uint32, n int) []uint32 {
	for b := r.b; ; n-- {
		switch {
		case n == 0:
			r.b = b
			return dst
		case len(b) > 0 && b[0] < 0x80:
			dst, b = append(dst, uint32(b[0])), b[1:]
		case len(b) > 1 && b[1] < 0x80:
			dst, b = append(dst, uint32(b[0]&0x7f)|uint32(b[1])<<7), b[2:]
		default:
			r.b = b
			dst = append(dst, uint32(r.Int(math.MaxInt32)))
			b = r.b
		}
	}
}

// Signed takes a zigzag varint.
func (r *Reader) Signed() int64 { return Unzigzag(r.Uint()) }

// Int takes an unsigned varint, and fails if it is above limit.
func (r *Reader) Int(limit int) int {
	v := r.Uint()
	if limit < 0 || v > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

// Count takes the length of a list whose items each need at least one byte.
func (r *Reader) Count() int { return r.Int(len(r.b)) }

// Bytes takes n bytes, without copying them. It returns nil if it cannot.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.b) {
		r.Fail()
		return nil
	}
	b := r.b[:n]
	r.b = r.b[n:]
	return b
}

// Sized takes a size, and then that many bytes, as Bytes does.
func (r *Reader) Sized() []byte {
	if b := r.b; len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
		r.b = b[1+b[0]:]
		return b[1 : 1+b[0]]
	}
	return r.Bytes(r.Count())
}

// Zigzag maps numbers near zero, of either sign, to small ones.
func Zigzag(v int64) uint64 { return uint64(v<<1) ^ uint64(v>>63) }

// Unzigzag is the inverse of Zigzag.
func Unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }
