package wire

import (
	"syscall"
	"unsafe"
)

// The sockets are non-blocking, so these calls need not tell Go's scheduler.
// Telling it wakes the runtime's monitor thread, which in a mostly idle node
// costs more than the request itself. See journal/transport.md.

func readNow(fd uintptr, p []byte) (int, error)  { return rawIO(syscall.SYS_READ, fd, p) }
func writeNow(fd uintptr, p []byte) (int, error) { return rawIO(syscall.SYS_WRITE, fd, p) }

// maxRawBytes keeps one call short, since the collector cannot interrupt it.
const maxRawBytes = 256 << 10

func rawIO(call, fd uintptr, p []byte) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(min(len(p), maxRawBytes)))
		if errno == 0 {
			return int(n), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
