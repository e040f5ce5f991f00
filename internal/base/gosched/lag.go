package gosched

import (
	"sync/atomic"
	"time"
)

const (
	// maxLag keeps one long pause of the process from costing later searches much.
	maxLag = 400 * time.Millisecond
	// A lag is forgotten over lagFade times its length.
	lagFade = 16
)

// Lag is the recent peak of how late goroutines were woken. On a machine short of
// processors that can exceed the time that a search reserves for its summary.
// Its times are readings of one monotonic clock.
type Lag struct {
	gone atomic.Int64 // when the peak will have faded
}

// Woke notes that a goroutine which slept until due is running now.
func (l *Lag) Woke(due, now time.Duration) {
	gone := int64(now + min(now-due, maxLag)*lagFade)
	if now > due && gone > l.gone.Load() {
		l.gone.Store(gone) // a lost update does no harm
	}
}

// At returns how long a goroutine may now have to wait for a processor.
func (l *Lag) At(now time.Duration) time.Duration {
	return max(time.Duration(l.gone.Load())-now, 0) / lagFade
}
