package serve

import (
	"runtime"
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
type workers struct {
	mu      sync.Mutex
	queues  [classes][]*request
	passed  [classes]int // turns that have gone to higher classes
	running int
	limit   int
	closed  bool
	wg      sync.WaitGroup
}

func (w *workers) start() { w.limit = runtime.GOMAXPROCS(0) }

func (w *workers) add(r *request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		r.release()
		return
	}
	w.push(r)
	if w.running < w.limit {
		w.running++
		w.wg.Go(w.run)
	}
}

func (w *workers) push(r *request) {
	class := r.class()
	w.queues[class] = append(w.queues[class], r)
}

func (w *workers) run() {
	var r *request
	for rested := time.Now(); ; {
		var crowded bool
		if r, crowded = w.next(r); r == nil {
			return
		}
		if r.step() {
			r = nil
		}
		if crowded && time.Since(rested) > restEvery {
			time.Sleep(time.Microsecond)
			rested = time.Now()
		}
	}
}

// restEvery is how often a worker sleeps when all are busy. While every
// processor has work, Go looks at the sockets only every 10 ms, and a quick
// search would wait that long twice: to arrive, and for its barrier.
const restEvery = time.Millisecond

// next puts back an unfinished request, if any, and picks the one to run.
func (w *workers) next(unfinished *request) (r *request, crowded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if unfinished != nil {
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
		w.running--
		return nil, false
	}
	queue := w.queues[pick]
	r = queue[0]
	copy(queue, queue[1:])
	queue[len(queue)-1] = nil
	w.queues[pick], w.passed[pick] = queue[:len(queue)-1], 0
	return r, w.running == w.limit
}

func (w *workers) close() {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	w.wg.Wait()
	for class, queue := range w.queues {
		for _, r := range queue {
			r.release()
		}
		w.queues[class] = nil
	}
}
