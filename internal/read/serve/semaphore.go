package serve

import "sync/atomic"

// semaphore counts the holders of something that a node has few of. Nobody waits for it.
type semaphore struct{ holders atomic.Int32 }

// tryAcquire adds a holder, and reports true, unless there are already as many as the limit.
func (s *semaphore) tryAcquire(limit int32) bool {
	if s.holders.Add(1) > limit {
		s.release()
		return false
	}
	return true
}

func (s *semaphore) release() { s.holders.Add(-1) }
