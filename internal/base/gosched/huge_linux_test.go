package gosched

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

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
