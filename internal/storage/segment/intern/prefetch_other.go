//go:build !amd64 || purego

package intern

func Prefetch(*byte) {}

// PrefetchAll does nothing on this processor.
func PrefetchAll([]uintptr) {}
