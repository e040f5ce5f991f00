package gosched

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the system to use huge pages for the next so many bytes that the heap grows by.
// Scattered loads then miss the TLB less, which matters most on a virtual machine. It takes no memory by itself.
//
// Some systems do that for every program, but others only on request, and the runtime makes none. So this
// marks the addresses of a large object that it never touches, and frees it. The runtime keeps
// the mapping, and always uses the lowest free addresses first. See journal/searching/huge-pages.md.
func PreferHugePages(bytes int) {
	first := adviseHuge(untouched(bytes))
	debug.FreeOSMemory()
	hugeHeap.set(first, first+uintptr(bytes), readMemory().HeldBytes)
}

// untouched allocates bytes without clearing them, which make may do.
func untouched(bytes int) []byte {
	var b strings.Builder
	b.Grow(bytes)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), bytes)
}

func adviseHuge(memory []byte) (address uintptr) {
	address = uintptr(unsafe.Pointer(&memory[0]))
	toPage := int(-address % uintptr(os.Getpagesize()))
	_ = unix.Madvise(memory[toPage:], unix.MADV_HUGEPAGE) // It fails if the system has no huge pages.
	return address
}

// populate has the system provide a huge page, as a write would. It changes no byte, so the page may be in use.
func populate(page uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE) // It fails before Linux 5.14.
}
