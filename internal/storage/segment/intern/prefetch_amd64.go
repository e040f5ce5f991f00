//go:build !purego

package intern

// prefetch starts to fetch the first few cache lines from an address, which need not be valid.
//
//go:noescape
func prefetch(p *byte)
