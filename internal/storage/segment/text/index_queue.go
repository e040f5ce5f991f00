package text

import (
	"unsafe"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// wordQueue feeds a wordIndex. A third of the keys find neither their slot nor their entry in the processor's cache.
// So keys go in batches through three steps, and each step asks for the memory that the next will need.
type wordQueue struct {
	wordIndex
	// filling takes new keys. hashed waits for its slots, and probed for its entries.
	filling, hashed, probed *keyBatch
}

const batchKeys = 16

type keyBatch struct {
	size int
	keys [batchKeys]wordKey
	// numbers has the string of each key. likely has its entry, or 0, or seldom that of another key.
	numbers, hashes, likely [batchKeys]uint32
}

// nextKey returns the place for a key to list a string under.
func (q *wordQueue) nextKey(number uint32) *wordKey {
	if q.filling.size == batchKeys {
		q.advance()
	}
	b := q.filling
	at := uint(b.size) % batchKeys
	b.size, b.numbers[at] = b.size+1, number
	return &b.keys[at]
}

// flush lists all the keys that wait.
func (q *wordQueue) flush() {
	for q.filling.size+q.hashed.size+q.probed.size > 0 {
		q.advance()
	}
}

func (q *wordQueue) advance() {
	q.listAll(q.probed)
	q.filling, q.hashed, q.probed = q.probed, q.filling, q.hashed
	var wanted [3 * batchKeys]uintptr
	slots, mask := q.slots, len(q.slots)-1
	b := q.probed
	for i, hash := range &b.hashes {
		at := int(hash) & mask
		for uint32(slots[at]>>32) != hash && slots[at] != 0 {
			at = (at + 1) & mask
		}
		b.likely[i] = uint32(slots[at])
		e := q.entry(b.likely[i])
		wanted[3*i], wanted[3*i+1] = uintptr(unsafe.Pointer(&e.key)), uintptr(unsafe.Pointer(&e.word))
	}
	b = q.hashed
	for i := range &b.keys {
		b.hashes[i] = q.hash(&b.keys[i])
		wanted[3*i+2] = uintptr(unsafe.Pointer(&slots[int(b.hashes[i])&mask]))
	}
	intern.PrefetchAll(wanted[:])
}

// listAll empties a batch into the index.
func (q *wordQueue) listAll(b *keyBatch) {
	for i, at := range b.likely[:b.size] {
		e, number := q.entry(at), b.numbers[i]
		if !e.key.equals(&b.keys[i]) {
			at = q.entryOf(&b.keys[i], b.hashes[i])
			e = q.entry(at)
		}
		if e.open.to < number {
			q.closeRun(e, at)
			e.open.from = number
		}
		e.open.to = number + 1
	}
	b.size = 0
}
