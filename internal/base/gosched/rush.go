package gosched

import (
	"math"
	"sync"
	"time"
)

// A rush begins once work that yields has had every processor for rushFrom of about the last rushOver. It ends under rushUntil.
// Two processors that take searches at random are both in use for three quarters of the time when they are 80% busy.
const rushFrom, rushUntil, rushOver = 0.75, 0.5, 500 * time.Millisecond

// rushMeter follows the calls of Yield. Its times are readings of one monotonic clock.
type rushMeter struct {
	mu sync.Mutex
	// share is the moving average, as of the time counted. The processors are all busy from then to busyUntil.
	share              float64
	counted, busyUntil time.Duration
	// began is the start of the rush, if there is one.
	began   time.Duration
	rushing bool
}

// meter belongs to the process, as the scheduler does.
var meter rushMeter

// Rush returns for how long the work that somebody waits for has left hardly a processor free, or 0 if it leaves some.
func Rush() time.Duration { return meter.rush(time.Since(epoch)) }

func (m *rushMeter) busy(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	m.busyUntil = now + busyFor
}

// busyLeft returns how long the processors are taken to stay busy.
func (m *rushMeter) busyLeft(now time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.busyUntil-now, 0)
}

func (m *rushMeter) rush(now time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	if !m.rushing {
		return 0
	}
	return max(now-m.began, 1)
}

func (m *rushMeter) advance(now time.Duration) {
	if now < m.counted-rushOver { // Tests have several clocks.
		m.share, m.counted, m.busyUntil, m.rushing = 0, now, now, false
	}
	if now <= m.counted {
		return
	}
	kept := func(d time.Duration) float64 { return math.Exp(-float64(d) / float64(rushOver)) }
	busy := max(min(m.busyUntil, now)-m.counted, 0)
	m.share = (1 - (1-m.share)*kept(busy)) * kept(now-m.counted-busy)
	m.counted = now
	switch {
	case m.share < rushUntil:
		m.rushing = false
	case m.share >= rushFrom && !m.rushing:
		m.rushing, m.began = true, now
	}
}
