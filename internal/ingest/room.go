package ingest

import (
	"context"
	"slices"
	"sync"
)

// maxWaiters bounds the requests that wait for room. Each has only its
// headers in memory. 4,000 hosts with two requests open fit twice.
const maxWaiters = 16384

// Room shares a fixed number of bytes between senders. When it is short, the
// sender that holds least goes next, so a noisy one delays only itself. Past
// its first request no sender gets over three quarters, since slow uploads could
// otherwise hold all of it for minutes.
type Room struct {
	capacity int

	mu      sync.Mutex
	used    int
	held    map[string]int
	queues  map[string][]*waiter // each oldest first
	senders []string             // those with a queue, in turn
	waiters int
}

type waiter struct {
	sender  string
	bytes   int
	granted chan struct{}
}

// NewRoom returns a room of so many bytes, or of any other unit.
func NewRoom(capacity int) *Room {
	return &Room{capacity: capacity, held: map[string]int{}, queues: map[string][]*waiter{}}
}

// Take waits for bytes of room. A request larger than the room runs alone.
func (r *Room) Take(ctx context.Context, sender string, bytes int) (release func(), err error) {
	w := &waiter{sender: sender, bytes: min(bytes, r.capacity), granted: make(chan struct{})}
	release = sync.OnceFunc(func() { r.leave(w) })
	r.mu.Lock()
	if r.waiters >= maxWaiters {
		r.mu.Unlock()
		return nil, ErrBusy
	}
	if r.queues[sender] = append(r.queues[sender], w); len(r.queues[sender]) == 1 {
		r.senders = append(r.senders, sender)
	}
	r.waiters++
	r.grant()
	r.mu.Unlock()

	select {
	case <-w.granted: // even if ctx has ended, as it has after a long upload
		return release, nil
	default:
	}
	select {
	case <-w.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ErrBusy
	}
}

// leave gives back what w holds, or ends its wait.
func (r *Room) leave(w *waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-w.granted:
		r.used -= w.bytes
		if r.held[w.sender] -= w.bytes; r.held[w.sender] == 0 {
			delete(r.held, w.sender)
		}
	default:
		r.unqueue(w)
	}
	r.grant()
}

// grant admits waiters until the one whose turn it is does not fit. Nobody
// overtakes that one, or small requests could keep a large one out for ever.
func (r *Room) grant() {
	for r.waiters > 0 {
		next, least := 0, r.held[r.senders[0]]
		for i := 1; i < len(r.senders) && least > 0; i++ {
			if held := r.held[r.senders[i]]; held < least {
				next, least = i, held
			}
		}
		w := r.queues[r.senders[next]][0]
		if r.used+w.bytes > r.capacity || least > 0 && least+w.bytes > r.capacity/4*3 {
			return
		}
		if r.unqueue(w) {
			r.senders = append(slices.Delete(r.senders, next, next+1), w.sender)
		}
		r.used += w.bytes
		r.held[w.sender] += w.bytes
		close(w.granted)
	}
}

// unqueue reports whether w's sender has others waiting.
func (r *Room) unqueue(w *waiter) (more bool) {
	r.waiters--
	if queue := r.queues[w.sender]; len(queue) > 1 {
		at := slices.Index(queue, w)
		r.queues[w.sender] = slices.Delete(queue, at, at+1)
		return true
	}
	delete(r.queues, w.sender)
	at := slices.Index(r.senders, w.sender)
	r.senders = slices.Delete(r.senders, at, at+1)
	return false
}

func (r *Room) load() (usedBytes, waiters int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used, r.waiters
}
