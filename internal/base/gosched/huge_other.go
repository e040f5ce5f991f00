//go:build !linux

package gosched

import "context"

// KeepInHugePages does nothing on this system.
func KeepInHugePages(context.Context, func() bool) {}
