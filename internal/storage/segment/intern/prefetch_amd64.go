//go:build !purego

package intern

// Prefetch starts to fetch the first few cache lines from an address, which need not be valid.
//
//go:noescape
func Prefetch(p *byte)

// PrefetchAll starts to fetch the cache line at each of some addresses, which need not be valid.
//
//go:noescape
func PrefetchAll(addresses []uintptr)
