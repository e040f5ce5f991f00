package fanout

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// maxSkew is how far the gateway's clock may be from the nodes', on the side that hides no line, and still be used.
	maxSkew = 2 * time.Second
	// drift is how far two clocks may run apart between readings.
	drift = 2 * time.Millisecond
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
	bounds atomic.Pointer[bounds]
	// Lines need a time even while the machines that are up disagree. Until offset
	// is set, guess follows the middle of their clocks and the gateway's.
	guessed chan struct{} // closed once offset or guess is set
	guess   atomic.Int64
}

// ArrivalTime returns the time at which to date new lines, in Unix nanoseconds.
// It is the gateway's, unless that is ahead of the nodes', or far behind. It waits until some node has been heard.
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
	return c.clock.read(cmp.Or(c.clock.offset.Load(), c.clock.guess.Load())).arrival(), nil
}

// reading is the gateway's clock, and the nodes' at that moment, in Unix nanoseconds. The middle one
// of the nodes' clocks lies from earliest to latest, each of which is right to within slack.
//
// A search up to now must reach every line that was saved before it, through any gateway. So
// no gateway dates a line later than that middle clock, and none ends a range earlier.
type reading struct{ own, earliest, latest, slack int64 }

func (c *clock) read(offset int64) reading {
	var known bounds
	if b := c.bounds.Load(); b != nil {
		known = *b
	}
	before := Now()
	own := time.Now().UnixNano()
	theirs := offset + int64(before)
	return reading{own, theirs - known.below, theirs + known.above, int64(known.slack + drift + Now() - before)}
}

func (r reading) arrival() int64 {
	if r.own > r.earliest+r.slack || r.own < r.earliest-int64(maxSkew) {
		return r.earliest - r.slack
	}
	return r.own
}

func (r reading) now() int64 {
	if r.own < r.latest-r.slack || r.own > r.latest+int64(maxSkew) {
		return r.latest + r.slack
	}
	return r.own
}

// bounds say how far from the agreed offset the middle machine's may be, since some machines were not heard.
type bounds struct {
	below, above int64
	slack        time.Duration // for the time that the readings took
}

// boundsOf takes sorted offsets, of which majority agree on offset.
func boundsOf(offsets []int64, majority int, offset int64, slack time.Duration) *bounds {
	return &bounds{offset - offsets[len(offsets)-majority], offsets[majority-1] - offset, slack}
}

// WallClock returns the time that "now" stands for, in Unix nanoseconds: the
// gateway's, unless that is behind the nodes', or far ahead. A gateway that has yet to learn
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
	return c.clock.read(c.clock.offset.Load()).now(), true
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
		offsets, slack, majority := c.readClocks(ctx, random)
		offset, ok := agreed(offsets, majority)
		if !ok && len(offsets) > 0 && c.clock.offset.Load() == 0 {
			// Most machines may be down. Then the few that are up must all agree with the gateway.
			firstHeard = cmp.Or(firstHeard, Now())
			if Now()-firstHeard > majorityWait {
				offsets = append(offsets, time.Now().UnixNano()-int64(Now()))
				majority = len(offsets)
				offset, ok = agreed(offsets, majority)
				if len(offsets) > 2 { // fewer nodes could not save a line either
					c.clock.guess.Store(offsets[len(offsets)/2])
					announceGuess()
				}
			}
		}
		if ok {
			c.clock.bounds.Store(boundsOf(offsets, majority, offset, slack))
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
// offsets once no more will come. A gateway that has no time yet settles for a majority that agrees.
// The first such majority is right to within slack.
func (c *Cluster) readClocks(ctx context.Context, random *rand.Rand) (offsets []int64, slack time.Duration, majority int) {
	v := c.topology.Load()
	if v == nil {
		return nil, 0, 0
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	readings, began := make(chan int64, clockSample), Now() // 0 from a node that fails
	elsewhere := func(n shardmap.Node) bool { return cmp.Or(n.Machine, n.Name) != v.machines[0] }
	oneName := len(v.machines) == 0 || !slices.ContainsFunc(v.Nodes, elsewhere)
	machines, asked := map[string]bool{}, 0
	for _, i := range random.Perm(len(v.nodes)) {
		l, machine := link(v.nodes[i]), v.machines[i]
		if oneName { // Cloned machines share a name and not a clock, so each node counts.
			machine = strconv.Itoa(i)
		}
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
	if len(machines) == 1 && len(v.Nodes) > 1 {
		majority = 2
	}
	ok := false
	for range asked {
		offset := <-readings
		if offset == 0 {
			continue
		}
		if !ok {
			slack = (Now() - began) / 2
		}
		offsets = append(offsets, offset)
		_, ok = agreed(offsets, majority)
		if ok && c.clock.offset.Load() == 0 {
			break
		}
	}
	return offsets, slack, majority
}
