package admit

import "sync/atomic"

const (
	// maxShareBytes is all that one search can put to use.
	maxShareBytes = 64 << 20
	maxBulk       = 256
)

// pool is the memory of all searches. Bulk ones share three fifths of it, so that
// interactive ones always find room. Running searches draw on it without a lock.
type pool struct {
	size       int64
	used       atomic.Int64
	bulkUsed   atomic.Int64
	bulkLeases atomic.Int64
	// bulkLeast adds up the least memory that each bulk search was promised.
	bulkLeast int64
}

func (p *pool) bulkSize() int64 { return p.size / 5 * 3 }

// fits reports whether a search may start. Running bulk searches shrink to make room, down
// to their least. The last quarter of their part is kept for callers who have nothing running.
func (p *pool) fits(leastBytes int, bulk, callerIsRunning bool) bool {
	least := int64(leastBytes)
	if p.used.Load()+least > p.size {
		return false
	}
	if !bulk {
		return true
	}
	bytes, leases := p.bulkSize(), int64(maxBulk)
	if callerIsRunning {
		bytes, leases = bytes/4*3, leases/4*3
	}
	return p.bulkLeast+least <= bytes && p.bulkLeases.Load() < leases
}

func (p *pool) lease(leastBytes int, bulk bool) Lease {
	l := Lease{pool: p, bulk: bulk, least: int64(leastBytes)}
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
	bulk        bool
	least, used int64
}

// Take is Force, unless the pool lacks the room.
func (l *Lease) Take(n int) bool {
	p := l.pool
	if extra := l.extra(n); extra > 0 {
		if p.used.Load()+extra > p.size || l.bulk && p.bulkUsed.Load()+extra > p.bulkSize() {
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

// Share returns how much the search should try to stay within.
func (l *Lease) Share() int {
	share := l.pool.size / 8
	if l.bulk {
		share = l.pool.bulkSize() / l.pool.bulkLeases.Load()
	}
	return int(max(min(share, maxShareBytes), l.least))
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
	}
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
