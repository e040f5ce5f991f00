// Package pb encodes Go structs as protobuf, from one description of each.
//
// A type lists its fields once, in ascending order of their numbers, and the
// same method then writes and reads it:
//
//	func (m *Pull) Walk(c *pb.Codec) {
//		pb.Uint(c, 1, &m.Shard)
//		pb.String(c, 2, &m.From)
//	}
//
// Zero values are left out, and unknown fields are skipped, so a later release
// may add fields. The reader expects them in the order that the writer uses.
package pb

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports bytes that are not an encoding of the asked type.
var ErrMalformed = errors.New("malformed protobuf message")

// Walker describes its own fields to a Codec.
type Walker interface {
	Walk(c *Codec)
}

// Codec is the state of one encoding or decoding.
type Codec struct {
	buf      []byte // written so far, or still to read
	decoding bool
	failed   bool
	// No field with a number below next is left to read. Most fields are zero, and that lets them cost no call.
	next Number
}

// noField is above every field's number.
const noField = protowire.MaxValidNumber + 1

// Append appends v's encoding to dst.
func Append(dst []byte, v Walker) []byte {
	c := Codec{buf: dst, next: noField}
	v.Walk(&c)
	return c.buf
}

// Decode fills v, which must be zero. Byte slices in v alias data.
func Decode(data []byte, v Walker) error {
	c := Codec{buf: data, decoding: true}
	v.Walk(&c)
	c.skipRest()
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// Decoding reports whether the walk reads rather than writes.
func (c *Codec) Decoding() bool { return c.decoding }

// Fail makes the decoding end with ErrMalformed.
func (c *Codec) Fail() { c.failed, c.buf = true, nil }

// Raw stands for all of a message's fields, left encoded. Decoded, they alias the input.
func (c *Codec) Raw(fields *[]byte) {
	if c.decoding {
		*fields, c.buf = c.buf, nil
	} else {
		c.buf = append(c.buf, *fields...)
	}
}

func (c *Codec) tag(num protowire.Number, typ protowire.Type) {
	c.buf = binary.AppendUvarint(c.buf, uint64(num)<<3|uint64(typ))
}

// seek skips to field num and consumes its tag, if that field comes next.
func (c *Codec) seek(num protowire.Number, typ protowire.Type) bool {
	return c.next <= num && c.seekInRest(num, typ)
}

func (c *Codec) seekInRest(num protowire.Number, typ protowire.Type) bool {
	if len(c.buf) == 0 {
		c.next = noField
		return false
	}
	tag, size := uint32(c.buf[0]), 1
	if tag >= 0x80 && len(c.buf) > 1 && c.buf[1]-1 < 0x7f {
		tag, size = tag&0x7f|uint32(c.buf[1])<<7, 2
	}
	if size == 2 || tag < 0x80 {
		if uint64(tag) == protowire.EncodeTag(num, typ) {
			c.buf = c.buf[size:]
			return true
		}
		if found := Number(tag >> 3); found > num {
			c.next = found
			return false
		}
	}
	for len(c.buf) > 0 {
		foundNum, foundType, n := protowire.ConsumeTag(c.buf)
		if n > 0 && foundNum > num {
			return false
		}
		if !c.advance(n) {
			return false
		}
		if foundNum < num {
			c.advance(protowire.ConsumeFieldValue(foundNum, foundType, c.buf))
			continue
		}
		if foundType != typ {
			c.Fail()
		}
		return !c.failed
	}
	return false
}

func (c *Codec) skipRest() { c.seek(protowire.MaxValidNumber, protowire.StartGroupType) }

// advance consumes n bytes. A negative n is protowire's error.
func (c *Codec) advance(n int) bool {
	if n < 0 {
		c.Fail()
		return false
	}
	c.buf = c.buf[n:]
	return true
}

func (c *Codec) readVarint() uint64 {
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		v := c.buf[0]
		c.buf = c.buf[1:]
		return uint64(v)
	}
	v, n := protowire.ConsumeVarint(c.buf)
	c.advance(n)
	return v
}

func (c *Codec) readBytes(num protowire.Number) ([]byte, bool) {
	if !c.seek(num, protowire.BytesType) {
		return nil, false
	}
	b, n := protowire.ConsumeBytes(c.buf)
	return b[:len(b):len(b)], c.advance(n)
}

// writeNested writes what body appends as one length-prefixed field.
func (c *Codec) writeNested(num protowire.Number, body func()) {
	c.tag(num, protowire.BytesType)
	c.buf = append(c.buf, 0) // most bodies need one byte of length
	start := len(c.buf)
	body()
	size := len(c.buf) - start
	if size < 0x80 {
		c.buf[start-1] = byte(size)
		return
	}
	extra := protowire.SizeVarint(uint64(size)) - 1
	c.buf = append(c.buf, make([]byte, extra)...)
	copy(c.buf[start+extra:], c.buf[start:start+size])
	protowire.AppendVarint(c.buf[:start-1], uint64(size))
}

// readNested runs body over the next field, if that is field num.
func (c *Codec) readNested(num protowire.Number, body func()) bool {
	inner, ok := c.readBytes(num)
	if !ok {
		return false
	}
	rest, next := c.buf, c.next
	c.buf, c.next = inner, 0
	body()
	c.skipRest()
	if !c.failed {
		c.buf, c.next = rest, next
	}
	return !c.failed
}
