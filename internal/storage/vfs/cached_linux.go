package vfs

import (
	"errors"
	"unsafe"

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
		n, err = readCached(fd, p, offset)
	})
	if err != nil && errors.Is(err, errors.ErrUnsupported) {
		n, _ = f.ReadAt(p, offset)
	}
	return n == len(p)
}

// readCached reads what the page cache has. A short read cannot take long, so it does not tell Go's
// scheduler, which would wake the runtime's monitor thread for a millisecond of polling.
func readCached(fd uintptr, p []byte, offset int64) (int, error) {
	const maxShortBytes = 64 << 10
	if len(p) == 0 || len(p) > maxShortBytes {
		return unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// AdviseRandom stops the system from reading more of the file than it is asked for.
func (f osFile) AdviseRandom() {
	conn, err := f.SyscallConn()
	if err != nil {
		return
	}
	// This is only advice, so a refusal changes nothing.
	_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) })
}
