// Package intern keeps many strings in one buffer, which the collector need not
// look into, and numbers them.
package intern

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
)

// List is strings that lie end to end. It only grows, so a copy of a List stays
// valid and unchanged while another goroutine appends to the original.
type List struct {
	Text []byte
	Ends []uint32
}

// Len returns the number of strings.
func (l *List) Len() int { return len(l.Ends) }

// Bytes returns the memory that the strings take.
func (l *List) Bytes() int { return len(l.Text) + 4*len(l.Ends) }

// Reset empties a list that nobody else has a copy of, and keeps its memory.
func (l *List) Reset() { l.Text, l.Ends = l.Text[:0], l.Ends[:0] }

// Start returns the offset of string i in Text.
func (l *List) Start(i int) int {
	if i == 0 {
		return 0
	}
	return int(l.Ends[i-1])
}

// Size returns the length of string i.
func (l *List) Size(i int) int { return int(l.Ends[i]) - l.Start(i) }

// At returns string i, without copying it.
func (l *List) At(i int) string { return String(l.Text[l.Start(i):l.Ends[i]]) }

// Keep stops the compiler from dropping the reads that x comes from. Reads that
// do not depend on each other run side by side, which is Go's only way to prefetch.
//
//go:noinline
func Keep(x uint64) uint64 { return x }

// Append copies s to the end of the list, and returns its number.
func (l *List) Append(s string) int {
	l.Text = append(Grow(l.Text, len(s)), s...)
	return l.End()
}

// Grow makes room for n more items. It doubles, which copies each item once on
// average. Go's own growth, by a quarter, copies it four times.
func Grow[T any](list []T, n int) []T {
	if len(list)+n <= cap(list) {
		return list
	}
	return slices.Grow(list, len(list)+n)
}

// End makes a string of what has been appended to Text since the last one, and returns its number.
func (l *List) End() int {
	l.Ends = append(Grow(l.Ends, 1), uint32(len(l.Text)))
	return len(l.Ends) - 1
}

// String returns b as a string, which is valid for as long as b is unchanged.
func String(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Bytes returns s as bytes, which must not be changed.
func Bytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// Table is a List in which no string stands twice. The zero value is ready to use.
type Table struct {
	List
	// Meter, which may be nil, is told of the work as the table grows.
	Meter *query.Meter
	// Arena, which may be nil, holds the hash table.
	Arena *Arena
	// slots is a hash table. Each used slot is half of a hash above the string's number plus one.
	slots []uint64
}

var seed = maphash.MakeSeed()

// Add returns the number of s, and whether s is new.
func (t *Table) Add(s string) (number int, fresh bool) { return t.AddHashed(s, Hash(s)) }

// Hash returns the hash by which a Table finds s.
func Hash(s string) uint32 { return uint32(maphash.String(seed, s) >> 32) }

// AddHashed is Add for a string whose Hash is known.
func (t *Table) AddHashed(s string, hash uint32) (number int, fresh bool) {
	t.Reserve(1)
	return t.add(s, uint64(hash))
}

// FindAll sets found[i] to one more than the number of values[i], or to 0 if the table lacks it.
// Like AddAll, it waits for the memory of them all at once.
func (t *Table) FindAll(values []string, found []uint32) {
	if len(t.slots) == 0 {
		clear(found)
		return
	}
	t.hashAndFetch(values, found)
	mask := uint64(len(t.slots) - 1)
	for i, s := range values {
		hash := uint64(found[i])
		at := hash & mask
		for t.slots[at] != 0 && (t.slots[at]>>32 != hash || t.At(int(uint32(t.slots[at]))-1) != s) {
			at = (at + 1) & mask
		}
		found[i] = uint32(t.slots[at])
	}
}

// AddAll sets numbers[i] to the number of values[i]. On a large table it is
// quicker than Add, since it waits for the memory of them all at once.
func (t *Table) AddAll(values []string, numbers []uint32) {
	t.Reserve(len(values))
	t.hashAndFetch(values, numbers)
	for i, s := range values {
		number, _ := t.add(s, uint64(numbers[i]))
		numbers[i] = uint32(number)
	}
}

// Reserve makes room in the hash table for n more strings.
func (t *Table) Reserve(n int) {
	if 2*(t.Len()+n) > len(t.slots) {
		t.grow(max(16, 4*len(t.slots), 1<<bits.Len(uint(2*(t.Len()+n)-1))))
	}
}

func (t *Table) add(s string, hash uint64) (number int, fresh bool) {
	mask := uint64(len(t.slots) - 1)
	for at := hash & mask; ; at = (at + 1) & mask {
		slot := t.slots[at]
		if slot == 0 {
			number = t.Append(s)
			t.slots[at] = hash<<32 | uint64(number+1)
			return number, true
		}
		if slot>>32 == hash && t.At(int(uint32(slot))-1) == s {
			return int(uint32(slot)) - 1, false
		}
	}
}

func (t *Table) grow(slots int) {
	old := t.slots
	t.slots = Make[uint64](t.Arena, slots)
	mask := uint64(len(t.slots) - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		t.Meter.Spend(4)
		at := slot >> 32 & mask
		for t.slots[at] != 0 {
			at = (at + 1) & mask
		}
		t.slots[at] = slot
	}
	Free(t.Arena, old)
}

// Free gives back the hash table. The strings stay, but the table must be emptied before more are added.
func (t *Table) Free() {
	Free(t.Arena, t.slots)
	t.slots = nil
}

// Reset empties the table. It keeps the memory of the strings, and gives back the hash table.
func (t *Table) Reset() {
	t.Free()
	t.List.Reset()
}
