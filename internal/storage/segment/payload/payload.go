// Package payload encodes the records of one batch, as they travel and as the log holds them.
//
//	| version (1) | size | MinLZ block | size | MinLZ block | ... | CRC-32C (4) |
//
// Nearly every payload has one block. Between them the blocks hold a Batch:
//
//	number of names, each name
//	number of pairs, each pair's name as its number, and its value
//	number of records, and for each: time less the previous one's, size of the message, number of fields, fields
//	the messages, end to end
//
// A field is 0 for the first pair that is not yet used, or else 1 more than its pair's number.
package payload

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// Version is the first byte of the payloads that this package writes.
const Version = 2

// encoder is the memory that Encode reuses.
type encoder struct {
	lister            Lister
	plain, compressed []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Encode returns the payload of a batch, and keeps nothing of records.
func Encode(records []line.Record) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	defer e.lister.Reset()
	e.plain = e.lister.List(records).appendTo(e.plain[:0])
	out := []byte{Version}
	for block := range slices.Chunk(e.plain, minlz.MaxBlockSize) {
		// The only error is a block that is too large.
		e.compressed, _ = minlz.Encode(e.compressed[:cap(e.compressed)], block, minlz.LevelFastest)
		out = slices.Grow(out, binary.MaxVarintLen32+len(e.compressed)+codec.ChecksumSize)
		out = appendText(out, intern.String(e.compressed))
	}
	return codec.Seal(out, 0)
}

func (b *Batch) appendTo(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(b.Names))
	for _, name := range b.Names {
		dst = appendText(dst, name)
	}
	dst = codec.AppendInt(dst, len(b.Pairs))
	for _, p := range b.Pairs {
		dst = appendText(codec.AppendInt(dst, p.Name), p.Value)
	}
	dst = codec.AppendInt(dst, b.Len())
	var previous int64
	var start, unused uint32
	for i, end := range b.FieldEnds {
		dst = binary.AppendVarint(dst, b.Times[i]-previous)
		dst = codec.AppendInt(codec.AppendInt(dst, int(b.Messages.Ends[i])-b.Messages.Start(i)), end-start)
		for _, number := range b.Fields[start:end] {
			if number == unused {
				dst, unused = append(dst, 0), unused+1
			} else {
				dst = codec.AppendInt(dst, number+1)
			}
		}
		previous, start = b.Times[i], end
	}
	return append(dst, b.Messages.Text...)
}

func appendText(dst []byte, s string) []byte { return append(codec.AppendInt(dst, len(s)), s...) }

// Decoder reads payloads into memory that it reuses. The zero value is ready to use.
type Decoder struct {
	plain []byte
	batch Batch
}

// Decode checks a payload and returns its batch, which is valid until the next call.
func (d *Decoder) Decode(payload []byte) (*Batch, error) {
	section, err := codec.Unseal(payload)
	if err != nil {
		return nil, fmt.Errorf("batch payload: %w", err)
	}
	if len(section) == 0 || section[0] != Version {
		return nil, fmt.Errorf("batch payload has a version that this release does not read: %x", payload[0])
	}
	if !d.decompress(section[1:]) || !d.batch.read(d.plain) {
		return nil, codec.Unreadable("batch payload")
	}
	return &d.batch, nil
}

// maxPlainBytes is many times the largest batch. It bounds what a bad payload can make a node allocate.
const maxPlainBytes = 128 << 20

func (d *Decoder) decompress(blocks []byte) (ok bool) {
	d.plain = d.plain[:0]
	for r := codec.NewReader(blocks); r.Len() > 0; {
		block := r.Sized()
		size, err := minlz.DecodedLen(block)
		start := len(d.plain)
		if err != nil || start+size > maxPlainBytes {
			return false
		}
		d.plain = slices.Grow(d.plain, size)[:start+size]
		decoded, err := minlz.Decode(d.plain[start:], block)
		if err != nil {
			return false
		}
		copy(d.plain[start:], decoded)
	}
	return true
}

// read makes b the batch that plain holds, and reports whether it is sound. b then points into plain.
func (b *Batch) read(plain []byte) (ok bool) {
	b.reset()
	r := codec.NewReader(plain)
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		b.Names = append(b.Names, readText(&r))
	}
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		name := uint32(r.Int(len(b.Names) - 1))
		b.Pairs = append(b.Pairs, Pair{name, readText(&r)})
	}
	var time int64
	messageBytes, used := 0, 0
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		time += r.Signed()
		messageBytes += r.Int(len(plain) - messageBytes)
		used = b.readFields(&r, used)
		b.Times, b.Messages.Ends = append(b.Times, time), append(b.Messages.Ends, uint32(messageBytes))
		b.FieldEnds = append(b.FieldEnds, uint32(len(b.Fields)))
	}
	b.Messages.Text = r.Bytes(messageBytes)
	return !r.Failed() && r.Len() == 0 && used == len(b.Pairs)
}

// readFields reads one record's fields, given how many pairs are used so far, and returns how many are then.
func (b *Batch) readFields(r *codec.Reader, used int) int {
	first := len(b.Fields)
	b.Fields = r.AppendUints(b.Fields, r.Count())
	fields := b.Fields[first:]
	for i, reference := range fields { // New and repeated pairs alternate at random, so this has no branch on that.
		var fresh int
		if reference == 0 {
			fresh = 1
		}
		used += fresh
		number := int(reference) + used&-fresh - 1
		if number >= used {
			r.Fail()
		}
		fields[i] = uint32(number)
	}
	return used
}

func readText(r *codec.Reader) string { return intern.String(r.Sized()) }
