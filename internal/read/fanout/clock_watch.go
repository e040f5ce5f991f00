package fanout

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// A reading counts only if it comes back within clockTimeout, which
	// therefore bounds its error.
	clockTimeout = 500 * time.Millisecond
	clockEvery   = 2 * time.Second
	clockRetry   = 20 * time.Millisecond
	clockSample  = 7 // machines
	majorityWait = time.Second
	// jumpPatience is how long after a jump of its own clock, and from the first answer, a gateway waits for a majority.
	// It then goes on with the time that it had if some node still has that, and otherwise does as at a start.
	jumpPatience = 10 * time.Second
	// maxDispute is how far apart clocks may be, for lines to be dated by them while they have no majority.
	maxDispute = time.Minute
)

// poll is what some machines' clocks read, as offsets from the gateway's monotonic clock.
type poll struct {
	offsets []int64
	// majority is how many must agree. The first so many that did are right to within slack.
	majority int
	slack    time.Duration
	// whole is set if it was a poll of all machines, and no sample.
	whole bool
	// machines is how many hold shards.
	machines int
}

func (c *Cluster) watchClock(ctx context.Context) {
	announce := sync.OnceFunc(func() { close(c.clock.known) })
	announceGuess := sync.OnceFunc(func() { close(c.clock.guessed) })
	warnOfDispute := sync.OnceFunc(func() {
		c.log.Warn("the clocks of the machines that are up disagree, so relative time ranges are refused as busy until most agree," +
			" and so are new lines if the clocks are over a minute apart")
	})
	var firstHeard scatter.Time
	random := rand.New(rand.NewPCG(1, 1)) // The seed is fixed so that a simulation replays.
	for warned := false; ; {
		own, pause := ownOffset(), clockRetry
		p := c.pollClocks(ctx, random)
		offset, ok := agreed(p.offsets, p.majority)
		had, jumped := c.clock.offset.Load(), c.clock.round.Load().precedesJump(own)
		// unsettled says that the time which the gateway had, if any, cannot be used.
		unsettled, patience := had == 0 || jumped, majorityWait
		if had != 0 {
			patience = jumpPatience
		}
		if !ok && unsettled && len(p.offsets) > 0 {
			firstHeard = cmp.Or(firstHeard, Now())
			switch {
			case Now()-firstHeard <= patience:
			case had != 0 && p.countNear(had, maxSkew) > 0:
				unsettled = false
			default: // Most machines may be down.
				pause *= time.Duration(1 + len(p.offsets)/(clockSample+1))
				guess, near := p.guess()
				alone := len(p.offsets) == 1 && p.machines > 1
				offset, ok = p.agreedWith(ownOffset())
				if !ok {
					warnOfDispute()
				}
				// The gateway may be on that one machine, so the two are no better than one clock.
				c.clock.alone.Store(ok && alone)
				ok = ok && !alone
				if !ok && near {
					c.clock.goByGuess(guess, min(slices.Max(p.offsets), guess+int64(maxDispute)), own)
					announceGuess()
				}
			}
		}
		if ok {
			c.clock.bounds.Store(boundsOf(p.offsets, p.majority, offset, p.slack))
			c.clock.offset.Store(offset)
			announce()
			announceGuess()
			skewed := c.Skew().Abs() > maxSkew
			if skewed && !warned {
				c.log.Warn("this gateway's clock is far from the nodes', so new lines and relative time ranges use theirs", "ahead_by", c.Skew())
			}
			warned = skewed
		}
		if ok || !unsettled {
			pause, firstHeard = clockEvery, 0
			c.clock.endRound(own)
			c.clock.alone.Store(false)
		}
		stepped := c.clock.stepped
		if pause != clockEvery {
			stepped = nil // Those who wait must not hurry a retry.
		}
		select {
		case <-ctx.Done():
			return
		case <-stepped:
		case <-time.After(pause):
		}
	}
}

// guess returns the earlier middle one of the offsets. It reports whether most of them, and at least two, lie within maxDispute of that.
// The gateway's own clock has no say, since it may be one of them.
func (p *poll) guess() (offset int64, near bool) {
	slices.Sort(p.offsets)
	offset = p.offsets[(len(p.offsets)-1)/2]
	return offset, p.countNear(offset, maxDispute) > max(1, len(p.offsets)/2)
}

func (p *poll) countNear(offset int64, within time.Duration) (n int) {
	for _, other := range p.offsets {
		if time.Duration(other-offset).Abs() <= within {
			n++
		}
	}
	return n
}

// agreedWith adds the gateway's own offset, and settles for nine in ten of them all.
func (p *poll) agreedWith(own int64) (offset int64, ok bool) {
	p.offsets = append(p.offsets, own)
	p.majority = len(p.offsets) - len(p.offsets)/10
	return agreed(p.offsets, p.majority)
}

// pollClocks asks a few machines. By chance most of those may have wrong clocks, so they can
// only confirm the time that the gateway has. Any other time comes from all machines.
func (c *Cluster) pollClocks(ctx context.Context, random *rand.Rand) poll {
	if c.clock.offset.Load() != 0 {
		if p := c.readClocks(ctx, random, clockSample); p.whole || c.clock.isConfirmedBy(p) {
			return p
		}
	}
	return c.readClocks(ctx, random, math.MaxInt)
}

func (c *clock) isConfirmedBy(p poll) bool {
	offset, ok := agreed(p.offsets, p.majority)
	if !ok {
		return false
	}
	now, was := boundsOf(p.offsets, p.majority, offset, p.slack), c.bounds.Load()
	moved, room := offset-c.offset.Load(), int64(now.slack+was.slack+drift)
	return moved-now.below <= was.above+room && moved+now.above >= -was.below-room
}

// agreed sorts offsets, and returns the middle of n that lie close together, if there are so many.
func agreed(offsets []int64, n int) (offset int64, ok bool) {
	if len(offsets) < n {
		return 0, false
	}
	slices.Sort(offsets)
	for i := 0; n > 0 && i+n <= len(offsets); i++ {
		if time.Duration(offsets[i+n-1]-offsets[i]) <= maxSkew {
			return offsets[i+n/2], true
		}
	}
	return 0, false
}

// readClocks asks a connected node on each of at most so many machines, and returns
// once no more answers will come. A gateway that has no time yet settles for a majority that agrees.
func (c *Cluster) readClocks(ctx context.Context, random *rand.Rand, most int) (p poll) {
	v := c.topology.Load()
	if v == nil {
		return p
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	readings, began := make(chan int64, len(v.nodes)), Now() // 0 from a node that fails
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
		machines[machine] = asked < most && l.Up()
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
	p.majority, p.whole = min(len(machines), most)/2+1, len(machines) <= most
	p.machines = len(machines)
	// After an accepted loss, one machine may hold every shard. It is still no majority of the cluster.
	if len(machines) == 1 && len(v.Nodes) > 1 {
		p.majority = 2
	}
	ok := false
	for range asked {
		offset := <-readings
		if offset == 0 {
			continue
		}
		p.offsets = append(p.offsets, offset)
		if !ok {
			p.slack = (Now() - began) / 2
			_, ok = agreed(p.offsets, p.majority)
		}
		if ok && c.clock.offset.Load() == 0 {
			break
		}
	}
	return p
}
