package serve

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// A request's class is its priority. A search that turns out to be costly
// drops a class, so that it cannot hold up the cheap ones behind it.
const (
	classQuick = iota
	classCostly
	classBroad
	classes

	costlyAfter = 4 * time.Millisecond
	broadAfter  = 100 * time.Millisecond
	// yieldTurns is how many turns a class waits before it gets one anyway.
	yieldTurns = 8
)

func (r *request) class() int {
	switch {
	case r.message.Asking().Broad || r.session.worked > broadAfter:
		return classBroad
	case r.session.worked > costlyAfter:
		return classCostly
	}
	return classQuick
}

// workers runs requests a step at a time, on as many goroutines as there are
// processors. Within a class they take turns.
//
// Waking a thread costs as much as a cheap request does. So requests that come
// together get one worker, which calls for help only if they outlast a step.
//
// A step that cannot end soon, deep in a costly match, gives way instead. Its
// goroutine starts another in its place, and waits in the queue with its request.
// The worker that picks that request wakes it, and ends.
type workers struct {
	mu      sync.Mutex
	called  sync.Cond
	queues  [classes][]*request
	passed  [classes]int // turns that have gone to higher classes
	running int
	idle    int // goroutines that wait to be called, with their stacks grown
	limit   int
	closed  bool
	wg      sync.WaitGroup
}

func (w *workers) start() { w.called.L, w.limit = &w.mu, runtime.GOMAXPROCS(0) }

func (w *workers) add(requests ...*request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range requests {
		if w.closed {
			r.release()
		} else {
			w.push(r)
		}
	}
	w.call()
}

func (w *workers) push(r *request) {
	class := r.class()
	w.queues[class] = append(w.queues[class], r)
}

func (w *workers) backlog() bool {
	return slices.ContainsFunc(w.queues[:], func(q []*request) bool { return len(q) > 0 })
}

// call sets one more worker going, if there is work for it.
func (w *workers) call() {
	if w.running >= w.limit || !w.backlog() {
		return
	}
	if w.running++; w.idle > 0 {
		w.idle--
		w.called.Signal()
		return
	}
	w.spawn(nil)
}

// spawn starts a worker, which begins with first if that is set.
func (w *workers) spawn(first *request) {
	w.wg.Go(func() {
		for w.run(first) && w.wait() {
			first = nil
		}
	})
}

// giveWay lets others have their turns in the middle of r's step. It reports
// false if the workers have been closed.
func (w *workers) giveWay(r *request) bool {
	r.resume = make(chan struct{})
	next, crowded := w.next(r, true)
	if rest(crowded); next != nil && next != r {
		w.spawn(next)
		<-r.resume
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	r.resume = nil
	return !w.closed
}

// wake lets r's step go on, if it gave way, and reports whether it had.
func (r *request) wake() bool {
	resume := r.resume
	if resume != nil {
		close(resume)
	}
	return resume != nil
}

// wait follows run, and reports whether there is more to do.
func (w *workers) wait() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running--; !w.closed && w.backlog() {
		w.running++
	} else if !w.closed {
		w.idle++
		w.called.Wait()
	}
	return !w.closed
}

// run works until the queues are empty. A reply waits for one step of the next
// request if that is new, and from the same gateway, to share a packet with it.
// It reports false if it has left its place to a step that gave way.
func (w *workers) run(r *request) bool {
	if r == nil {
		r, _ = w.next(nil, false)
	}
	for rested := time.Now(); r != nil; {
		if r.wake() {
			return false
		}
		conn := r.id.conn
		if r.step() {
			r = nil
		}
		long := time.Since(rested) > restEvery
		var crowded bool
		if r, crowded = w.next(r, long); long || r == nil || r.id.conn != conn || r.session.worked > 0 {
			conn.FlushNow()
		}
		if long {
			rest(crowded)
			rested = time.Now()
		}
	}
	return true
}

// restEvery is how often a worker sleeps when all are busy. While every
// processor has work, Go looks at the sockets only every 10 ms, and a quick
// search would wait that long twice: to arrive, and for its barrier.
const restEvery = time.Millisecond

func rest(crowded bool) {
	if crowded {
		time.Sleep(time.Microsecond)
	}
}

// next puts back an unfinished request, if any, and picks the one to run.
func (w *workers) next(unfinished *request, help bool) (r *request, crowded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if unfinished != nil && (!w.closed || unfinished.resume == nil) { // one that gives way too late ends itself
		w.push(unfinished)
	}
	pick := -1
	for class := range w.queues {
		if len(w.queues[class]) == 0 {
			continue
		}
		if w.passed[class]++; pick < 0 || w.passed[class] > yieldTurns {
			pick = class
		}
	}
	if pick < 0 || w.closed {
		return nil, false
	}
	queue := w.queues[pick]
	r = queue[0]
	copy(queue, queue[1:])
	queue[len(queue)-1] = nil
	w.queues[pick], w.passed[pick] = queue[:len(queue)-1], 0
	if help {
		w.call()
	}
	return r, w.running == w.limit
}

func (w *workers) close() {
	w.mu.Lock()
	w.closed = true
	for class, queue := range w.queues {
		w.queues[class] = slices.DeleteFunc(queue, (*request).wake)
	}
	w.called.Broadcast()
	w.mu.Unlock()
	w.wg.Wait()
	for class, queue := range w.queues {
		for _, r := range queue {
			r.release()
		}
		w.queues[class] = nil
	}
}
