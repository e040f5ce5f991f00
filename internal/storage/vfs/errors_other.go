//go:build !linux

package vfs

import "errors"

// ErrBadStructure is how a file system reports damage to its own records. Only Linux has such an error.
var ErrBadStructure = errors.New("structure needs cleaning")
