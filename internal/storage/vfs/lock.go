package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// LockDir makes a directory if need be, and keeps other processes from locking
// it until this one closes the lock, or dies.
func LockDir(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := OpenLocked(dir, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// OpenLocked opens a path that no other process may then lock, until it is closed.
func OpenLocked(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is in use by another Shardlight process", path)
		}
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return file, nil
}
