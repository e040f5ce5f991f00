package admit

import "sync/atomic"

const (
	// maxShareBytes is all that an interactive search can put to use.
	maxShareBytes = 64 << 20
	maxBulk       = 512
)

// pool is the memory of all searches. Bulk ones share three fifths of it, so that
// interactive ones always find room. Those can be held up by their readers too, so a caller must leave
// free a third of what its own hold: it gets three quarters of what there is. Running searches draw on it without a lock.
type pool struct {
	size       atomic.Int64
	used       atomic.Int64
	bulkUsed   atomic.Int64
	bulkLeases atomic.Int64
	// overdrawn is how far callers have been forced past their parts. Up to the size of the pool, that is not held against the others.
	overdrawn atomic.Int64
	// bulkLeast adds up the least memory that each bulk search was promised.
	bulkLeast int64
}

// SetMemory resizes the pool, and with it the most requests that the window can come to allow.
func (c *Controller[T]) SetMemory(bytes int) {
	c.pool.size.Store(int64(bytes))
	c.window.maxRequests = max(bytes/requestBytes, leastMaxRequests)
	c.lightWindow.maxRequests = c.window.maxRequests
}

func (p *pool) bulkSize() int64 { return p.size.Load() / 5 * 3 }

func (p *pool) callerSize() int64 { return p.size.Load() / 4 * 3 }

// account is what one caller has running.
type account struct {
	searches int
	// used is the memory of those that are interactive.
	used atomic.Int64
}

// hasRoom reports whether a caller, which is nil if it has nothing running, may use more bytes.
func (p *pool) hasRoom(caller *account, bytes int64) bool {
	if caller != nil {
		bytes += caller.used.Load() / 3
	}
	return p.used.Load()-min(p.overdrawn.Load(), p.size.Load())+bytes <= p.size.Load()
}

// fits reports whether a search may start. Running bulk searches shrink to make room, down
// to their least. The last quarter of their part is kept for callers who have nothing running.
func (p *pool) fits(leastBytes int, bulk bool, caller *account) bool {
	least := int64(leastBytes)
	if !p.hasRoom(caller, least) {
		return false
	}
	if !bulk {
		return true
	}
	bytes, leases := p.bulkSize(), int64(maxBulk)
	if caller != nil {
		bytes, leases = bytes/4*3, leases/4*3
	}
	return p.bulkLeast+least <= bytes && p.bulkLeases.Load() < leases
}

func (p *pool) lease(leastBytes int, bulk bool, caller *account) Lease {
	l := Lease{pool: p, caller: caller, bulk: bulk, least: int64(leastBytes)}
	if bulk {
		p.bulkLeases.Add(1)
		p.bulkLeast += l.least
	}
	l.charge(l.least)
	return l
}

// Lease is one search's part of the pool, and its merge.Memory. It is for one goroutine.
// The pool is charged for least at all times, and for used when that is more.
type Lease struct {
	pool        *pool
	caller      *account
	bulk        bool
	least, used int64
}

// Take is Force, unless the pool lacks the room.
func (l *Lease) Take(n int) bool {
	p := l.pool
	if extra := l.extra(n); extra > 0 {
		if !l.bulk {
			extra += extra / 3
		}
		if !p.hasRoom(l.caller, extra) || l.bulk && p.bulkUsed.Load()+extra > p.bulkSize() {
			return false
		}
	}
	l.Force(n)
	return true
}

// Force counts n more bytes as used.
func (l *Lease) Force(n int) {
	l.charge(l.extra(n))
	l.used += int64(n)
}

// Give returns n bytes.
func (l *Lease) Give(n int) { l.Force(-n) }

// Share returns how much the search should try to stay within. Tails and slow readers leave most
// of their equal parts unused, so a bulk search may go past its own while it leaves half as much free.
func (l *Lease) Share() int {
	p := l.pool
	share := min(p.size.Load()/8, maxShareBytes)
	if l.bulk {
		leftByOthers := p.bulkSize() - p.bulkUsed.Load() + l.charged()
		share = max(p.bulkSize()/p.bulkLeases.Load(), leftByOthers/3*2)
	}
	return int(max(share, l.least))
}

func (l *Lease) charged() int64 { return max(l.used, l.least) }

// extra is the change in the pool's charge if the search's use changes by n.
func (l *Lease) extra(n int) int64 { return max(l.used+int64(n), l.least) - l.charged() }

func (l *Lease) charge(n int64) {
	if n == 0 {
		return
	}
	l.pool.used.Add(n)
	if l.bulk {
		l.pool.bulkUsed.Add(n)
		return
	}
	over := l.caller.used.Add(n) - l.pool.callerSize()
	l.pool.overdrawn.Add(max(over, 0) - max(over-n, 0))
}

// lowerLeast gives back what was reserved for an interactive search's first grants.
func (l *Lease) lowerLeast(bytes int) {
	before := l.charged()
	l.least = min(l.least, int64(bytes))
	l.charge(l.charged() - before)
}

func (l *Lease) close() {
	l.charge(-l.charged())
	if l.bulk {
		l.pool.bulkLeases.Add(-1)
		l.pool.bulkLeast -= l.least
	}
	l.used, l.least = 0, 0
}
