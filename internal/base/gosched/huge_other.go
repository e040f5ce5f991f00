//go:build !linux

package gosched

// PreferHugePages does nothing on this system.
func PreferHugePages(int) {}

func populate(uintptr) {}
