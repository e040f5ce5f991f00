//go:build !amd64 || purego

package page

// Prefetch does nothing here.
func Prefetch([]byte) {}
