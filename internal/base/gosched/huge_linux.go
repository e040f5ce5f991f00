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
// the mapping, and always uses the lowest free addresses first. See journal/huge-pages.md.
func PreferHugePages(bytes int) {
	adviseHuge(untouched(bytes))
	debug.FreeOSMemory()
}

// untouched allocates bytes without clearing them, which make may do.
func untouched(bytes int) []byte {
	var b strings.Builder
	b.Grow(bytes)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), bytes)
}

func adviseHuge(memory []byte) {
	toPage := int(-uintptr(unsafe.Pointer(&memory[0])) % uintptr(os.Getpagesize()))
	_ = unix.Madvise(memory[toPage:], unix.MADV_HUGEPAGE) // It fails if the system has no huge pages.
}
