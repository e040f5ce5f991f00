// Package throttle bounds the rate of something that many goroutines do.
//
// A rate.Limiter alone does not. Its callers read the clock before they take its lock, and one that is held up
// in between sets the limiter's time back, so that the same interval earns tokens twice. Here the clock is read under the lock.
package throttle

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Limiter is a token bucket. Over any interval it grants at most its burst, plus its rate for that interval.
type Limiter struct {
	mu     sync.Mutex
	now    func() time.Time
	bucket *rate.Limiter
}

// New returns a limiter whose bucket is full.
func New(perSecond float64, burst int) *Limiter {
	return &Limiter{now: time.Now, bucket: rate.NewLimiter(rate.Limit(perSecond), burst)}
}

// Allow takes a token if there is one, and reports whether there was.
func (l *Limiter) Allow() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bucket.AllowN(l.now(), 1)
}

// Reserve takes n tokens, or a whole burst if that is fewer, and returns how long to wait before using them.
func (l *Limiter) Reserve(n int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	return l.bucket.ReserveN(now, min(n, l.bucket.Burst())).DelayFrom(now)
}
