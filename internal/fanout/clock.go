package fanout

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/scatter"
)

const (
	// maxSkew is how far the gateway's clock may be from the nodes' and still be used.
	maxSkew = 2 * time.Second
	// A reading counts only if it comes back within clockTimeout, which
	// therefore bounds its error.
	clockTimeout = 500 * time.Millisecond
	clockEvery   = 2 * time.Second
	clockRetry   = 20 * time.Millisecond
	clockSample  = 7
)

// clock follows the median of the nodes' clocks. It is kept as an offset from
// the monotonic clock, so a step in the gateway's wall clock shows at once.
type clock struct {
	known  chan struct{} // closed once offset is set
	offset atomic.Int64
}

// WallClock returns the time that "now" stands for, in Unix nanoseconds: the
// gateway's, unless that is far from the nodes'. A gateway that has yet to hear
// from a node waits for that, and reports false if none has spoken by until.
func (c *Cluster) WallClock(until scatter.Time) (unixNano int64, checked bool) {
	select {
	case <-c.clock.known:
	default:
		select {
		case <-c.clock.known:
		case <-time.After(until - Now()):
			return time.Now().UnixNano(), false
		}
	}
	own, theirs := time.Now().UnixNano(), c.clock.offset.Load()+int64(Now())
	if time.Duration(own-theirs).Abs() > maxSkew {
		return theirs, true
	}
	return own, true
}

// Skew returns how far the gateway's clock is ahead of the nodes'.
func (c *Cluster) Skew() time.Duration {
	if offset := c.clock.offset.Load(); offset != 0 {
		return time.Duration(time.Now().UnixNano() - offset - int64(Now()))
	}
	return 0
}

func (c *Cluster) watchClock(ctx context.Context) {
	announce := sync.OnceFunc(func() { close(c.clock.known) })
	for warned := false; ; {
		pause := clockRetry
		if offsets, asked := c.readClocks(ctx); len(offsets) > 0 {
			slices.Sort(offsets)
			c.clock.offset.Store(offsets[len(offsets)/2])
			announce()
			if pause = clockEvery; asked < min(clockSample, len(c.view.Load().nodes)) {
				pause /= 4 // others may be connecting still
			}
			skewed := c.Skew().Abs() > maxSkew
			if skewed && !warned {
				c.log.Warn("this gateway's clock is far from the nodes', so relative time ranges use theirs", "ahead_by", c.Skew())
			}
			warned = skewed
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// readClocks asks a few connected nodes, and returns their offsets.
func (c *Cluster) readClocks(ctx context.Context) (offsets []int64, asked int) {
	v := c.view.Load()
	if v == nil {
		return nil, 0
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	readings := make(chan int64, clockSample)
	for _, i := range rand.Perm(len(v.nodes)) {
		l := link(v.nodes[i])
		if asked == clockSample || !l.Up() {
			continue
		}
		asked++
		c.wg.Go(func() {
			sent := Now()
			reply, _ := l.Call(ctx, &msg.Clock{}) // a node that fails has no say
			if clock, ok := reply.(*msg.Clock); ok && Now()-sent < clockTimeout {
				readings <- clock.UnixNano - int64(sent+Now())/2
			}
		})
	}
	// Once some have answered, the others get only a moment more.
	for late := (<-chan time.Time)(nil); len(offsets) < asked; {
		select {
		case offset := <-readings:
			if offsets = append(offsets, offset); late == nil {
				late = time.After(clockRetry)
			}
		case <-late:
			return offsets, asked
		case <-ctx.Done():
			return offsets, asked
		}
	}
	return offsets, asked
}
