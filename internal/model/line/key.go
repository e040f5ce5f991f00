// Package line is the vocabulary that every other package shares: lines, the
// keys that order them, and the batches in which they are replicated.
package line

import (
	"bytes"
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math"
)

// ShardID numbers a shard, from 0.
type ShardID uint32

// BatchID names a batch, the same on every replica and on every retry.
//
//	0        8          14     16       24
//	| stream | sequence | part | digest |
//
// The numbers are big-endian, so a stream's batches compare in the order sent.
type BatchID [24]byte

// ID names a line: its batch, and its place in that batch.
type ID struct {
	Batch BatchID
	Index uint32
}

// IDSize is the length of an ID's binary form.
const IDSize = len(BatchID{}) + 4

// idText uses an alphabet in ASCII order, so that IDs compare the same as text.
var idText = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// Compare orders IDs as their binary and text forms do.
func (id ID) Compare(other ID) int {
	if c := bytes.Compare(id.Batch[:], other.Batch[:]); c != 0 {
		return c
	}
	return cmp.Compare(id.Index, other.Index)
}

// Bytes returns the ID's binary form.
func (id ID) Bytes() (b [IDSize]byte) {
	copy(b[:], id.Batch[:])
	binary.BigEndian.PutUint32(b[len(id.Batch):], id.Index)
	return b
}

// IDFromBytes reads the first IDSize bytes of b.
func IDFromBytes(b []byte) ID {
	return ID{Batch: BatchID(b), Index: binary.BigEndian.Uint32(b[len(BatchID{}):])}
}

// AppendString appends the form that clients see.
func (id ID) AppendString(dst []byte) []byte {
	b := id.Bytes()
	return idText.AppendEncode(dst, b[:])
}

func (id ID) String() string { return string(id.AppendString(nil)) }

// ParseID is the inverse of ID.String.
func ParseID(s string) (ID, error) {
	b, err := idText.DecodeString(s)
	if err != nil || len(b) != IDSize {
		return ID{}, fmt.Errorf("%q is not a line ID", s)
	}
	return IDFromBytes(b), nil
}

// Key is a line's place in every result: by time, then by ID.
type Key struct {
	Time int64 // nanoseconds since the Unix epoch
	ID   ID
}

// KeySize is the length of a Key's binary form.
const KeySize = 8 + IDSize

// MinKey and MaxKey lie before and after the key of every line.
var (
	MinKey = FirstKey(math.MinInt64)
	MaxKey = LastKey(math.MaxInt64)
)

// FirstKey lies before every line with timestamp t. No line has this key.
func FirstKey(t int64) Key { return Key{Time: t} }

// LastKey lies after every line with timestamp t. No line has this key.
func LastKey(t int64) Key {
	k := Key{Time: t, ID: ID{Index: math.MaxUint32}}
	for i := range k.ID.Batch {
		k.ID.Batch[i] = 0xff
	}
	return k
}

// Compare returns -1, 0 or 1 as k is before, equal to or after other.
func (k Key) Compare(other Key) int {
	if k.Time != other.Time {
		return cmp.Compare(k.Time, other.Time)
	}
	return k.ID.Compare(other.ID)
}

// AppendBytes appends the key's binary form.
func (k Key) AppendBytes(dst []byte) []byte {
	id := k.ID.Bytes()
	return append(binary.BigEndian.AppendUint64(dst, uint64(k.Time)), id[:]...)
}

// KeyFromBytes reads the first KeySize bytes of b.
func KeyFromBytes(b []byte) Key {
	return Key{Time: int64(binary.BigEndian.Uint64(b)), ID: IDFromBytes(b[8:])}
}
