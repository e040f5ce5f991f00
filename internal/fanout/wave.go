package fanout

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/scatter"
)

// A search's first requests wait a moment for those of other searches, above
// all for the count that comes with it. They then share a packet, a node's
// wake-up and a barrier, which together cost more than most requests' work.
// journal/merge.md has the measurements.
const (
	// MinWave is the fewest requests that are worth the wait.
	MinWave  = 32
	waveWait = time.Millisecond
	// Waves are kept apart, so that a busy gateway sends no more packets than
	// one for each packetGap, or else a wave for each maxWaveGap.
	packetGap  = 10 * time.Microsecond
	maxWaveGap = 10 * time.Millisecond
)

type waves struct {
	mu        sync.Mutex
	gathering bool
	last      scatter.Time
}

// joinWave arranges for the requests that the links hold to be sent.
func (c *Cluster) joinWave() {
	w := &c.waves
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.gathering {
		w.gathering = true
		gap := min(time.Duration(c.view.Load().packets)*packetGap, maxWaveGap)
		time.AfterFunc(max(waveWait, w.last+gap-Now()), c.sendWave)
	}
}

func (c *Cluster) sendWave() {
	w := &c.waves
	w.mu.Lock()
	w.gathering, w.last = false, Now()
	w.mu.Unlock()
	for _, node := range c.view.Load().nodes {
		if conn := link(node).Conn(); conn != nil {
			conn.Flush()
		}
	}
}
