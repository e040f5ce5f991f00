//go:build !purego

package page

// Prefetch has the processor start to load some memory.
//
//go:noescape
func Prefetch(data []byte)

// PrefetchEach is Prefetch for size bytes at each multiple of a stride whose mask is not 0.
//
//go:noescape
func PrefetchEach(data []byte, size, stride int, masks []uint64)
