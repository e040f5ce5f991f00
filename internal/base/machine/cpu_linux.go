package machine

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ThreadCPU returns the processor time that the calling thread has used, and whether the system tells that.
// The call cannot block, so it does not tell Go's scheduler, which would cost more than the call.
func ThreadCPU() (time.Duration, bool) {
	var t unix.Timespec
	_, _, errno := syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano()), errno == 0
}
