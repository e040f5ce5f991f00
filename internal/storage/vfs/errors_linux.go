package vfs

import "syscall"

// ErrBadStructure is how a file system reports damage to its own records.
var ErrBadStructure error = syscall.EUCLEAN
