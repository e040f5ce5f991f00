package fanout

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
)

const (
	// maxSkew is how far the gateway's clock may be from the nodes', on the side that hides no line, and still be used.
	maxSkew = 2 * time.Second
	// drift is how far two clocks may run apart between readings.
	drift = 2 * time.Millisecond
	// maxStep is how far the gateway's wall clock may jump before the nodes' must be read again.
	maxStep = maxSkew / 2
)

// clock follows the time on which most of the nodes' machines agree.
// It is kept as an offset from
// the monotonic clock, so a step in the gateway's wall clock shows at once.
type clock struct {
	known  chan struct{} // closed once offset has been set
	offset atomic.Int64
	bounds atomic.Pointer[bounds]
	// alone says that only one of the machines is heard, and agrees with the gateway. It is set only while offset is unset or outdated.
	alone atomic.Bool
	// While offset is unset, guess dates lines while the machines that are up differ by a little.
	guessed chan struct{} // closed once offset or guess is set
	guess   atomic.Int64
	// round is the last reading of the nodes' clocks, and stepped asks for the next.
	round   atomic.Pointer[round]
	stepped chan struct{}
}

type round struct {
	own      int64 // ownOffset as it began
	replaced chan struct{}
}

// ownOffset returns the gateway's wall clock as an offset from its monotonic one.
func ownOffset() int64 {
	now := time.Now()
	return now.UnixNano() - int64(now.Sub(origin))
}

func (c *clock) endRound(own int64) {
	if last := c.round.Swap(&round{own, make(chan struct{})}); last != nil {
		close(last.replaced)
	}
}

// goByGuess ends a round with no agreed time.
func (c *clock) goByGuess(guess, own int64) {
	c.guess.Store(guess)
	c.offset.Store(0)
	c.bounds.Store(nil)
	c.endRound(own)
}

// precedesJump reports whether the gateway's wall clock, whose offset is now own, has jumped since a round, if there was one.
func (r *round) precedesJump(own int64) bool {
	return r != nil && time.Duration(own-r.own).Abs() > maxStep
}

// outdated returns nil, unless the gateway's wall clock has jumped since the nodes' were read. Theirs may have
// too, or its monotonic clock stood still while the machine slept. The channel is closed once they have been read again.
func (c *clock) outdated() <-chan struct{} {
	last := c.round.Load()
	if !last.precedesJump(ownOffset()) {
		return nil
	}
	select {
	case c.stepped <- struct{}{}:
	default:
	}
	return last.replaced
}

// ArrivalTime returns the time at which to date new lines, in Unix nanoseconds.
// It is the gateway's, unless that is ahead of the nodes', or far behind. It waits until theirs is known.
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
	for read := c.clock.outdated(); read != nil; read = c.clock.outdated() {
		select {
		case <-read:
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
	return reading{own, theirs - known.below, theirs + known.above + known.unseen, int64(known.slack + drift + Now() - before)}
}

func (r reading) arrival() int64 {
	if r.own > r.earliest+r.slack || r.own < r.earliest-int64(maxSkew) {
		return r.earliest - r.slack
	}
	return r.own
}

// now allows its own clock less doubt than arrival does. A distant gateway's write takes as long as its doubt, but a search has no such wait before it.
func (r reading) now() int64 {
	if r.own < r.latest+r.slack-2*min(r.slack, int64(2*drift)) || r.own > r.latest+int64(maxSkew) {
		return r.latest + r.slack
	}
	return r.own
}

// bounds say how far from the agreed offset the middle machine's may be, since some machines were not heard.
type bounds struct {
	below, above int64
	slack        time.Duration // for the time that the readings took
	// unseen is how far past above it may have stepped since, for all that a slower reading shows.
	unseen int64
}

// Trust says how well a time has been checked.
type Trust uint8

const (
	// Unchecked is a time that may be wrong, while shards may yet answer in full.
	Unchecked Trust = iota
	// Alone is the time of the only machine that is heard. An answer that rests on it needs Fanout.Distrust.
	Alone
	// Agreed is the cluster's time.
	Agreed
)

// WallClock returns the time that "now" stands for, in Unix nanoseconds: the
// gateway's, unless that is behind the nodes', or far ahead. A gateway that has yet to learn
// theirs, or whose own has jumped since, waits for that, but not beyond until.
func (c *Cluster) WallClock(until scatter.Time) (unixNano int64, trust Trust) {
	offset := c.clock.awaitOffset(Now() + (until-Now())/2)
	if offset == 0 && c.clock.alone.Load() {
		return time.Now().UnixNano(), Alone
	}
	if offset == 0 {
		offset = c.clock.awaitOffset(until)
	}
	if offset == 0 {
		return c.clock.read(cmp.Or(c.clock.offset.Load(), ownOffset())).now(), Unchecked
	}
	return c.clock.read(offset).now(), Agreed
}

// awaitOffset returns offset once it is set and not outdated, or 0 if it is not by until.
func (c *clock) awaitOffset(until scatter.Time) int64 {
	for next := (<-chan struct{})(c.known); closesBy(next, until); {
		last := c.round.Load()
		next = c.outdated()
		if offset := c.offset.Load(); next == nil && offset != 0 {
			return offset
		}
		if next == nil {
			next = cmp.Or(last, c.round.Load()).replaced
		}
	}
	return 0
}

// closesBy waits for a channel to close, and reports whether it has by until.
func closesBy(channel <-chan struct{}, until scatter.Time) bool {
	select {
	case <-channel:
		return true
	default:
	}
	select {
	case <-channel:
		return true
	case <-time.After(until - Now()):
		return false
	}
}

// Skew returns how far the gateway's clock is ahead of the nodes'.
func (c *Cluster) Skew() time.Duration {
	if offset := c.clock.offset.Load(); offset != 0 {
		return time.Duration(time.Now().UnixNano() - offset - int64(Now()))
	}
	return 0
}
