package shardmap

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// RetentionClock is the time by which lines age. Clocks that all jump ahead look just like a cluster that
// was switched off, so it takes no clock's word that time has passed. It gains in two ways:
//
//   - By the time that a running member sees pass on its monotonic clock.
//   - By its lag behind the clocks, once that has lasted for the longest retention. The lines from before
//     have had their time by then, and all later ones are dated by clocks that were so far ahead.
//
// So if the clocks gain a day that nobody saw, lines from before are still kept for their whole retention.
// Later ones are kept for up to a day more, until the horizon has caught up.
type RetentionClock struct {
	// Counted is in Unix nanoseconds.
	Counted int64
	// Lag is the least by which the clocks have been ahead of Counted, since that was LagSince.
	Lag      time.Duration
	LagSince int64
}

// Walk implements pb.Walker.
func (t *RetentionClock) Walk(c *pb.Codec) {
	pb.Int(c, 1, &t.Counted)
	pb.Int(c, 2, &t.Lag)
	pb.Int(c, 3, &t.LagSince)
}

// BoundCount holds a count of time back to the arrival that a line gets at that reading of the clock.
func (m *Map) BoundCount(counted, clock int64) int64 { return max(m.Present, min(counted, clock)) }

// NextRetentionClock returns the retention clock once members have counted so far, and the clocks agree on that time.
func (m *Map) NextRetentionClock(counted, clock int64) RetentionClock {
	return m.RetentionClock.Next(m.BoundCount(counted, clock), clock, m.Retentions().Longest)
}

// Next is NextRetentionClock for a count that has been bounded, and for lines that are kept for at most longest.
func (t RetentionClock) Next(counted, clock int64, longest time.Duration) RetentionClock {
	t.Counted = counted
	lag := time.Duration(max(0, clock-t.Counted))
	t.Lag = min(t.Lag, lag)
	if t.Counted-t.LagSince >= int64(longest) {
		t.Counted += int64(t.Lag)
		t.Lag, t.LagSince = lag-t.Lag, t.Counted
	} else if lag > 2*t.Lag {
		t.Lag, t.LagSince = lag, t.Counted // A small lag is not worth making a large one wait for.
	}
	return t
}
