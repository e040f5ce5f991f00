package scatter

import "time"

// Budget divides the time between a request's arrival and its deadline:
//
//	0           1/4                          4/5        19/20       1
//	| admission | ... stuck shards are raced | excluded | summary |
//
// Shards are asked from admission until the summary's reserve. The stretch
// after the exclusions lets the others' lines be fetched and delivered.
type Budget struct {
	Arrival Time
	Timeout time.Duration
	// Lag is how late the driver may be woken. The last two stretches start earlier for it.
	Lag time.Duration
}

const (
	minReserve   = 5 * time.Millisecond
	maxReserve   = 500 * time.Millisecond
	maxAdmission = 5 * time.Second
	// maxPatience is the longest wait for a shard that makes no progress. It
	// outlasts the repair of a shard that has lost a replica.
	maxPatience = 15 * time.Second
)

// Admit is when a request that has not started is refused as busy.
func (b Budget) Admit() Time { return b.Arrival + min(b.Timeout/4, maxAdmission) }

// Stop is when a request stops asking and writes its summary.
func (b Budget) Stop() Time {
	return b.Deadline() - min(max(b.Timeout/20, minReserve), maxReserve, b.Timeout/2) - b.early()
}

// lastExclusion is the latest that a shard which is no slower than the others is waited for.
func (b Budget) lastExclusion() Time { return b.Stop() - b.Timeout/20 }

// early allows for two waits: to be woken, and to finish the summary.
func (b Budget) early() time.Duration { return min(2*b.Lag, b.Timeout/3) }

// Deadline is when the summary must have been written.
func (b Budget) Deadline() Time { return b.Arrival + b.Timeout }

// RemotePatience is how long to wait for another cluster, which tells of no progress meanwhile. It leaves time for the others' lines.
func (b Budget) RemotePatience(now Time) time.Duration {
	return max(min(b.untilExclusion(now), b.Stop()-now), 0)
}

func (b Budget) untilExclusion(since Time) time.Duration {
	return max(b.Arrival+b.Timeout/5*4-b.early()-since, b.Timeout/10)
}

// patience is how long to wait for a round that last made progress at since.
func (b Budget) patience(since Time) time.Duration {
	return min(b.untilExclusion(since), maxPatience)
}
