package serve

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/race"
)

func TestHeavyCallersAreThoseNearTheTypicalShare(t *testing.T) {
	const ms = time.Millisecond
	crowd := append(make([]time.Duration, 0, 51), 70*ms)
	for range 50 {
		crowd = append(crowd, 280*ms)
	}
	for _, c := range []struct {
		work  []time.Duration
		light int // the first so many
	}{{[]time.Duration{time.Second}, 0}, {[]time.Duration{100 * ms, 900 * ms}, 1}, {[]time.Duration{400 * ms, 600 * ms}, 0}, {crowd, 1}, {[]time.Duration{ms, ms}, 2}} {
		var cs callers
		now := time.Now()
		for i, work := range c.work {
			cs.get(uint32(i+1), now).newNanos.Add(int64(work))
		}
		cs.judge(now)
		for i := range c.work {
			if heavy := cs.get(uint32(i+1), now).isHeavy(); heavy != (i >= c.light) {
				t.Errorf("%v: caller %d is heavy: %v", c.work, i, heavy)
			}
		}
		cs.judge(now.Add(2 * forgetAfter))
		if len(cs.all)+len(cs.byID) > 0 {
			t.Errorf("%v: callers are remembered after they have left", c.work)
		}
	}
}

func TestCallersPastTheLimitShareAnAccount(t *testing.T) {
	var cs callers
	for id := range uint32(3 * maxCallers) {
		cs.get(id, time.Time{})
	}
	if len(cs.all) != maxCallers+1 {
		t.Errorf("there are %d accounts", len(cs.all))
	}
}

// flood is a scene in which a light caller asks throughout, and others keep many searches in flight for its middle part.
type flood struct {
	name                     string
	nodes, gateways          int
	tokens, inFlight         int
	cost                     time.Duration
	lightHasAGatewayOfItsOwn bool
}

const floodFrom, floodTo = 15 * time.Second, 35 * time.Second

func (c flood) run(seed uint64) (calm, beside, heavy *modelTally) {
	calm, beside, heavy = new(modelTally), new(modelTally), new(modelTally)
	m := newModel(c.nodes, c.gateways, seed)
	shared := m.gateways
	if c.lightHasAGatewayOfItsOwn {
		shared = shared[1:]
	}
	for at := time.Duration(0); at < floodTo; at += time.Duration(m.rng.ExpFloat64() * float64(25*time.Millisecond)) {
		tally, cost := calm, m.vary(cheapCost/8, searchSpread)
		if at >= floodFrom {
			tally = beside
		}
		m.after(at, func() { m.arriveFrom("light", m.gateways[0], cost, false, tally) })
	}
	for i := range c.inFlight {
		var ask func()
		ask = func() {
			if m.now < time.Second+floodTo {
				s := m.arriveFrom(fmt.Sprint("token ", i%c.tokens), shared[m.rng.IntN(len(shared))], m.vary(c.cost, searchSpread/2), false, heavy)
				s.ended = func() { m.after(m.hop(), ask) }
			}
		}
		m.after(floodFrom, ask)
	}
	m.run()
	return calm, beside, heavy
}

func TestALightCallerHardlyNoticesAFlood(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []flood{
		{name: "cheap searches", nodes: 3, gateways: 1, tokens: 1, inFlight: 200, cost: cheapCost},
		{name: "costly searches", nodes: 3, gateways: 1, tokens: 1, inFlight: 200, cost: 100 * time.Millisecond},
		{name: "nine gateways", nodes: 30, gateways: 9, tokens: 1, inFlight: 200, cost: dearCost},
		{name: "another gateway", nodes: 3, gateways: 2, tokens: 1, inFlight: 200, cost: dearCost, lightHasAGatewayOfItsOwn: true},
		{name: "ten tokens", nodes: 3, gateways: 1, tokens: 10, inFlight: 200, cost: dearCost},
		{name: "ten tokens and nine gateways", nodes: 30, gateways: 9, tokens: 10, inFlight: 200, cost: dearCost},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			calm, beside, heavy := c.run(1)
			t.Logf("calm: %v\nbeside the flood: %v\nthe flood: %v, with %v of work", calm, beside, heavy, heavy.work)
			if beside.refused+beside.partial > 0 || beside.wait(0.99) > 3*calm.wait(0.99) {
				t.Error("the light caller has suffered")
			}
			if heavy.work < (floodTo-floodFrom)/2 { // The slowest nodes take twice as long as that counts.
				t.Error("the flood did not get the time that was left")
			}
		})
	}
}
