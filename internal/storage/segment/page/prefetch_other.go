//go:build !amd64 || purego

package page

// Prefetch does nothing here.
func Prefetch([]byte) {}

// PrefetchEach is Prefetch for size bytes at each multiple of a stride whose mask is not 0.
func PrefetchEach([]byte, int, int, []uint64) {}
