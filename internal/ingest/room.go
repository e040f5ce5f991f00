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
	waiters []*waiter // oldest first
}

type waiter struct {
	sender  string
	bytes   int
	granted chan struct{}
}

// NewRoom returns a room of so many bytes, or of any other unit.
func NewRoom(capacity int) *Room { return &Room{capacity: capacity, held: map[string]int{}} }

// Take waits for bytes of room. A request larger than the room runs alone.
func (r *Room) Take(ctx context.Context, sender string, bytes int) (release func(), err error) {
	w := &waiter{sender: sender, bytes: min(bytes, r.capacity), granted: make(chan struct{})}
	release = sync.OnceFunc(func() { r.leave(w) })
	r.mu.Lock()
	if len(r.waiters) >= maxWaiters {
		r.mu.Unlock()
		return nil, ErrBusy
	}
	r.waiters = append(r.waiters, w)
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
		r.waiters = slices.DeleteFunc(r.waiters, func(o *waiter) bool { return o == w })
	}
	r.grant()
}

// grant admits waiters until the one whose turn it is does not fit. Nobody
// overtakes that one, or small requests could keep a large one out for ever.
func (r *Room) grant() {
	for len(r.waiters) > 0 {
		next, least := 0, r.held[r.waiters[0].sender]
		for i := 1; i < len(r.waiters) && least > 0; i++ {
			if sender := r.waiters[i].sender; sender != r.waiters[i-1].sender && r.held[sender] < least { // a long queue is mostly one sender's
				next, least = i, r.held[sender]
			}
		}
		w := r.waiters[next]
		if r.used+w.bytes > r.capacity || least > 0 && least+w.bytes > r.capacity/4*3 {
			return
		}
		r.waiters = slices.Delete(r.waiters, next, next+1)
		r.used += w.bytes
		r.held[w.sender] += w.bytes
		close(w.granted)
	}
}

func (r *Room) load() (usedBytes, waiters int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used, len(r.waiters)
}
