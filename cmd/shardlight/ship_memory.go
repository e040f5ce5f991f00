package main

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// releaseUnusedCode unmaps the program's code, which then comes back from the
// page cache as it is run. Starting up touches nearly all of it, etcd's too,
// and the kernel is slow to reclaim mapped code. Failing costs only that memory.
func releaseUnusedCode() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for mapping := range strings.Lines(string(maps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(mapping, "%x-%x r-xp", &start, &end); err == nil && strings.Contains(mapping, " /") {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
			return
		}
	}
}
