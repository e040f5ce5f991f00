package search

import (
	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/scatter"
)

// maxShareBytes is all that one search can put to use.
const maxShareBytes = 64 << 20

// ticket is an admitted search's hold on a seat and on memory. It is the
// merge.Memory of that search, and is for its goroutine alone.
type ticket struct {
	pool *admission
	origin
	from    *caller
	broad   bool
	arrival scatter.Time
	ready   chan struct{} // closed on admission

	seated   bool
	admitted scatter.Time
	// The pool is charged for least at all times, and for used when that is more.
	least, used int64
}

func (t *ticket) charge(n int64) {
	if n == 0 {
		return
	}
	t.pool.used.Add(n)
	if t.broad {
		t.pool.broadUsed.Add(n)
	}
}

// extra is the change in the pool's charge if the search's use changes by n.
func (t *ticket) extra(n int) int64 { return max(t.used+int64(n), t.least) - max(t.used, t.least) }

func (t *ticket) Take(n int) bool {
	a := t.pool
	if extra := t.extra(n); extra > 0 {
		if a.used.Load()+extra > a.total || t.broad && a.broadUsed.Load()+extra > a.broadTotal {
			return false
		}
	}
	t.Force(n)
	return true
}

func (t *ticket) Force(n int) {
	t.charge(t.extra(n))
	t.used += int64(n)
}

func (t *ticket) Give(n int) { t.Force(-n) }

func (t *ticket) Share() int {
	share := t.pool.total / 8
	if t.broad {
		share = t.pool.broadTotal / t.pool.broad.Load()
	}
	return int(max(min(share, maxShareBytes), t.least))
}

// stand gives up the seat, and keeps the memory that is in use.
func (t *ticket) stand() {
	if t.seated {
		t.pool.mu.Lock()
		defer t.pool.mu.Unlock()
		t.standLocked()
	}
}

func (t *ticket) standLocked() {
	if t.seated {
		t.seated = false
		t.pool.seated--
		if !t.broad { // its first grants are answered, or few are not
			t.charge(-max(t.used, t.least))
			t.least = min(t.least, outputBytes)
			t.charge(max(t.used, t.least))
		}
	}
	t.pool.dispatch()
}

// finished is stand for a search whose time in the seat reflects the load.
func (t *ticket) finished() {
	if t.seated {
		t.pool.mu.Lock()
		defer t.pool.mu.Unlock()
		now := fanout.Now()
		t.pool.adapt(now-t.admitted, now)
		t.standLocked()
	}
}

// completed notes that the search has had all of its answers.
func (t *ticket) completed() {
	if !t.broad {
		t.pool.mu.Lock()
		defer t.pool.mu.Unlock()
		now := fanout.Now()
		t.pool.pace.completed(now-t.admitted, now)
	}
}

// shardsAreSlow reports whether those that keep the search waiting are likely to be at work.
func (t *ticket) shardsAreSlow(now scatter.Time) bool {
	t.pool.mu.Lock()
	defer t.pool.mu.Unlock()
	return t.pool.pace.slow(now)
}

func (t *ticket) leave() {
	a := t.pool
	a.mu.Lock()
	defer a.mu.Unlock()
	t.charge(-max(t.used, t.least))
	if t.broad {
		a.broad.Add(-1)
		a.broadLeast -= t.least
	}
	a.tickets--
	t.from.tickets--
	a.callers.tidy(t.from)
	t.used, t.least = 0, 0
	t.standLocked()
}
