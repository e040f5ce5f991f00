package machine

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ThreadCPU returns the processor time that the calling thread has used, and whether the system tells that.
// The call cannot block, so it does not tell Go's scheduler, which would cost more than the call.
func ThreadCPU() (time.Duration, bool) { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// ProcessCPU returns the processor time that the process has used, or 0 if the system does not tell.
func ProcessCPU() time.Duration {
	used, _ := readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	return used
}

func readClock(clock uintptr) (time.Duration, bool) {
	var t unix.Timespec
	_, _, errno := syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano()), errno == 0
}
