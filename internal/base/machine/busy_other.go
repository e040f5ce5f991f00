//go:build !linux

package machine

// Ticks tells nothing on this system.
func Ticks() (idle, all int64) { return 0, 0 }
