package intern

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Arena gives out large lists that lie outside Go's heap. They start no collection, and do not raise
// the size to which the collector lets the heap grow. They are cleared a little at a time,
// so no allocation takes long. The zero value is ready to use, and a nil Arena uses the heap.
type Arena struct {
	// Meter, which may be nil, is told of the work.
	Meter  *query.Meter
	mapped [][]byte
}

// LeastMappedBytes is the size from which a list lies outside the heap.
// Tests lower it, so that a small list is gone once it is freed.
var LeastMappedBytes = leastSpareBytes

// bytesAtOnce is how much memory is cleared or given back between two reports to the Meter, each of workAtOnce.
// In a virtual machine whose host takes back free memory, clearing that much can take over 2 ms.
const bytesAtOnce, workAtOnce = 256 << 10, 1 << 16

// Make returns n zeros, which must not be used after Free or Close. T may have no pointers.
func Make[T any](a *Arena, n int) []T {
	memory, used := a.take(n * int(unsafe.Sizeof(*new(T))))
	if memory == nil {
		return make([]T, n)
	}
	for some := range slices.Chunk(memory, bytesAtOnce) {
		if used {
			clear(some)
		} else {
			fillPages(some)
		}
		a.Meter.Spend(workAtOnce)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), n)
}

// Reserve returns an empty list with room for n items, which have any values. It is like one from Make, but takes memory only as it grows.
func Reserve[T any](a *Arena, n int) []T {
	memory, _ := a.take(n * int(unsafe.Sizeof(*new(T))))
	if memory == nil {
		return make([]T, 0, n)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), n)[:0]
}

// take returns so many bytes, and whether they have been used before. It returns nil if the heap is to give them.
func (a *Arena) take(size int) (_ []byte, used bool) {
	if a == nil || size < LeastMappedBytes {
		return nil, false
	}
	memory := spares.take(size)
	used = memory != nil
	if !used && size <= maxSpareBytes/2 {
		memory = mapMemory(size + size/8) // It may be kept, and the next table be a little larger.
	} else if !used {
		memory = mapMemory(size)
	}
	if memory == nil {
		return nil, false
	}
	a.hold(memory)
	return memory[:size], used
}

// memoryOf returns the mapped memory that starts at an address, or nil.
func (a *Arena) memoryOf(start unsafe.Pointer) []byte {
	if a == nil {
		return nil
	}
	for _, memory := range a.mapped {
		if unsafe.Pointer(&memory[0]) == start {
			return memory
		}
	}
	return nil
}

// Free gives back a list that starts where one from Make did. It leaves any other list to the collector.
func Free[T any](a *Arena, list []T) {
	memory := a.memoryOf(unsafe.Pointer(unsafe.SliceData(list)))
	if memory == nil {
		return
	}
	a.forget(memory)
	unwanted := spares.put(memory)
	a.hold(unwanted...) // Close sees to them if the Meter stops the work.
	for _, memory := range unwanted {
		for some := range slices.Chunk(memory, bytesAtOnce) {
			dropPages(some)
			a.Meter.Spend(workAtOnce / 8)
		}
		a.forget(memory)
		unmapMemory(memory)
	}
}

var arenaBytes atomic.Int64

// ArenaBytes returns the size of the lists of all Arenas, with their room to grow.
func ArenaBytes() int { return int(arenaBytes.Load()) }

func (a *Arena) hold(mapped ...[]byte) {
	for _, memory := range mapped {
		arenaBytes.Add(int64(len(memory)))
	}
	a.mapped = append(a.mapped, mapped...)
}

func (a *Arena) forget(memory []byte) {
	arenaBytes.Add(-int64(len(memory)))
	a.mapped = slices.DeleteFunc(a.mapped, func(other []byte) bool { return &other[0] == &memory[0] })
}

// Resize returns a list of n items in place of another, whose memory it reuses if that is large enough. The items have any values.
func Resize[T any](a *Arena, list []T, n int) []T {
	if n <= cap(list) {
		return list[:n]
	}
	Free(a, list)
	return Make[T](a, max(n, min(2*cap(list), n+n/2)))[:n]
}

// Extend is Grow for a list that lies in the arena.
func Extend[T any](a *Arena, list []T, n int) []T {
	if len(list)+n <= cap(list) {
		return list
	}
	longer := Reserve[T](a, 2*len(list)+n)
	for some := range slices.Chunk(list, bytesAtOnce/int(unsafe.Sizeof(list[0]))) {
		longer = append(longer, some...)
		a.spend(len(some) / 4)
	}
	Free(a, list)
	return longer
}

func (a *Arena) spend(work int) {
	if a != nil {
		a.Meter.Spend(work)
	}
}

// FreeAll gives back every list, a little at a time.
func (a *Arena) FreeAll() {
	for len(a.mapped) > 0 {
		Free(a, a.mapped[0])
	}
}

// Close gives back every list at once. It does not use the Meter, so it may be deferred.
func (a *Arena) Close() {
	for _, memory := range a.mapped {
		arenaBytes.Add(-int64(len(memory)))
		for _, unwanted := range spares.put(memory) {
			unmapMemory(unwanted)
		}
	}
	a.mapped = nil
}
