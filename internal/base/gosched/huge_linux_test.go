package gosched

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/base/machine"
)

// flagsAt returns the flags of the mapping that has an address.
func flagsAt(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Skip(err)
	}
	within := false
	for row := range strings.Lines(string(mappings)) {
		var first, end uintptr
		if _, err := fmt.Sscanf(row, "%x-%x ", &first, &end); err == nil {
			within = first <= address && address < end
		}
		if flags, ok := strings.CutPrefix(row, "VmFlags:"); ok && within {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestLaterObjectsGetHugePagesAndNoMemoryIsTakenUntilThen(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip(err)
	}
	const bytes = 512 << 20
	resident, held := machine.ResidentBytes(), readMemory().HeldBytes
	PreferHugePages(bytes)
	if grown := max(machine.ResidentBytes()-resident, readMemory().HeldBytes-held); grown > bytes/16 {
		t.Errorf("the process has grown by %d MiB", grown>>20)
	}
	later := untouched(bytes / 2)
	if flags := flagsAt(t, uintptr(unsafe.Pointer(&later[len(later)-1]))); !slices.Contains(flags, "hg") {
		t.Errorf("a later object lies in a mapping with the flags %q", flags)
	}
	runtime.KeepAlive(later)
}

func TestPopulateProvidesAPageAndChangesNoByte(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	if err := unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skip(err)
	}
	want := make([]byte, len(memory))
	memory[7], want[7] = 1, 1
	address := uintptr(unsafe.Pointer(&memory[0]))
	populate(address)
	resident := make([]byte, len(memory)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		t.Skip(errno)
	}
	if at := slices.Index(resident, 0); at >= 0 {
		t.Errorf("page %d is not in memory", at)
	}
	if !slices.Equal(memory, want) {
		t.Error("the bytes have changed")
	}
}
