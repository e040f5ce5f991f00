package fanout

import (
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/scatter"
)

const (
	// maxLag keeps one long pause of the process from costing later searches much.
	maxLag = 400 * time.Millisecond
	// A lag is forgotten over lagFade times its length.
	lagFade = 16
)

// lag is the recent peak of how late searches were woken. On a machine short of
// processors that can exceed the usual reserve for the summary.
type lag struct {
	gone atomic.Int64 // when the peak will have faded
}

func (l *lag) woke(due, now scatter.Time) {
	if gone := int64(now + min(now-due, maxLag)*lagFade); now > due && gone > l.gone.Load() {
		l.gone.Store(gone) // a lost update does no harm
	}
}

func (l *lag) at(now scatter.Time) time.Duration {
	return max(scatter.Time(l.gone.Load())-now, 0) / lagFade
}

// Lag returns how long a search may now have to wait for a processor.
func (c *Cluster) Lag() time.Duration { return c.lag.at(Now()) }
