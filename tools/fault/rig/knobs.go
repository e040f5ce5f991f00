package rig

import (
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const knobsVariable = "FAULT_KNOBS"

// knobs is a file that both this process and a member have mapped, so that a
// setting takes effect at once. Only a program built with Hooks reads it.
type knobs struct {
	path   string
	values *[3]atomic.Int64
}

const clockKnob, syncDelayKnob, syncFailsKnob = 0, 1, 2

func openKnobs(path string) (*knobs, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(os.Getpagesize())); err != nil {
		return nil, err
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &knobs{path, (*[3]atomic.Int64)(unsafe.Pointer(&page[0]))}, nil
}

// SetClock puts the member's wall clock ahead by that many whole seconds.
func (m *Member) SetClock(ahead time.Duration) {
	m.knobs.values[clockKnob].Store(int64(ahead / time.Second))
}

// SlowSync makes each fsync of a file take that much longer. It does not reach etcd's.
func (m *Member) SlowSync(d time.Duration) { m.knobs.values[syncDelayKnob].Store(int64(d)) }

// FailSync makes each fsync of a file fail with EIO, or work again.
func (m *Member) FailSync(fail bool) {
	m.knobs.values[syncFailsKnob].Store(0)
	if fail {
		m.knobs.values[syncFailsKnob].Store(1)
	}
}

// Hooks make a program obey the knobs and the traps.
var Hooks = slices.Concat(knobHooks, trapHooks)

var knobHooks = []Patch{
	{File: "$GOROOT/src/time/time.go", Old: "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", New: "$0\tsec += FaultKnobs[0]\n"},
	{File: "$GOROOT/src/time/sys_unix.go", Old: "\t\"syscall\"\n)\n", New: `"syscall"; "unsafe")
var FaultKnobs = new([3]int64)
func init() {
	path, _ := syscall.Getenv("` + knobsVariable + `")
	if fd, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
		page, _ := syscall.Mmap(fd, 0, 4096, syscall.PROT_READ, syscall.MAP_SHARED)
		FaultKnobs = (*[3]int64)(unsafe.Pointer(&page[0]))
	}
}
`},
	{File: "internal/storage/vfs/os_linux.go", Old: "package vfs\n", New: "package vfs; import knobs \"time\"\n"},
	{File: "internal/storage/vfs/os_linux.go", Old: "func (f osFile) Sync() error {\n", New: `$0
	knobs.Sleep(knobs.Duration(knobs.FaultKnobs[1]))
	if knobs.FaultKnobs[2] != 0 {
		return unix.EIO
	}
`},
}
