package machine

import (
	"runtime"
	"sync/atomic"
	"time"
)

// Further work may begin while under spareBelow of the processors' time is taken, and ends above busyAbove.
// The gap keeps that work from switching itself off. A calm node of a fleet is a third busy, with its ingest and merges.
const spareBelow, busyAbove = 0.55, 0.65

// slackWindow is long enough for the system's ticks, of 10 ms, to tell.
const slackWindow = 250 * time.Millisecond

// Slack tells whether the processors have time to spare. It goes by both the process's use of its own
// share, and all use of the processors that it runs on. It is safe for concurrent use, and ready when zero.
type Slack struct {
	spare, reading atomic.Bool
	last           atomic.Pointer[usage]
}

type usage struct {
	at        time.Time
	process   time.Duration
	idle, all int64
}

// Spare never waits: it answers by the last window, and has the next one measured.
func (s *Slack) Spare() bool {
	if last := s.last.Load(); (last == nil || time.Since(last.at) >= slackWindow) && s.reading.CompareAndSwap(false, true) {
		go func() {
			now := usage{at: time.Now(), process: ProcessCPU()}
			now.idle, now.all = Ticks()
			s.observe(&now, runtime.GOMAXPROCS(0))
			s.reading.Store(false)
		}()
	}
	return s.spare.Load()
}

func (s *Slack) observe(now *usage, processors int) {
	last := s.last.Swap(now)
	if last == nil || now.all <= last.all {
		return
	}
	own := float64(now.process-last.process) / float64(now.at.Sub(last.at)) / float64(processors)
	busy := max(own, 1-float64(now.idle-last.idle)/float64(now.all-last.all))
	s.spare.Store(busy < spareBelow || busy <= busyAbove && s.spare.Load())
}
