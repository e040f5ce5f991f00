package segment

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A search of longSources or more is long, and gets helpers at once. Half an hour of a busy shard has up to 20.
	longSources = 32
	// Any other count gets them once it has taken costlyTime, which most never do. Waking one takes a few percent of that.
	costlyTime = time.Millisecond
	// maxPrefetch is how many sources the helpers may be ahead, and so how many
	// reads one search can have waiting for the disk.
	maxPrefetch = 32
)

var errPrefetchClosed = errors.New("the search has ended")

// prefetcher has helpers search the sources that a long or costly search will come to next.
// The sources are numbered in the order that the search takes them.
//
//	source   0  1  2 | 3        4        5       | 6  7 | 8  9 ...
//	         taken   | claimed by helpers        | free | beyond the window
//
// A helper is only ever a short cut. The search does a source itself if no helper
// has claimed it, or if the helper failed or found too much to keep. So errors are
// met by the search, and it never waits for a helper that has not started.
//
// A nil prefetcher has no helpers.
type prefetcher[T any] struct {
	scheduler Scheduler
	sources   int
	began     time.Time
	// eager says that the search is expected to be costly, so helpers need not wait for costlyTime.
	eager  bool
	closed atomic.Bool

	mu sync.Mutex
	// search is nil once the prefetcher is closed, or an offer that still waits would keep all the search's memory.
	search func(source int, w Worker) (result T, ok bool)
	// Helpers may claim the sources from next up to end.
	next, end int
	offered   bool // The scheduler has an offer that it has not yet taken up.
	claimed   map[int]*prefetched[T]
}

// prefetched is one helper's outcome, which may be read once done is closed.
type prefetched[T any] struct {
	done   chan struct{}
	result T
	ok     bool
}

func newPrefetcher[T any](u Union, search func(source int, w Worker) (T, bool)) *prefetcher[T] {
	if u.Scheduler == nil || len(u.Sources) < 2 {
		return nil
	}
	return &prefetcher[T]{scheduler: u.Scheduler, sources: len(u.Sources), began: time.Now(), search: search}
}

// take returns what a helper found in a source, if one did. It lets the helpers go on to the next window sources.
func (p *prefetcher[T]) take(source, window int) (result T, ok bool, err error) {
	if p == nil || p.sources < longSources && !p.eager && time.Since(p.began) < costlyTime {
		return result, false, nil
	}
	p.mu.Lock()
	if p.claimed == nil {
		p.claimed = map[int]*prefetched[T]{}
	}
	found := p.claimed[source]
	delete(p.claimed, source)
	p.next = max(p.next, source+1)
	p.end = min(source+1+min(window, maxPrefetch), p.sources)
	p.offer()
	p.mu.Unlock()

	if found == nil {
		return result, false, nil
	}
	select {
	case <-found.done:
	default:
		if err := p.scheduler.Await(found.done); err != nil {
			return result, false, err
		}
	}
	return found.result, found.ok, nil
}

// offer asks for one more helper, if a source is free. The caller holds mu.
func (p *prefetcher[T]) offer() {
	if !p.offered && p.next < p.end {
		p.offered = true
		p.scheduler.Offer(p.help, p.sources >= longSources)
	}
}

// help searches the first free source.
func (p *prefetcher[T]) help(w Worker) {
	p.mu.Lock()
	p.offered = false
	if p.next >= p.end {
		p.mu.Unlock()
		return
	}
	search, source, found := p.search, p.next, &prefetched[T]{done: make(chan struct{})}
	p.claimed[source] = found
	p.next++
	p.offer()
	p.mu.Unlock()

	defer close(found.done)
	found.result, found.ok = search(source, closableWorker{w, &p.closed})
}

// close makes the helpers stop at their next pause. It does not wait for them,
// since they may be waiting for the caller's processor.
func (p *prefetcher[T]) close() {
	if p == nil {
		return
	}
	p.closed.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end, p.claimed, p.search = 0, nil, nil
}

// closableWorker is a Worker whose work is not wanted once closed is set.
type closableWorker struct {
	Worker
	closed *atomic.Bool
}

func (w closableWorker) Pause() error {
	if w.closed.Load() {
		return errPrefetchClosed
	}
	return w.Worker.Pause()
}

func (w closableWorker) WaitForDisk(read func()) error {
	if w.closed.Load() {
		return errPrefetchClosed
	}
	return w.Worker.WaitForDisk(read)
}
