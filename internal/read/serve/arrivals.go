package serve

import (
	"sync"
	"time"
)

// From a backlog of batchFrom, new requests wait for half of it, or maxBatchWait, and then begin together.
const batchFrom, maxBatchWait = 8 * time.Millisecond, 12 * time.Millisecond

// arrivals lets the requests that come to a busy node share their barriers, which are about half of its packets.
// They would have spent the wait in the queue anyway. A barrier that is sent later proves no less. See journal/busy-groups.md.
type arrivals struct {
	mu      sync.Mutex
	waiting []*request // These count against maxPending.
}

// batchWait returns how long new requests may wait without leaving a worker idle.
func (q *queue) batchWait() time.Duration {
	ahead := time.Duration(q.aheadNanos[0].Load())
	if ahead < batchFrom {
		return 0
	}
	return min(ahead/2, maxBatchWait)
}

// add passes the requests to begin after the wait, or sooner with those that are waiting already.
func (a *arrivals) add(requests []*request, wait time.Duration, begin func([]*request)) {
	if wait == 0 || len(requests) == 0 {
		begin(requests)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.waiting) == 0 {
		time.AfterFunc(wait, func() { begin(a.take()) })
	}
	a.waiting = append(a.waiting, requests...)
}

func (a *arrivals) take() []*request {
	a.mu.Lock()
	defer a.mu.Unlock()
	taken := a.waiting
	a.waiting = nil
	return taken
}
