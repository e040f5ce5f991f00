package gosched

import (
	"context"
	"sync"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const hugePageBytes = 2 << 20

// hugeHeap is what PreferHugePages has marked, if anything.
var hugeHeap hugeRange

// hugeRange is addresses that the heap grows into, from the lowest on.
type hugeRange struct {
	mu sync.Mutex
	// The heap had reached first when the runtime held heldAtFirst bytes. The pages below touched have been given out by nextPage.
	first, touched, end uintptr
	heldAtFirst         int64
}

func (r *hugeRange) set(first, end uintptr, heldBytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.first, r.touched, r.end, r.heldAtFirst = first, first, end, heldBytes
}

// nextPage returns the address of a huge page that the heap will reach if it grows by so many bytes. It returns each only once.
func (r *hugeRange) nextPage(heldBytes, aheadBytes int64) (page uintptr, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	page = (r.touched + hugePageBytes - 1) &^ (hugePageBytes - 1)
	if page+hugePageBytes > r.end || int64(page-r.first) >= heldBytes-r.heldAtFirst+aheadBytes {
		return 0, false
	}
	r.touched = page + hugePageBytes
	return page, true
}

// TouchAhead has the system provide the pages of PreferHugePages shortly before the heap grows into them, until ctx ends.
//
// Where a virtual machine gets its memory only on first touch, a huge page takes milliseconds. Otherwise whichever
// search allocates next would wait for that, and all others that allocate meanwhile. See journal/searching/first-touch.md.
func TouchAhead(ctx context.Context) {
	const leastAhead, mostAhead = 8 << 20, 48 << 20
	for last := readMemory().HeldBytes; sleep.For(ctx, reviewEvery); {
		held := readMemory().HeldBytes
		ahead := min(leastAhead+2*max(held-last, 0), mostAhead)
		for page, ok := hugeHeap.nextPage(held, ahead); ok; page, ok = hugeHeap.nextPage(held, ahead) {
			populate(page)
		}
		last = held
	}
}
