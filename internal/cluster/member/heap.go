package member

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/base/machine"
)

var paceOnce sync.Once

// pace returns when a member with this memory limit collects garbage: once its heap
// has grown by the headroom plus the percentage.
//
// Go's own rule, a doubling, suits neither end of a member's range: a small heap is
// collected dozens of times a second, and a full credit pool takes twice its size.
// A node has more headroom, since its searches make garbage fast. It has a smaller
// percentage, since its heap is large only during a merge, and has few pointers then.
func (r Role) pace(limit int64) (headroomBytes, percent int64) {
	const least, most = 24 << 20, 192 << 20
	switch r {
	case Gateway:
		return 64 << 20, 50
	case Node:
		return min(max(limit/8, least), most), 25
	}
	return least, 50
}

// hugeBytes returns how much of the heap should lie in huge pages: about what a busy node
// never gives back. The rest comes and goes with merges, which suits small pages, as does a small limit.
//
// Those bytes stay mapped, and `ulimit -d` and strict overcommit count them even untouched. So they must leave a merge room within 1 GiB.
func (r Role) hugeBytes(limit int64) int {
	const leastLimit, share, most = 2 << 30, 5, 640 << 20
	if r != Node || limit < leastLimit {
		return 0
	}
	return int(min(limit/share, most))
}

// memoryLimit returns the limit that GOMEMLIMIT has given, or else three quarters of the
// machine's memory, if that is known. The rest is for the system and its page cache.
func memoryLimit(given, machineBytes int64) int64 {
	if given != math.MaxInt64 || machineBytes == 0 {
		return given
	}
	return machineBytes / 4 * 3
}

// paceCollector sets the memory limit, and asks for huge pages. It also applies the role's pace, unless the operator has set GOGC.
func paceCollector(role Role) {
	paceOnce.Do(func() {
		limit := debug.SetMemoryLimit(-1)
		if os.Getenv("GOMEMLIMIT") != "off" {
			limit = memoryLimit(limit, machine.MemoryBytes())
		}
		debug.SetMemoryLimit(limit)
		runtime.MemProfileRate = 4 << 20 // Each sample walks a cold stack. At the default rate, that was a hundredth of a search.
		if bytes := role.hugeBytes(limit); bytes > 0 {
			gosched.PreferHugePages(bytes)
		}
		if os.Getenv("GOGC") == "" {
			gosched.SetHeadroom(role.pace(limit)) // for the life of the process
		}
	})
}
