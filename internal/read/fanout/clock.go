package fanout

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// maxSkew is how far the gateway's clock may be from the nodes' and still be used.
	maxSkew = 2 * time.Second
	// A reading counts only if it comes back within clockTimeout, which
	// therefore bounds its error.
	clockTimeout = 500 * time.Millisecond
	clockEvery   = 2 * time.Second
	clockRetry   = 20 * time.Millisecond
	clockSample  = 7 // machines
	majorityWait = time.Second
)

// clock follows the time on which most of the nodes' machines agree.
// It is kept as an offset from
// the monotonic clock, so a step in the gateway's wall clock shows at once.
type clock struct {
	known  chan struct{} // closed once offset is set
	offset atomic.Int64
	// Lines need a time even while the machines that are up disagree. Until offset
	// is set, guess follows the middle of their clocks and the gateway's.
	guessed chan struct{} // closed once offset or guess is set
	guess   atomic.Int64
}

// ArrivalTime returns the time at which to date new lines, in Unix nanoseconds.
// It is WallClock's once that is checked. It waits until some node has been heard.
func (c *Cluster) ArrivalTime(ctx context.Context) (int64, error) {
	select {
	case <-c.clock.guessed:
	default:
		select {
		case <-c.clock.guessed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return ownUnlessFarFrom(cmp.Or(c.clock.offset.Load(), c.clock.guess.Load())), nil
}

// ownUnlessFarFrom reads the gateway's clock, or the nodes' if the two are far apart.
func ownUnlessFarFrom(offset int64) int64 {
	own, theirs := time.Now().UnixNano(), offset+int64(Now())
	if time.Duration(own-theirs).Abs() > maxSkew {
		return theirs
	}
	return own
}

// WallClock returns the time that "now" stands for, in Unix nanoseconds: the
// gateway's, unless that is far from the nodes'. A gateway that has yet to learn
// theirs waits for that, and reports false if it has not by until.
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
	return ownUnlessFarFrom(c.clock.offset.Load()), true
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
	announceGuess := sync.OnceFunc(func() { close(c.clock.guessed) })
	var firstHeard scatter.Time
	random := rand.New(rand.NewPCG(1, 1)) // The seed is fixed so that a simulation replays.
	for warned := false; ; {
		offsets, majority := c.readClocks(ctx, random)
		offset, ok := agreed(offsets, majority)
		if !ok && len(offsets) > 0 && c.clock.offset.Load() == 0 {
			// Most machines may be down. Then the few that are up must all agree with the gateway.
			firstHeard = cmp.Or(firstHeard, Now())
			if Now()-firstHeard > majorityWait {
				offsets = append(offsets, time.Now().UnixNano()-int64(Now()))
				offset, ok = agreed(offsets, len(offsets))
				if len(offsets) > 2 { // fewer nodes could not save a line either
					c.clock.guess.Store(offsets[len(offsets)/2])
					announceGuess()
				}
			}
		}
		if ok {
			c.clock.offset.Store(offset)
			announce()
			announceGuess()
			skewed := c.Skew().Abs() > maxSkew
			if skewed && !warned {
				c.log.Warn("this gateway's clock is far from the nodes', so new lines and relative time ranges use theirs", "ahead_by", c.Skew())
			}
			warned = skewed
		}
		pause := clockEvery
		if c.clock.offset.Load() == 0 {
			pause = clockRetry
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// agreed sorts offsets, and returns the middle of n that lie close together, if there are so many.
func agreed(offsets []int64, n int) (offset int64, ok bool) {
	slices.Sort(offsets)
	for i := 0; n > 0 && i+n <= len(offsets); i++ {
		if time.Duration(offsets[i+n-1]-offsets[i]) <= maxSkew {
			return offsets[i+n/2], true
		}
	}
	return 0, false
}

// readClocks asks a connected node on each of a few machines, and returns their
// offsets once a majority of the sample agrees, or no more will come.
func (c *Cluster) readClocks(ctx context.Context, random *rand.Rand) (offsets []int64, majority int) {
	v := c.topology.Load()
	if v == nil {
		return nil, 0
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	readings := make(chan int64, clockSample) // 0 from a node that fails
	machines, asked := map[string]bool{}, 0
	for _, i := range random.Perm(len(v.nodes)) {
		l, machine := link(v.nodes[i]), v.machines[i]
		if machines[machine] {
			continue
		}
		machines[machine] = asked < clockSample && l.Up()
		if !machines[machine] {
			continue
		}
		asked++
		c.wg.Go(func() {
			sent, offset := Now(), int64(0)
			reply, _ := l.Call(ctx, &msg.Clock{})
			if clock, ok := reply.(*msg.Clock); ok && Now()-sent < clockTimeout {
				offset = clock.UnixNano - int64(sent+Now())/2
			}
			readings <- offset
		})
	}
	majority = min(len(machines), clockSample)/2 + 1
	// After an accepted loss, one machine may hold every shard. It is still no majority of the cluster.
	elsewhere := func(n shardmap.Node) bool { return cmp.Or(n.Machine, n.Name) != v.machines[0] }
	if len(machines) == 1 && slices.ContainsFunc(v.Nodes, elsewhere) {
		majority = 2
	}
	for range asked {
		if offset := <-readings; offset != 0 {
			offsets = append(offsets, offset)
		}
		if _, ok := agreed(offsets, majority); ok {
			break
		}
	}
	return offsets, majority
}
