package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// allocate gives an empty file so many bytes of the disk, and writes none of them.
func allocate(f File, bytes int64) error {
	real, ok := f.(osFile)
	if !ok {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(real.Fd()), 0, 0, bytes)
}

func (f osFile) Reserve(offset, bytes int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, bytes)
}
