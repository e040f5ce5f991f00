package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// clockJump is how far the wall clock must get ahead of the monotonic clock to count.
	clockJump = time.Second
	// identityEvery is how long the process goes without checking that it is the same process.
	identityEvery = 100 * time.Millisecond
)

// continuity looks for the machine's own evidence that this process was put back
// to an earlier state, with its memory. A restored process has a new ID, start time
// or boot ID. A restored virtual machine has its wall clock stepped forward, while
// the monotonic clock goes on from the snapshot. A mere pause leaves neither sign.
type continuity struct {
	log *slog.Logger
	// elapsed reads both clocks, from any fixed start.
	elapsed  func() (monotonic, wall time.Duration)
	identify func() (string, error)

	// checked is the monotonic time of the last full check, and lead how far the wall clock was ahead then.
	checked, lead atomic.Int64
	breaks        atomic.Uint64

	mu       sync.Mutex
	identity string
}

func newContinuity(log *slog.Logger) *continuity {
	start := time.Now()
	c := &continuity{log: log, identify: processIdentity}
	c.elapsed = func() (monotonic, wall time.Duration) {
		now := time.Now()
		return now.Sub(start), time.Duration(now.UnixNano() - start.UnixNano())
	}
	c.check()
	return c
}

// count returns the number of breaks so far. It usually only reads the clock.
func (c *continuity) count() uint64 {
	monotonic, wall := c.elapsed()
	if monotonic-time.Duration(c.checked.Load()) >= identityEvery || c.jumped(monotonic, wall) {
		c.check()
	}
	return c.breaks.Load()
}

func (c *continuity) jumped(monotonic, wall time.Duration) bool {
	return wall-monotonic-time.Duration(c.lead.Load()) >= clockJump
}

func (c *continuity) check() {
	c.mu.Lock()
	defer c.mu.Unlock()
	monotonic, wall := c.elapsed()
	identity, err := c.identify()
	if err != nil {
		identity = c.identity
	}
	replaced := c.identity != "" && identity != c.identity
	if replaced || c.jumped(monotonic, wall) {
		c.breaks.Add(1)
		c.log.Warn("this process may have been restored from a snapshot, so its replicas prove themselves again",
			"new_process", replaced, "clock_step", wall-monotonic-time.Duration(c.lead.Load()))
	}
	c.identity = identity
	c.lead.Store(int64(wall - monotonic))
	c.checked.Store(int64(monotonic))
}

// processIdentity names this process as the kernel does. It fails where there is no /proc.
func processIdentity() (string, error) {
	const startTimeField = 19 // of those that follow the command's name
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	stat, statErr := os.ReadFile("/proc/self/stat")
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if bootErr != nil || statErr != nil || len(fields) <= startTimeField {
		return "", errors.New("the kernel does not say which process this is")
	}
	return fmt.Sprintf("%d %s %s", os.Getpid(), fields[startTimeField], boot), nil
}
