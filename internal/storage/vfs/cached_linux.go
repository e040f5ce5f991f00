package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// TryReadAt is ReadAt for a reader that would rather not wait. If some of the bytes
// are not in the page cache, it sets the disk reading them, and reports false at once.
// It also reports false after any error, which ReadAt then gives.
//
// On a file system that cannot tell what is cached, TryReadAt waits like ReadAt.
func (f osFile) TryReadAt(p []byte, offset int64) bool {
	conn, err := f.SyscallConn()
	if err != nil {
		return false
	}
	var n int
	_ = conn.Control(func(fd uintptr) { // It fails only on a closed file, and n is then 0.
		n, err = unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	})
	if err != nil && errors.Is(err, errors.ErrUnsupported) {
		n, _ = f.ReadAt(p, offset)
	}
	return n == len(p)
}

// AdviseRandom stops the system from reading more of the file than it is asked for.
func (f osFile) AdviseRandom() { f.advise(unix.FADV_RANDOM) }

// AdviseUnneeded takes the file's synced pages out of the page cache.
func (f osFile) AdviseUnneeded() { f.advise(unix.FADV_DONTNEED) }

func (f osFile) advise(advice int) {
	conn, err := f.SyscallConn()
	if err != nil {
		return
	}
	// This is only advice, so a refusal changes nothing.
	_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, advice) })
}
