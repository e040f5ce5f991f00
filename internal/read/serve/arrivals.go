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
// They would have spent the wait in the queue anyway. A barrier that is sent later proves no less. See journal/searching/busy-groups.md.
type arrivals struct {
	after func(time.Duration, func()) // as in Config

	mu      sync.Mutex
	waiting []*request // These count against maxPending.
	// began is when requests last did, of those that could wait.
	began time.Time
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
// Those with leeway also wait until half of it has passed since the last ones began, which bounds the rate of barriers however many gateways ask.
func (a *arrivals) add(requests []*request, wait time.Duration, begin func([]*request)) {
	if !a.keep(requests, wait, begin) {
		begin(requests)
	}
}

// keep reports whether the requests will begin later.
func (a *arrivals) keep(requests []*request, wait time.Duration, begin func([]*request)) bool {
	if len(requests) == 0 || slices.ContainsFunc(requests, (*request).mayBeCostly) {
		return false
	}
	pace := msg.MaxLeeway
	for _, r := range requests {
		pace = min(pace, r.halfLeeway())
	}
	if wait == 0 && pace == 0 {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.waiting) == 0 {
		now := time.Now()
		wait = max(wait, a.began.Add(pace).Sub(now))
		if wait == 0 {
			a.began = now
			return false
		}
		if due := func() { begin(a.take()) }; a.after != nil {
			a.after(wait, due)
		} else {
			time.AfterFunc(wait, due)
		}
	}
	a.waiting = append(a.waiting, requests...)
	return true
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
	a.waiting, a.began = nil, time.Now()
	return taken
}
