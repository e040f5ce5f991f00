package agent

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// stopwatch carries a map's RetentionClock and RepairClock on by the member's monotonic clock. It tells a new
// controller how much time has truly passed, whatever the wall clocks did meanwhile.
type stopwatch struct {
	mu      sync.Mutex
	counted int64
	readAt  time.Duration
	// repairClock is that of the last map received, which came at receivedAt.
	repairClock, receivedAt time.Duration
}

// started is the zero of the monotonic times below.
var started = time.Now()

// counted is as in msg.Heartbeat. It must be called now and then, to notice new maps and a clock that has gone back.
func (a *Agent) counted() int64 {
	a.stopwatch.mu.Lock()
	defer a.stopwatch.mu.Unlock()
	now := time.Now()
	return a.stopwatch.read(a.received.Load(), now.Sub(started), now.UnixNano())
}

func (s *stopwatch) read(m *shardmap.Map, now time.Duration, clock int64) int64 {
	elapsed := now - s.readAt
	s.readAt = now
	if m != nil && m.Present != 0 {
		s.counted = m.BoundCount(max(s.counted+int64(elapsed), m.RetentionClock.Counted), clock)
	}
	return s.counted
}

// received starts the count of the RepairClock again, from a map that has just come.
func (s *stopwatch) received(m *shardmap.Map) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.repairClock, s.receivedAt = m.RepairClock, time.Since(started)
}

// repairMillis is as in msg.Heartbeat.
func (s *stopwatch) repairMillis() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.repairClock == 0 {
		return 0
	}
	return (s.repairClock + time.Since(started) - s.receivedAt).Milliseconds()
}
