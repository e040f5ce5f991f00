package wire

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets are non-blocking, so these calls need not tell Go's scheduler.
// Telling it wakes the runtime's monitor thread, which in a mostly idle node
// costs more than the request itself. See journal/cluster/transport.md.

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

// Cork makes a TCP connection hold back all but full packets, until it is called with false.
func Cork(conn syscall.RawConn, on bool) {
	value := int32(0)
	if on {
		value = 1
	}
	_ = conn.Control(func(fd uintptr) { setOption(fd, syscall.TCP_CORK, value) }) // a closed connection fails its write
}

// delayAcks lets the acknowledgement of a reply wait for the next request. Linux
// stops doing that whenever one has waited 40 ms in vain.
func delayAcks(fd uintptr) { setOption(fd, syscall.TCP_QUICKACK, 0) }

// setOption is for options that only save packets, so it reports no error.
func setOption(fd, option uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, syscall.IPPROTO_TCP, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
