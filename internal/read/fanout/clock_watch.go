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

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// A reading counts only if it comes back within clockTimeout, which
	// therefore bounds its error.
	clockTimeout = 500 * time.Millisecond
	clockEvery   = 2 * time.Second
	clockRetry   = 20 * time.Millisecond
	clockSample  = 7 // machines
	majorityWait = time.Second
	// After clockBurst machines, a routine poll asks the others one by one over clockSpread, so that searches do not wait behind its packets.
	clockBurst, clockSpread = 32, 500 * time.Millisecond
	// jumpPatience is how long after a jump of its own clock, and from the first answer, a gateway waits for a majority.
	// It then goes on with the time that it had if some node still has that, and otherwise does as at a start.
	jumpPatience = 10 * time.Second
	// maxDispute is how far apart clocks may be, for lines to be dated by them while they have no majority.
	maxDispute = time.Minute
)

// poll is what some machines' clocks read, as offsets from the gateway's monotonic clock.
type poll struct {
	offsets []int64
	// lows and highs are the least and the most that those can stand for. They differ for a reading that took longer than slack allows.
	lows, highs []int64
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
					c.clock.goByGuess(guess, own)
					announceGuess()
				}
			}
		}
		if ok {
			c.clock.follow(offset, p.bounds(offset), unsettled)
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

// add takes a reading that is right to within so much.
func (p *poll) add(offset int64, within time.Duration) {
	beyond := int64(max(0, within-p.slack))
	p.offsets, p.lows, p.highs = append(p.offsets, offset), append(p.lows, offset-beyond), append(p.highs, offset+beyond)
}

// bounds takes the offset on which a majority agree.
func (p *poll) bounds(offset int64) *bounds {
	slices.Sort(p.lows)
	slices.Sort(p.highs)
	return &bounds{below: offset - p.lows[len(p.lows)-p.majority], above: p.highs[p.majority-1] - offset, slack: p.slack}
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
	p.add(own, 0)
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

// isConfirmedBy needs two exact readings. Within a wide error a sample may match by another machine's clock, and the next by yet another.
func (c *clock) isConfirmedBy(p poll) bool {
	offset, ok := agreed(p.offsets, p.majority)
	return ok && max(p.slack, c.bounds.Load().slack) <= drift && c.matches(offset, p.bounds(offset))
}

// matches reports whether a poll puts both bounds where the gateway has them, to within the error of the two readings.
func (c *clock) matches(offset int64, now *bounds) bool {
	was := c.bounds.Load()
	moved, room := offset-c.offset.Load(), now.slack+was.slack+drift
	return time.Duration(moved-now.below+was.below).Abs() <= room && time.Duration(moved+now.above-was.above).Abs() <= room
}

// follow takes the result of a poll. One that was slow, and shows no change, only ages the more exact reading before it.
// It may hide a step of up to its own error, so ranges end as late as it allows.
func (c *clock) follow(offset int64, now *bounds, unsettled bool) {
	if was := c.bounds.Load(); !unsettled && was.slack+drift < now.slack && c.matches(offset, now) {
		aged := bounds{below: was.below, above: was.above, slack: was.slack + drift}
		aged.unseen = max(0, offset-c.offset.Load()+now.above-aged.above+int64(now.slack-aged.slack))
		c.bounds.Store(&aged)
		return
	}
	c.bounds.Store(now)
	c.offset.Store(offset)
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, began := make(chan clockAnswer, len(v.nodes)), Now()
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
		if asked > clockBurst && c.clock.isSettled() {
			sleep.For(ctx, clockSpread*time.Duration(asked)/time.Duration(len(v.nodes))-(Now()-began))
		}
		c.wg.Go(func() { answers <- askClock(ctx, l) })
	}
	p.majority, p.whole = min(len(machines), most)/2+1, len(machines) <= most
	p.machines = len(machines)
	// After an accepted loss, one machine may hold every shard. It is still no majority of the cluster.
	if len(machines) == 1 && len(v.Nodes) > 1 {
		p.majority = 2
	}
	var heard []clockAnswer
	var offsets []int64
	for range asked {
		if a := <-answers; a.offset != 0 {
			heard, offsets = append(heard, a), append(offsets, a.offset)
		}
		if c.clock.offset.Load() != 0 {
			continue
		}
		if _, ok := agreed(offsets, p.majority); ok {
			break
		}
	}
	p.addAll(heard)
	return p
}

// isSettled reports whether the gateway has a time that it can use, so that nothing waits for a poll.
func (c *clock) isSettled() bool {
	return c.offset.Load() != 0 && !c.round.Load().precedesJump(ownOffset())
}

// clockAnswer is one machine's reading. It is zero if its node failed to answer.
type clockAnswer struct {
	offset int64
	took   time.Duration
}

func askClock(ctx context.Context, l *wire.Link) clockAnswer {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	sent := Now()
	reply, _ := l.Call(ctx, &msg.Clock{})
	took := Now() - sent
	if clock, ok := reply.(*msg.Clock); ok && took < clockTimeout {
		return clockAnswer{clock.UnixNano - int64(sent+took/2), took}
	}
	return clockAnswer{}
}

// addAll takes the quickest answers first, since the first majority that agrees sets the slack.
func (p *poll) addAll(answers []clockAnswer) {
	slices.SortFunc(answers, func(a, b clockAnswer) int { return cmp.Compare(a.took, b.took) })
	ok := false
	for _, a := range answers {
		if !ok {
			p.slack = a.took / 2
		}
		p.add(a.offset, a.took/2)
		if !ok {
			_, ok = agreed(p.offsets, p.majority)
		}
	}
}
