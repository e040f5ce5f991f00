//go:build !linux

package machine

// ResidentBytes returns 0, since the process's resident memory is not known.
func ResidentBytes() int64 { return 0 }
