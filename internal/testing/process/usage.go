package process

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the processor time that a process has used, or 0 once it has gone.
// It reads the process's CPU clock, which is exact where /proc counts in 10 ms ticks.
func CPU(pid int) time.Duration {
	const scheduledTime = 2 // These are the low bits of a clock ID, as clock_getcpuclockid(3) makes it.
	var t unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|scheduledTime), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// Memory returns the bytes that a process has resident.
func Memory(pid int) int64 { return statusBytes(pid, "VmRSS") }

// PeakMemory returns the most bytes that a process has ever had resident.
func PeakMemory(pid int) int64 { return statusBytes(pid, "VmHWM") }

func statusBytes(pid int, name string) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, value, _ := strings.Cut(string(status), name+":")
	var kilobytes int64
	_, _ = fmt.Sscan(value, &kilobytes) // A process that has gone uses nothing.
	return kilobytes << 10
}
