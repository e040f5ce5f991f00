package serve

import (
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// From a backlog of batchFrom, new requests wait for half of it, or maxBatchWait, and then begin together.
const batchFrom, maxBatchWait = 8 * time.Millisecond, 12 * time.Millisecond

// arrivals lets the requests that come to a busy node share their barriers, which are about half of its packets.
// They would have spent the wait in the queue anyway. A barrier that is sent later proves no less. See journal/busy-groups.md.
type arrivals struct {
	mu      sync.Mutex
	waiting []*request // These count against maxPending.
}

// batchWait returns how long new requests may wait without leaving a worker idle, or losing their place.
func (q *queue) batchWait(light bool) time.Duration {
	ahead := time.Duration(q.aheadOf(light).workNanos[0].Load())
	if ahead < batchFrom {
		return 0
	}
	return min(ahead/2, maxBatchWait)
}

// add passes the requests to begin after the wait, or sooner with those that are waiting already.
func (a *arrivals) add(requests []*request, wait time.Duration, begin func([]*request)) {
	if wait == 0 || len(requests) == 0 || slices.ContainsFunc(requests, (*request).mayBeCostly) {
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

// mayBeCostly is true of a request that is dear to race, and so must be heard from soon. Its packets are little of its cost.
func (r *request) mayBeCostly() bool {
	expected := r.message.Asking().Expected
	return expected == 0 || msg.TierOf(expected) > 0
}

func (a *arrivals) take() []*request {
	a.mu.Lock()
	defer a.mu.Unlock()
	taken := a.waiting
	a.waiting = nil
	return taken
}
