package control

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// repairClock carries the map's RepairClock on. No wall clock has any part in it: it gains by this
// process's monotonic clock, and by what the nodes counted on theirs while there was no controller.
type repairClock struct {
	// reading was the time at readAt.
	reading time.Duration
	readAt  time.Time
}

// advance moves the clock on to now, and to no less than a time that is known to have come.
func (r *repairClock) advance(now time.Time, known time.Duration) time.Duration {
	if !r.readAt.IsZero() {
		r.reading += now.Sub(r.readAt)
	}
	r.reading, r.readAt = max(r.reading, known), now
	return r.reading
}

// readRepairClock heeds the nodes only until the planner can date a failure. A later jump would shorten that failure's wait.
func (c *controller) readRepairClock() time.Duration {
	known := c.current.RepairClock
	if c.roster.calm < c.member.config.Policy.ShrinkAfter && !c.roster.mostlySilent {
		counted, _ := c.roster.median(c.roster.repairMillisOf)
		known = max(known, time.Duration(counted)*time.Millisecond)
	}
	return c.repairClock.advance(time.Now(), known)
}

// repairMillisOf goes by a node's first heartbeat. The node counts anew from any map that it is sent,
// and this controller may have issued one before it had heard enough nodes to heed them.
func (r *roster) repairMillisOf(s *session) int64 {
	if s.counted == 0 {
		return 0
	}
	return s.counted + (r.now - s.joined).Milliseconds()
}

// storeFailures puts in the map what the next controller needs to go on with the planner's waits.
func (c *controller) storeFailures(d *draft) {
	if d.base.ClusterVersion < shardmap.VersionReceipts {
		return
	}
	for _, n := range d.base.Nodes {
		if at := c.planner.FailedAt(n.ID); at != n.FailedAt {
			d.edit().Nodes[n.ID-1].FailedAt = at
		}
	}
	if lasting := c.planner.LastingOutage(); lasting != d.base.Outage {
		d.edit().Outage = lasting
	}
	// If the nodes restart together with control, the count goes on from the last map.
	if c.planner.Waiting() && c.repairClock.reading-d.base.RepairClock >= c.member.config.Policy.ReplaceAfter/3 {
		d.edit()
	}
}

// stampRepairClock dates a map that is about to be issued, since nodes count on from when they receive it.
func (c *controller) stampRepairClock(m *shardmap.Map) {
	if m.ClusterVersion >= shardmap.VersionReceipts {
		m.RepairClock = c.repairClock.reading
	}
}
