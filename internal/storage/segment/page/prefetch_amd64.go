//go:build !purego

package page

// prefetch has the processor start to load some memory.
//
//go:noescape
func prefetch(data []byte)
