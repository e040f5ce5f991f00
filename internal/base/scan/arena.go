// Package scan reads JSON and protobuf in place. The strings that it returns
// point into the input, or into an Arena when they had to be rewritten.
//
// The stock decoders do not fit ingest: they allocate for every value, and
// they refuse or alter invalid UTF-8, which logs are full of.
package scan

import "unsafe"

// Arena holds many short strings in a few allocations. They stay valid until
// Reset. The zero value is ready to use.
type Arena struct {
	block []byte
	// The blocks of maxBlockBytes, for reuse. The first used of them are taken.
	kept [][]byte
	used int
}

const (
	firstBlockBytes = 4 << 10
	maxBlockBytes   = 256 << 10
	maxKeptBlocks   = 16
)

// Room returns an empty slice that can take n bytes. Append to it, and pass
// the result to Keep before using the arena again.
func (a *Arena) Room(n int) []byte {
	if cap(a.block)-len(a.block) < n {
		a.grow(n)
	}
	return a.block[len(a.block):]
}

func (a *Arena) grow(n int) {
	size := max(n, firstBlockBytes, min(2*cap(a.block), maxBlockBytes))
	if size != maxBlockBytes || a.used == maxKeptBlocks {
		a.block = make([]byte, 0, size)
		return
	}
	if a.used == len(a.kept) {
		a.kept = append(a.kept, make([]byte, 0, size))
	}
	a.block = a.kept[a.used]
	a.used++
}

// Keep turns what was appended to Room's slice into a string. It may have
// outgrown the room.
func (a *Arena) Keep(b []byte) string {
	if cap(b) == cap(a.block)-len(a.block) {
		a.block = a.block[:len(a.block)+len(b)]
	}
	return String(b)
}

// Dotted returns prefix.name.
func (a *Arena) Dotted(prefix, name string) string {
	b := a.Room(len(prefix) + 1 + len(name))
	return a.Keep(append(append(append(b, prefix...), '.'), name...))
}

// Reset ends the life of every string in the arena.
func (a *Arena) Reset() {
	a.block, a.used = a.block[:0], 0
	if len(a.kept) > 0 {
		a.block, a.used = a.kept[0], 1
	} else if cap(a.block) > maxBlockBytes {
		a.block = nil
	}
}

// String views b as a string, which is valid only while b is unchanged.
func String(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Bytes views s as bytes, which must not be changed.
func Bytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// OffsetIn returns where a part was sliced from a text, or -1 if it is empty or lies elsewhere in memory.
func OffsetIn(text, part string) int {
	at := uintptr(unsafe.Pointer(unsafe.StringData(part))) - uintptr(unsafe.Pointer(unsafe.StringData(text)))
	if part == "" || len(part) > len(text) || at > uintptr(len(text)-len(part)) {
		return -1
	}
	return int(at)
}
