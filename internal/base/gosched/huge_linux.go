package gosched

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const (
	hugePageBytes = 2 << 20
	gatherEvery   = 5 * time.Second
	// Whoever touches a page that is being moved has to wait. So after each move comes a rest, so many times as long.
	restPerMove = 20
)

// KeepInHugePages moves the heap to huge pages whenever that is wanted, until ctx ends. Scattered loads then miss the TLB less.
//
// Many systems give huge pages only to those who ask, and the runtime does not ask. Only ranges
// that are already in memory are moved, so the process hardly grows. See journal/ordinary-job.md.
func KeepInHugePages(ctx context.Context, wanted func() bool) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || !bytes.Contains(setting, []byte("[madvise]")) || os.Getpagesize() != 4<<10 {
		return
	}
	for sleep.For(ctx, gatherEvery) {
		if wanted() {
			gatherHeap(ctx)
		}
	}
}

// gatherHeap stops early if the kernel has no huge page to give, or is older than 6.1.
func gatherHeap(ctx context.Context) {
	first, end := heapMapping()
	for at := (first + hugePageBytes - 1) &^ (hugePageBytes - 1); at+hugePageBytes <= end; at += hugePageBytes {
		if !isMostlyResident(at) {
			continue
		}
		began := time.Now()
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugePageBytes, unix.MADV_COLLAPSE)
		if errno != 0 && !errors.Is(errno, unix.EAGAIN) || !sleep.For(ctx, restPerMove*time.Since(began)) {
			return
		}
	}
}

// heapMapping returns the addresses of the mapping that has a new object, which is usually all of the heap. Both are 0 if it is not found.
func heapMapping() (first, end uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	defer runtime.KeepAlive(maps)
	inHeap := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for mapping := range strings.Lines(string(maps)) {
		if _, err := fmt.Sscanf(mapping, "%x-%x", &first, &end); err == nil && first <= inHeap && inHeap < end {
			return first, end
		}
	}
	return 0, 0
}

func isMostlyResident(at uintptr) bool {
	var pages [hugePageBytes / (4 << 10)]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&pages)))
	return errno == 0 && bytes.Count(pages[:], []byte{0}) <= len(pages)/32
}
