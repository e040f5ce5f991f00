package control

import (
	"errors"
	"time"
)

// All that a controller has in memory, such as its deferred commits, is true only if no other has led meanwhile.
// etcd cannot vouch for that: one member on an old disk makes a quorum with a leader that was frozen.
// So a controller that was frozen ends, and the next takes up only what a majority has kept.

// maxFreeze is less than it takes to elect another controller, have it change a shard, and start a member on an old disk.
const maxFreeze = 4 * time.Second

var errFrozen = errors.New("this member was frozen, or its clock jumped, so another may have led meanwhile")

// wasFrozen stays true once it is.
func (c *controller) wasFrozen() bool {
	if at := c.awakeAt.Load(); at != nil && longestSince(*at) > maxFreeze {
		c.frozen.Store(true)
	}
	return c.frozen.Load()
}

// noteAwake must be called well within each maxFreeze.
func (c *controller) noteAwake() {
	if now := time.Now(); !c.wasFrozen() {
		c.awakeAt.Store(&now)
	}
}

// longestSince also asks the wall clock, since the monotonic one stops in a suspended machine.
func longestSince(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
