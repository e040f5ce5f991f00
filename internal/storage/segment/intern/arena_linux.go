package intern

import "golang.org/x/sys/unix"

// mapMemory returns zeros that lie outside the heap, or nil.
func mapMemory(size int) []byte {
	memory, _ := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON) // A failure gives nil.
	return memory
}

// fillPages gives some mapped memory its pages, for less than a fault on each would cost. If it fails, as before Linux 5.14, the faults do.
func fillPages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

// dropPages frees the pages of some mapped memory. If it fails, unmapMemory frees them.
func dropPages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }

// unmapMemory takes all that one mapMemory returned, and so cannot fail.
func unmapMemory(memory []byte) { _ = unix.Munmap(memory) }
