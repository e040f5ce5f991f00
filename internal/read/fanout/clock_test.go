package fanout

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// gatewayAheadBy returns a gateway that has read the nodes' clocks.
func gatewayAheadBy(ahead time.Duration) *Cluster {
	c := &Cluster{}
	c.clock.known, c.clock.guessed = make(chan struct{}), make(chan struct{})
	close(c.clock.known)
	close(c.clock.guessed)
	c.clock.offset.Store(time.Now().UnixNano() - int64(Now()) - int64(ahead))
	return c
}

func TestASearchUpToNowReachesALineSavedThroughAnyGateway(t *testing.T) {
	skews := []time.Duration{-time.Hour, -1900 * time.Millisecond, -50 * time.Millisecond, 0, 50 * time.Millisecond, 1900 * time.Millisecond, time.Hour}
	synctest.Test(t, func(t *testing.T) {
		for _, writer := range skews {
			for _, reader := range skews {
				// Each time is given beside the nodes', by which a sender may date a line too.
				arrival, _ := gatewayAheadBy(writer).ArrivalTime(t.Context())
				now, _ := gatewayAheadBy(reader).WallClock(Now())
				dated := time.Duration(arrival-time.Now().UnixNano()) + writer
				end := time.Duration(now-time.Now().UnixNano()) + reader
				if dated > 0 || end < 0 || dated < -maxSkew || end > maxSkew {
					t.Errorf("a gateway %v ahead dates a line %v, and one %v ahead searches up to %v", writer, dated, reader, end)
				}
			}
		}
	})
}

func TestOneMachineThatIsALittleOffHidesNoLine(t *testing.T) {
	const second = int64(time.Second)
	for _, off := range []int64{-second, second} {
		// A gateway's clock is right or is that machine's, and it has heard all three machines or any two.
		var readings []reading
		for _, own := range []int64{0, off} {
			for _, heard := range [][]int64{{0, 0, off}, {0, 0}, {0, off}} {
				offset, _ := agreed(heard, 2)
				b := pollOf(2, 0, heard...).bounds(offset)
				readings = append(readings, reading{own: own, earliest: offset - b.below, latest: offset + b.above})
			}
		}
		for _, writer := range readings {
			for _, reader := range readings {
				if writer.arrival() > reader.now() {
					t.Errorf("%+v dates a line after the end of a range of %+v", writer, reader)
				}
			}
		}
		if r := readings[0]; r.arrival() != 0 || r.now() != 0 {
			t.Errorf("one machine moved the time of a gateway that heard all: %+v", r)
		}
	}
}

// pollOf returns a poll whose readings were all within slack.
func pollOf(majority int, slack time.Duration, offsets ...int64) *poll {
	p := &poll{majority: majority, slack: slack}
	for _, offset := range offsets {
		p.add(offset, slack)
	}
	return p
}

func (c *clock) take(p *poll) {
	offset, _ := agreed(p.offsets, p.majority)
	c.follow(offset, p.bounds(offset), c.offset.Load() == 0)
}

const ms = int64(time.Millisecond)

// Of eight clocks the middle lies from the fourth to the fifth. Seven of them give one or the other.
func TestASampleDoesNotNarrowTheMiddleOfTheClocks(t *testing.T) {
	for _, apart := range []int64{0, 14 * ms, 100 * ms} {
		var all []int64
		for i := range int64(8) {
			all = append(all, 1+i*apart)
		}
		var c clock
		c.take(pollOf(5, 0, all...))
		for i := range all {
			if got := c.isConfirmedBy(*pollOf(4, 0, slices.Delete(slices.Clone(all), i, i+1)...)); got != (apart == 0) {
				t.Errorf("with clocks %d ns apart, a sample without clock %d confirms: %v", apart, i, got)
			}
		}
	}
}

// The sample's middle is the clock before the true one, and within the error of either reading.
func TestASampleConfirmsNothingWithinAWideError(t *testing.T) {
	const wide = 50 * time.Millisecond
	for _, slacks := range [][2]time.Duration{{wide, wide}, {0, wide}, {wide, 0}} {
		var c clock
		c.take(pollOf(3, slacks[0], 40*ms, 80*ms, 120*ms, 160*ms, 200*ms))
		if c.isConfirmedBy(*pollOf(2, slacks[1], 40*ms, 80*ms, 120*ms)) {
			t.Errorf("with errors of %v, it confirms", slacks)
		}
	}
}

// The clocks read -400, 0 and 400 ms. The middle node answers 400 ms late, which moves its reading by half of that.
func TestALateReadingDoesNotMoveTheMiddleOfTheClocks(t *testing.T) {
	for _, movedBy := range []int64{-200 * ms, 200 * ms} {
		p := pollOf(2, 0, -400*ms, 400*ms)
		p.add(movedBy, 200*time.Millisecond)
		offset, _ := agreed(p.offsets, p.majority)
		if b := p.bounds(offset); offset-b.below > 0 || offset+b.above < 0 {
			t.Errorf("the middle is put from %d to %d", offset-b.below, offset+b.above)
		}
	}
}

func TestASlowPollKeepsAMoreExactReadingUnlessTheClocksHaveMoved(t *testing.T) {
	var c clock
	c.take(pollOf(2, 0, 1, 1, 1))
	c.take(pollOf(2, 200*time.Millisecond, 1, 200*ms, 200*ms))
	if offset, b := c.offset.Load(), *c.bounds.Load(); offset != 1 || b != (bounds{slack: drift, unseen: 400*ms - 1 - int64(drift)}) {
		t.Errorf("two paused nodes moved the time to %d, %+v", offset, b)
	}
	c.take(pollOf(2, 200*time.Millisecond, 900*ms, 900*ms, 900*ms))
	if offset := c.offset.Load(); offset != 900*ms {
		t.Errorf("the clocks have moved, and the time is %d", offset)
	}
}

// The gateway's clock is 200 ms behind the middle one, which then steps 150 ms further ahead.
func TestAStepThatASlowPollCannotTellEndsNoRangeEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock
		own := ownOffset()
		c.take(pollOf(2, 0, own, own+200*ms, own+400*ms))
		for range 3 {
			c.take(pollOf(2, 175*time.Millisecond, own, own+350*ms, own+400*ms))
			if r := c.read(c.offset.Load()); r.now() < r.own+350*ms {
				t.Errorf("a range ends %d ns before the middle clock", r.own+350*ms-r.now())
			}
		}
	})
}

func TestADistantGatewayThatIsALittleBehindEndsNoRangeEarly(t *testing.T) {
	if r := (reading{own: -40 * ms, slack: 50 * ms}); r.now() < 0 {
		t.Errorf("its range ends at %d", r.now())
	}
}

// A request that took 400 ms, and a reply that took 400 ms from a clock which had stepped by as much, give the same reading.
func TestASlowReadingEndsARangeLateByNoMoreThanItTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock
		own := ownOffset()
		lateBy := func() time.Duration {
			r := c.read(c.offset.Load())
			return time.Duration(r.now() - r.own)
		}
		c.take(pollOf(2, 0, own, own, own))
		c.take(pollOf(2, 200*time.Millisecond, own+200*ms, own+200*ms, own+200*ms))
		if late := lateBy(); late < 400*time.Millisecond || late > 400*time.Millisecond+2*drift {
			t.Errorf("a range ends %v late", late)
		}
		c.take(pollOf(2, 0, own, own, own))
		if late := lateBy(); late != 0 {
			t.Errorf("after a quick reading, a range ends %v late", late)
		}
	})
}
