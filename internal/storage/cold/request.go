package cold

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// A search needs every one of its reads, which may be thousands. So a read that fails is made again, and one that is
// held up is raced by another. Beyond freeTries, those are paid for by reads that succeed, so a store in trouble gets few.
const (
	freeTries, maxTries = 3, 8
	// earnedTries is how many spare tries a success pays for.
	earnedTries = 0.25
	// A try is held up once it has had no bytes for slowFactor times the usual, and at least leastPatience. Until one has succeeded, that is firstPatience.
	slowFactor                   = 4
	leastPatience, firstPatience = 150 * time.Millisecond, time.Second
)

// lane is a node's reads of one class of sizes.
type lane struct {
	slots chan struct{}

	mu sync.Mutex
	// usual is a moving average of the times of successes, or 0.
	usual time.Duration
	// owed counts the spare tries that are not yet paid for. It is at most mostOwed.
	owed, mostOwed float64
}

func newLane(slots int, spareTries float64) *lane {
	return &lane{slots: make(chan struct{}, slots), mostOwed: spareTries}
}

func (l *lane) patience() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.usual == 0 {
		return firstPatience
	}
	return max(slowFactor*l.usual, leastPatience)
}

func (l *lane) takeSpareTry() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owed+1 > l.mostOwed {
		return false
	}
	l.owed++
	return true
}

func (l *lane) succeeded(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.usual == 0 {
		l.usual = took
	}
	l.usual += (took - l.usual) / 8
	l.owed = max(l.owed-earnedTries, 0)
}

// request makes one read of the store, of so many bytes, once it has its turn. Several calls of read may overlap.
func request[T any](ctx context.Context, c *Cache, bytes int64, read func(context.Context) (T, error)) (none T, _ error) {
	l := c.parts
	if bytes <= smallMisses*blockBytes {
		l = c.smallReads
	}
	select {
	case l.slots <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	defer func() { <-l.slots }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var flowed atomic.Bool
	ctx = objstore.WithProgress(ctx, func() {
		flowed.Store(true)
		c.heard.Store(time.Now().UnixNano())
	})

	type outcome struct {
		value T
		err   error
		took  time.Duration
	}
	outcomes, tries, failures := make(chan outcome, maxTries), 0, 0
	try := func() {
		tries++
		c.Requests.Add(1)
		go func() {
			var o outcome
			began := time.Now()
			o.err = contain.Run(nil, func() (err error) {
				o.value, err = read(ctx)
				return err
			})
			o.took = time.Since(began)
			outcomes <- o
		}()
	}
	for try(); ; {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(l.patience() << (tries - failures - 1)):
			isFlowing := flowed.Swap(false)
			if !isFlowing && tries < maxTries && l.takeSpareTry() {
				try()
			}
		case o := <-outcomes:
			if o.err == nil {
				c.Downloaded.Add(bytes)
				c.heard.Store(time.Now().UnixNano())
				l.succeeded(o.took)
			}
			if o.err == nil || errors.Is(o.err, objstore.ErrAbsent) || ctx.Err() != nil {
				return o.value, o.err
			}
			failures++
			if tries < freeTries || tries < maxTries && l.takeSpareTry() {
				try()
			} else if failures == tries {
				return none, o.err
			}
		}
	}
}

// SilentSince reports whether the store owes the node a reply, and has given none since a time.
func (s *Shard) SilentSince(since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.cache
	return (underWay(s.following) || len(c.parts.slots)+len(c.smallReads.slots) > 0) && c.heard.Load() < since.UnixNano()
}
