package local

import (
	"time"

	"golang.org/x/sys/unix"
)

// oversubscribed reports whether there are so many nodes for each core that waking
// their threads costs more than their work. journal/merge.md has the measurements.
func oversubscribed(nodes, cores int) bool { return nodes >= max(100, 4*cores) }

// timerSlack is how late a oversubscribed node's timers may fire. Go's monitor thread
// otherwise wakes every 70 µs while a node runs, or only waits for a core.
const timerSlack = time.Millisecond

// slackenTimers gives that slack to the processes that this thread starts,
// until restore is called. A kernel that refuses only makes them slower.
func slackenTimers() (restore func()) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	return func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }
}
