package serve

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
)

// maxHelpers bounds the memory of a node's helpers, at a megabyte or two each.
// So many run at once only while they wait for the disk.
const maxHelpers = 64

// workers is a semaphore with one permit for each processor. Search work runs
// only on a goroutine that holds a permit, and the queue decides who gets the next.
//
// For example, take two permits, and a search L over a day on a cold disk:
//
//	event                           holders   queue       in a read
//	L starts, and offers work       L, H1     offer
//	H1 misses the page cache        L, H2     offer       H1
//	a quick request Q arrives       L, H2     Q, offer    H1
//	L's step ends                   Q, H2     L, offer    H1
//	H1's read returns               Q, H2     L, H1, offer
//	Q ends                          L, H2     H1, offer
//
// So the helpers H1 and H2 start only on a processor that would be idle, and Q waits for one step at most.
//
// Waking a thread costs as much as a cheap request does. So requests that come together
// get one permit, and share one goroutine, until they have outlasted yieldEvery.
type workers struct {
	mu    sync.Mutex
	queue queue
	// free counts the permits that nobody holds.
	free int
	// helpers counts the helpers that have started and not ended.
	helpers int
	closed  bool
	// yieldedNanos is the last time that the sockets are known to have had a turn.
	// It counts from started, and may be read without mu.
	yieldedNanos atomic.Int64
	started      time.Time
	// idle hands a task to a goroutine that has finished its own, and whose stack has already grown.
	idle       chan task
	goroutines sync.WaitGroup
	// arrivals have yet to join the queue.
	arrivals arrivals
}

func (w *workers) start() {
	w.free = runtime.GOMAXPROCS(0)
	w.queue.permits, w.started = w.free, time.Now()
	w.idle = make(chan task)
}

// add queues requests that have a session.
func (w *workers) add(requests ...*request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.yieldedNanos.Store(int64(now.Sub(w.started)))
	for _, r := range requests {
		if w.closed {
			r.release()
			continue
		}
		r.session.serve(r, now)
		r.caller.Store(w.queue.enrol(r.session, r.message.Asking().Caller, now))
		w.queue.push(task{session: r.session, request: r})
	}
	w.grant()
}

// offer queues work for a helper.
func (w *workers) offer(t task) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		w.queue.push(t)
		w.grant()
	}
}

// pop takes the next task from the queue. The caller holds mu.
func (w *workers) pop() (task, bool) {
	t, ok := w.queue.pop(w.helpers < maxHelpers, time.Now())
	if t.help != nil {
		w.helpers++
	}
	return t, ok
}

// grant gives one free permit to the next task, if there are both. The caller holds mu.
func (w *workers) grant() {
	if w.free == 0 || w.closed {
		return
	}
	t, ok := w.pop()
	if !ok {
		return
	}
	w.free--
	if t.resume != nil {
		close(t.resume)
		return
	}
	select {
	case w.idle <- t:
	default:
		w.goroutines.Go(func() {
			w.work(t)
			for t := range w.idle {
				w.work(t)
			}
		})
	}
}

// release gives up the caller's permit.
func (w *workers) release() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.free++
	w.grant()
}

// acquire waits for a permit, in the middle of a step. It reports false if the workers have been closed.
func (w *workers) acquire(s *session) bool { return w.suspend(s, 0) }

// giveWay is release and acquire in one, so the caller goes on at once if it is still the first in line.
func (w *workers) giveWay(s *session) bool { return w.suspend(s, 1) }

func (w *workers) suspend(s *session, released int) bool {
	resume := make(chan struct{})
	w.mu.Lock()
	if w.closed {
		w.mu.Unlock()
		return false
	}
	w.queue.push(task{session: s, resume: resume})
	w.free += released
	w.grant()
	w.mu.Unlock()

	<-resume
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.closed
}

// yieldEvery is how often a holder of a permit calls yield.
const yieldEvery = time.Millisecond

// yield puts another permit to use, or else lets the runtime look at the sockets.
// While every processor has work, Go does that only every 10 ms, and a quick
// search would wait so long twice: to arrive, and for its barrier.
//
// The sockets need no more turns where there are many permits, so a yield that closely follows another does nothing.
func (w *workers) yield() {
	if w.sinceYield() < yieldEvery/4 {
		return
	}
	w.yieldedNanos.Store(int64(time.Since(w.started)))
	w.mu.Lock()
	w.grant()
	busy := w.free == 0
	w.mu.Unlock()
	if busy {
		gosched.Yield()
	}
}

// yieldIsDue goes by all permits together. Short tasks pass a permit from
// goroutine to goroutine, so none of those may hold it for as long as yieldEvery.
func (w *workers) yieldIsDue() bool { return w.sinceYield() >= yieldEvery }

func (w *workers) sinceYield() time.Duration {
	return time.Since(w.started) - time.Duration(w.yieldedNanos.Load())
}

// work runs a task, and then others, until it has given up its permit.
func (w *workers) work(t task) {
	for more := true; more; {
		// replied is the request whose connection may hold a reply.
		var replied *request
		ended := true
		if t.help != nil {
			t.session.runHelper(t.help)
		} else {
			replied = t.request
			ended = t.request.step()
			if !ended && t.request.party == nil && t.session.class() == 0 && !t.request.mayBeCostly() && w.queue.batchWait(false) > 0 {
				replied = nil // Its answer is likely to follow at once, so a report of progress gets no packet of its own.
			}
		}
		if w.yieldIsDue() {
			flush(replied)
			w.yield()
		}
		t, more = w.next(t, ended)
		if !t.mayShareAPacket(replied) {
			flush(replied)
		}
	}
}

func flush(replied *request) {
	if replied != nil {
		replied.flush()
	}
}

// mayShareAPacket reports whether a reply should wait for this task's step.
// It should if the task is a new request from the same gateway, since most end in one step.
func (t *task) mayShareAPacket(replied *request) bool {
	return replied != nil && replied.party == nil && t.request != nil && t.request.id.conn == replied.id.conn && t.session.worked() == 0
}

// next puts back the task that has just run, unless it has ended, and returns
// another for the same goroutine. Failing that, it gives up the caller's permit.
func (w *workers) next(last task, ended bool) (task, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last.help != nil {
		w.helpers--
	}
	if !ended {
		w.queue.push(last)
	} else if last.request != nil && last.request.jobEnded.Load() {
		w.queue.pace.observe(last.session)
	}
	if w.closed {
		return task{}, false
	}
	t, ok := w.pop()
	switch {
	case !ok:
		w.free++
	case t.resume != nil:
		close(t.resume)
	default:
		return t, true
	}
	return task{}, false
}

// close stops all work, and releases the requests that are left.
func (w *workers) close() {
	w.mu.Lock()
	if !w.closed {
		w.closed = true
		close(w.idle)
		for _, t := range w.queue.tasks {
			if t.resume != nil {
				close(t.resume)
			}
		}
	}
	w.mu.Unlock()
	w.goroutines.Wait()
	for _, t := range w.queue.tasks {
		if t.request != nil {
			t.request.release()
		}
	}
	w.queue.tasks = nil
}
