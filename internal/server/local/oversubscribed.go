package local

import (
	"time"

	"golang.org/x/sys/unix"
)

// oversubscribed reports whether there are so many nodes for each core that waking
// their threads costs more than their work. journal/searching/merge.md has the measurements.
func oversubscribed(nodes, cores int) bool { return nodes >= max(100, 4*cores) }

// These are how late a member's timers may fire. Go's monitor thread otherwise wakes every 70 µs while
// the member runs, or only waits for a core. Other nodes get no slack, since the monitor is
// what frees their processors from waits for the disk. See journal/searching/new-query.md.
const (
	oversubscribedSlack = time.Millisecond
	// usualSlack is for gateways and control members, as in packaging/systemd/timer-slack.conf.
	usualSlack = 300 * time.Microsecond
)

// slackenTimers gives a slack to the processes that this thread starts,
// until restore is called. A kernel that refuses only makes them slower.
func slackenTimers(slack time.Duration) (restore func()) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	return func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }
}
