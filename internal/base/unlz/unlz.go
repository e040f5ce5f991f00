// Package unlz decodes a MinLZ block a part at a time, so that a reader of its first lines need not pay for the rest.
//
// The format's own decoder branches on the kind of each token, and logs make those hard to predict.
// This one reads every common token in the same way, by a table: some literals, and then a copy.
package unlz

import (
	"encoding/binary"
	"errors"

	"github.com/minio/minlz"
)

// ErrCorrupt says that the bytes are no MinLZ block.
var ErrCorrupt = errors.New("not a MinLZ block")

// slack is how far past the end of its last token the quick loop may write, and lookAhead how far past a token's start it may read.
const slack, lookAhead = 512, 66

// Block is a block that is being decoded. The zero value is ready for Reset.
type Block struct {
	// text has room for slack after its size. done is how much is decoded.
	text       []byte
	size, done int
	// read is how much of the compressed block has been used. offset is that of the last copy.
	read, offset int
}

// Reset starts on another block, and keeps the memory.
func (b *Block) Reset(compressed []byte) error {
	*b = Block{text: b.text, offset: 1}
	size, length := binary.Uvarint(compressed[min(1, len(compressed)):])
	if !hasQuickLoop || length <= 0 || size == 0 || compressed[0] != 0 {
		text, err := minlz.Decode(b.text[:cap(b.text)], compressed)
		if err != nil {
			return ErrCorrupt
		}
		b.text, b.size, b.done, b.read = text, len(text), len(text), len(compressed)
		return nil
	}
	if size > minlz.MaxBlockSize || size < uint64(len(compressed)-1-length) {
		return ErrCorrupt
	}
	b.size, b.read = int(size), 1+length
	if cap(b.text) < b.size+slack {
		b.text = make([]byte, b.size+b.size/4+slack)
	}
	b.text = b.text[:b.size+slack]
	return nil
}

// Size returns the length of the whole text.
func (b *Block) Size() int { return b.size }

// Text returns the text so far. It stays valid until Reset.
func (b *Block) Text() []byte { return b.text[:b.done] }

// Cap returns the size of the Block's memory.
func (b *Block) Cap() int { return cap(b.text) }

// Extend decodes at least so much of the text, or else all of it. It takes the same bytes as Reset did.
func (b *Block) Extend(compressed []byte, until int) error {
	until = min(until, b.size)
	for b.done < until {
		if b.read+lookAhead <= len(compressed) {
			quickLoop(b, &compressed[0], len(compressed)-lookAhead, until, &tokens)
		}
		if b.done > b.size || b.done < until && !b.step(compressed) {
			b.done = 0
			return ErrCorrupt
		}
	}
	if b.done == b.size && b.read != len(compressed) {
		return ErrCorrupt
	}
	return nil
}

// token says how to read what starts with one tag byte. A field is some bits of the token's first eight bytes: where they start, plus 256 times how many.
type token struct {
	// The literals come after the head. bytes is the size of both, but for moreLiterals.
	bytes, head, literals, length uint8
	// The offset is its field plus offsetBase. If that is 0, the last offset holds.
	offsetField, moreLength, moreLiterals uint16
	// quick says that the quick loop takes the token.
	quick      bool
	offsetBase uint32
}

func field(from, bits int) uint16 { return uint16(from | bits<<8) }

func bitsOf(word uint64, field uint16) int { return int(word >> (field & 63) & (1<<(field>>8&63) - 1)) }

const copy3Tag, manyLiteralsTag = 7, 29 << 3

var tokens = func() (table [256]token) {
	for tag := range table {
		t := &table[tag]
		switch value := tag >> 3; {
		case tag&3 == 0: // Literals, or a copy from the last offset.
			more := max(value-28, 0)
			t.head = uint8(1 + more)
			if tag&4 == 0 {
				t.literals, t.moreLiterals = uint8(min(1+value, 30)), field(8, 8*more)
			} else {
				t.length, t.moreLength = uint8(min(1+value, 30)), field(8, 8*more)
			}
		case tag&3 == 1:
			more := tag >> 2 & 15 / 15
			*t = token{head: uint8(2 + more), length: uint8(min(4+tag>>2&15, 18)), moreLength: field(16, 8*more), offsetField: field(6, 10), offsetBase: 1}
		case tag&3 == 2:
			more := max(tag>>2-60, 0)
			*t = token{head: uint8(3 + more), length: uint8(4 + min(tag>>2, 60)), moreLength: field(24, 8*more), offsetField: field(8, 16), offsetBase: 64}
		case tag&7 != copy3Tag:
			*t = token{head: 3, literals: uint8(1 + value&3), length: uint8(4 + tag>>5), offsetField: field(8, 16), offsetBase: 64}
		default: // Its length goes on in the next byte.
			*t = token{head: 4, literals: uint8(value & 3), offsetField: field(11, 21), offsetBase: 1 << 16}
		}
		t.bytes, t.quick = t.head+t.literals, tag&7 != copy3Tag && t.moreLiterals>>8 == 0 && t.moreLength>>8 <= 8
	}
	return table
}()

// step decodes one token of any kind, and reports whether it is sound.
func (b *Block) step(compressed []byte) bool {
	var head [8]byte
	rest := compressed[min(b.read, len(compressed)):]
	copy(head[:], rest)
	word, t := binary.LittleEndian.Uint64(head[:]), tokens[head[0]]
	if head[0]&7 == copy3Tag {
		value := bitsOf(word, field(5, 6))
		more := max(value-60, 0)
		t.head, t.length, t.moreLength = t.head+uint8(more), uint8(4+min(value, 60)), field(32, 8*more)
	}
	literals, length := int(t.literals)+bitsOf(word, t.moreLiterals), int(t.length)+bitsOf(word, t.moreLength)
	if t.offsetBase != 0 {
		b.offset = int(t.offsetBase) + bitsOf(word, t.offsetField)
	}
	at := b.done + literals
	if int(t.head)+literals > len(rest) || at+length > b.size || length > 0 && b.offset > at {
		return false
	}
	copy(b.text[b.done:at], rest[t.head:])
	b.read, b.done = b.read+int(t.head)+literals, at+length
	for from := at - b.offset; at < b.done; {
		at += copy(b.text[at:b.done], b.text[from:at])
	}
	return true
}
