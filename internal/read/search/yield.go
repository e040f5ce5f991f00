package search

import (
	"runtime"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
)

// Streams would take every processor and link that they can get. So for a while
// after each narrow search, a gateway's streams share a fixed rate of credit.
// journal/credit.md has the measurements.
const (
	yieldFor = time.Second
	// yieldBytesPerCore, a second, takes about a fifth of a gateway's core.
	yieldBytesPerCore = 24 << 20
	// roundBytes is what a round costs beside its lines.
	roundBytes = 16 << 10
)

// yielding paces the streams. It is safe for concurrent use.
type yielding struct {
	mu    sync.Mutex
	until scatter.Time
	paid  scatter.Time // when the credit so far will have been earned
}

// sawNarrow notes that a narrow search is starting.
func (y *yielding) sawNarrow(now scatter.Time) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.until = now + yieldFor
}

// charge counts a stream's grants, and returns when it may issue more.
func (y *yielding) charge(rounds, bytes int, now scatter.Time) scatter.Time {
	y.mu.Lock()
	defer y.mu.Unlock()
	if now >= y.until || rounds == 0 {
		return now
	}
	cost := time.Duration(bytes+rounds*roundBytes) * time.Second / time.Duration(yieldBytesPerCore*runtime.GOMAXPROCS(0))
	y.paid = max(y.paid, now) + cost
	return y.paid
}
