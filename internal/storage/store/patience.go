package store

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
)

// A fifth of a processor is enough to overload a node whose searches take nine tenths of its time, and every job then waits
// for that node. So seals and merges first make do with the time that searches leave. If they have not caught up
// after a while, they take their share, until they have had a rest. journal/searching/cold-replicas.md has the measurements.
const (
	// A busy replica fills a table in 30 s, and has enough for a merge every 6 minutes.
	sealPatience, mergePatience = 3 * time.Second, 30 * time.Second
	// patientWait leaves the work about a fiftieth of a processor.
	patientWait = 50 * time.Millisecond
)

// patience follows one kind of background work. It is safe for concurrent use.
type patience struct {
	lasts time.Duration

	mu sync.Mutex
	// The work has gone on from began to last, with no rest of recentFor.
	began, last time.Time
}

// nextWait notes a turn of the work, and returns how long it may now wait for searches, even if it owes them nothing.
func (p *patience) nextWait(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.last) >= recentFor {
		p.began = now
	}
	p.last = now
	if now.Sub(p.began) < p.lasts {
		return patientWait
	}
	return gosched.UsualGiveWay
}
