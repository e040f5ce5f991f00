package scratch

import (
	"math/bits"
	"sync"
)

// Sizes from minBytes to maxBytes are rounded up, by at most a quarter, and
// reused. Smaller ones are cheap to make, and larger ones are rare.
const (
	minBits, maxBits   = 10, 23
	minBytes, maxBytes = 1 << minBits, 1 << maxBits
	stepBits           = 2 // four sizes for each doubling
)

var sized [(maxBits - minBits) << stepBits]sync.Pool

// classOf returns the pool for n bytes and the size of its buffers, or nil and n.
func classOf(n int) (_ *sync.Pool, size int) {
	if n <= minBytes || n > maxBytes {
		return nil, n
	}
	power := bits.Len(uint(n-1)) - 1
	shift := power - stepBits
	steps := (n-1)>>shift + 1
	return &sized[(power-minBits)<<stepBits+steps-(1<<stepBits)-1], steps << shift
}

// Bytes returns a buffer of length n, which may hold anything.
func Bytes(n int) []byte {
	pool, size := classOf(n)
	if pool != nil {
		if b, ok := pool.Get().(*[]byte); ok {
			return (*b)[:n]
		}
	}
	return make([]byte, n, size)
}

// Free offers a buffer from Bytes for reuse. Nothing may point into it any more.
// One that is never freed is collected as usual.
func Free(b []byte) {
	if pool, size := classOf(cap(b)); pool != nil && size == cap(b) {
		pool.Put(new(b))
	}
}
