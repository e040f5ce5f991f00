// Package process pauses, kills and measures the processes of a cluster under test.
// The real-process tests, the fault tool and the load tool all use it. It needs Linux.
package process

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

// pollEvery is how often a wait looks at the process.
const pollEvery = time.Millisecond

// Process is a handle on one process, and never on a later one that gets the same ID.
// Signalling one that has ended returns os.ErrProcessDone. So does the zero Process, which stands for none.
type Process struct{ handle *os.Process }

// Of returns a child that the caller has started. The caller must also reap it.
func Of(child *os.Process) Process { return Process{child} }

// Find returns the process that now has an ID.
func Find(pid int) Process {
	handle, _ := os.FindProcess(pid) // That never fails on Linux.
	return Process{handle}
}

// PID returns the process's ID.
func (p Process) PID() int { return p.handle.Pid }

func (p Process) signal(signal syscall.Signal) error {
	if p.handle == nil {
		return os.ErrProcessDone
	}
	return p.handle.Signal(signal)
}

// Running reports whether the process exists, paused or not.
func (p Process) Running() bool {
	if p.signal(0) != nil {
		return false
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	if err != nil || strings.Contains(string(status), "(dead)") || strings.Contains(string(status), "Threads:\t0\n") { // It is being reaped, or was just now.
		return false
	}
	// An orphan stays a zombie where nothing reaps it, as in some containers.
	return !strings.Contains(string(status), "(zombie)") || !strings.Contains(string(status), "Threads:\t1\n")
}

// Kill begins to end the process, as a crash would.
func (p Process) Kill() error { return p.signal(syscall.SIGKILL) }

// Terminate asks the process to stop. A paused one does so once it is resumed.
func (p Process) Terminate() error { return p.signal(syscall.SIGTERM) }

// Pause begins to freeze the process. Its connections stay open.
func (p Process) Pause() error { return p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p Process) Resume() error { return p.signal(syscall.SIGCONT) }

// Paused reports whether no thread of the process still runs. That holds for one that has ended too.
func (p Process) Paused() bool {
	return !p.Running() || !slices.ContainsFunc(p.Threads(), func(thread int) bool {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/stat", p.PID(), thread))
		return err == nil && !strings.Contains(string(stat), ") T ")
	})
}

// AwaitPause waits until Paused holds, or ctx ends.
func (p Process) AwaitPause(ctx context.Context) error { return await(ctx, p.Paused) }

// AwaitExit waits until the process has gone, and its files and ports with it, or until ctx ends.
func (p Process) AwaitExit(ctx context.Context) error {
	return await(ctx, func() bool { return !p.Running() })
}

func await(ctx context.Context, done func() bool) error {
	for !done() {
		if !sleep.For(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// Threads returns the IDs of the process's threads. One that has ended has none.
func (p Process) Threads() (ids []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID()))
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
