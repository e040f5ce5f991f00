//go:build !linux

package machine

import "errors"

// RunDir reports that no directory is known to be in memory.
func RunDir() string { return "" }

// MakeRunDir refuses, since it cannot tell whether a directory is in memory.
func MakeRunDir(string) error { return errors.ErrUnsupported }
