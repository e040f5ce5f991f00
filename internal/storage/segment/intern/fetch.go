package intern

import (
	"math/bits"
	"slices"
	"unsafe"
)

// Lookup is a string that is about to be looked up in a table.
type Lookup struct {
	Table *Table
	Hash  uint32
}

const lookupsAtOnce = 64

// Fetch brings what some look-ups will read into the processor's cache. Each reads a slot, then the string's bounds, and then its text.
// One look-up would wait for memory three times. This takes each step for many, with no branch on what it finds, so that their waits overlap.
// Every table must have reserved some room.
func Fetch(lookups []Lookup) {
	var wanted [2 * lookupsAtOnce]uintptr
	var numbers [lookupsAtOnce]int
	for some := range slices.Chunk(lookups, lookupsAtOnce) {
		for i, l := range some {
			slot := addressOf(l.Table.slots, int(l.Hash)&(len(l.Table.slots)-1))
			wanted[2*i], wanted[2*i+1] = slot, slot+8
		}
		PrefetchAll(wanted[:2*len(some)])
		for i, l := range some {
			numbers[i] = l.Table.likelyNumber(l.Hash)
			wanted[2*i], wanted[2*i+1] = addressOf(l.Table.Ends, numbers[i]-1), addressOf(l.Table.Ends, numbers[i])
		}
		PrefetchAll(wanted[:2*len(some)])
		for i, l := range some {
			if t, number := l.Table, numbers[i]; number > 0 {
				wanted[2*i], wanted[2*i+1] = addressOf(t.Text, int(t.Ends[number-1])), addressOf(t.Text, int(t.Ends[number]))
			}
		}
		PrefetchAll(wanted[:2*len(some)])
	}
}

// likelyNumber guesses a string's number from its first two slots. For a new string it gives the last one, which that will follow.
func (t *Table) likelyNumber(hash uint32) int {
	mask := len(t.slots) - 1
	first, second := t.slots[int(hash)&mask]^uint64(hash)<<32, t.slots[int(hash+1)&mask]^uint64(hash)<<32
	return int(least(least(first-1, second-1), uint64(max(t.Len()-1, 0))))
}

// least is min with no branch.
func least(a, b uint64) uint64 {
	difference, below := bits.Sub64(a, b, 0)
	return b + difference&-below
}

// addressOf returns where an item of a list is, or would be.
func addressOf[T any](list []T, i int) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(list))) + uintptr(i)*unsafe.Sizeof(*new(T))
}

// hashAndFetch sets the hash of each value, and fetches its memory unless the table is small enough to stay in the cache.
func (t *Table) hashAndFetch(values []string, hashes []uint32) {
	const cachedBytes = 128 << 10
	for i, s := range values {
		hashes[i] = Hash(s)
	}
	if t.Bytes()+8*len(t.slots) <= cachedBytes {
		return
	}
	var lookups [lookupsAtOnce]Lookup
	for some := range slices.Chunk(hashes[:len(values)], len(lookups)) {
		for i, hash := range some {
			lookups[i] = Lookup{t, hash}
		}
		Fetch(lookups[:len(some)])
	}
}
