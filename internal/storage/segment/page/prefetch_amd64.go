//go:build !purego

package page

// Prefetch has the processor start to load some memory.
//
//go:noescape
func Prefetch(data []byte)
