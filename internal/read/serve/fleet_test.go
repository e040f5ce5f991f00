package serve

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// scene offers a fleet a load for sceneFlood, and then calmLoad until sceneEnd.
type scene struct {
	name            string
	nodes, gateways int
	callers         int           // 1 unless set
	cost            time.Duration // a search's mean, on the quickest node
	load            float64       // as a share of what the slowest healthy group can serve
	cutZone         bool          // during the flood
	// longLoad is a further load, of searches that cost longCost times as much and are known to be long. They are not counted.
	longLoad float64
	// surprises searches of 2 s each come at once, every 5 s. Nothing tells them from the others, and they are not counted.
	surprises int
	sickGroup float64 // how many times as long the first three nodes take, if set
}

const (
	longCost             = 25
	calmLoad             = 0.4
	sceneFlood, sceneEnd = 20 * time.Second, 32 * time.Second
	// The fleet has this long to settle, after each change of load.
	sceneSettle = 5 * time.Second
)

// sceneResult has the searches of the whole flood, and those from sceneSettle after it.
type sceneResult struct {
	flood, after, long modelTally
	capacity           float64 // searches, in the time of the flood
	capacityOfTwoZones float64
}

func (c scene) run(seed uint64) (r *sceneResult) {
	m := newModel(c.nodes, c.gateways, seed)
	m.callers = max(c.callers, 1)
	slowest, slowestPair := 0.0, 0.0
	for group := range slices.Chunk(m.nodes, 3) {
		slowest = max(slowest, 3/(1/group[0].slowness+1/group[1].slowness+1/group[2].slowness))
		slowestPair = max(slowestPair, 3/(1/group[1].slowness+1/group[2].slowness))
	}
	perSearch := float64(c.cost)*slowest + float64(3*modelPacket)
	r = &sceneResult{capacity: float64(sceneFlood) / perSearch}
	r.capacityOfTwoZones = r.capacity * slowest / slowestPair
	for _, node := range m.nodes[:3] {
		node.slowness = cmp.Or(c.sickGroup, node.slowness)
	}
	if c.cutZone {
		for i := 0; i < c.nodes; i += 3 {
			m.nodes[i].cut = true
		}
		m.after(sceneFlood, m.heal)
	}
	for at, i := time.Duration(0), 0; at < sceneEnd; i++ {
		tally, load := &r.flood, c.load
		if at >= sceneFlood {
			tally, load = new(modelTally), min(load, calmLoad)
		}
		if at >= sceneFlood+sceneSettle {
			tally = &r.after
		}
		cost := m.vary(c.cost, searchSpread)
		m.after(at, func() { m.arrive(m.gateways[i%c.gateways], cost, false, tally) })
		at += time.Duration(m.rng.ExpFloat64() * perSearch / load)
	}
	for at, i := time.Duration(0), 0; c.longLoad > 0 && at < sceneFlood; i++ {
		cost := m.vary(longCost*c.cost, searchSpread/2)
		m.after(at, func() { m.arrive(m.gateways[i%c.gateways], cost, true, &r.long) })
		at += time.Duration(m.rng.ExpFloat64() * longCost * perSearch / c.longLoad)
	}
	for at := time.Second; at < sceneFlood; at += 5 * time.Second {
		for i := range c.surprises {
			m.after(at, func() { m.arrive(m.gateways[i%c.gateways], 2*time.Second, false, &r.long) })
		}
	}
	m.run()
	return r
}

// heal ends a cut, as the gateways' connections open again.
func (m *model) heal() {
	for i, node := range m.nodes {
		for _, g := range m.gateways {
			if node.cut {
				g.replicas[i][0].Forgive()
			}
		}
		node.cut = false
	}
}

// wait returns a quantile of the complete searches' waits.
func (t *modelTally) wait(share float64) time.Duration {
	if len(t.waits) == 0 {
		return modelTimeout
	}
	slices.Sort(t.waits)
	return t.waits[int(share*float64(len(t.waits)))].Round(time.Millisecond)
}

func (t *modelTally) String() string {
	return fmt.Sprintf("%d complete (p50 %v, p99 %v), %d partial, %d busy, %.1f%% hedges",
		len(t.waits), t.wait(0.5), t.wait(0.99), t.partial, t.refused, 100*float64(t.hedges)/float64(t.requests))
}

func (r *sceneResult) served() float64 { return float64(len(r.flood.waits)) / r.capacity }

func (r *sceneResult) String() string {
	return fmt.Sprintf("%.0f%% of capacity (%.0f%% of two zones'): %v; afterwards %v",
		100*r.served(), 100*float64(len(r.flood.waits))/r.capacityOfTwoZones, &r.flood, &r.after)
}

// check runs a scene, which must end with a fleet that is back to normal.
func (c scene) check(t *testing.T, ok func(*sceneResult) bool) {
	race.Skip(t, race.LongModel)
	t.Parallel()
	r := c.run(1)
	normal := r.after.partial+r.after.refused == 0 && r.after.wait(0.5) < 100*time.Millisecond
	if !ok(r) || !normal {
		t.Error(r)
	}
}

const cheapCost, dearCost = 4 * time.Millisecond, 20 * time.Millisecond

func TestAnOverloadedFleetServesItsCapacityAndRefusesTheRest(t *testing.T) {
	scene{nodes: 60, gateways: 9, cost: cheapCost, load: 3}.check(t, func(r *sceneResult) bool {
		return r.served() >= 0.9 && 10*r.flood.partial < r.flood.refused
	})
}

func TestAnOverloadedSmallClusterWastesNoWork(t *testing.T) {
	scene{nodes: 3, gateways: 1, cost: cheapCost, load: 3}.check(t, func(r *sceneResult) bool {
		return r.served() >= 0.9 && float64(r.flood.work) > 0.9*r.capacity*float64(cheapCost)
	})
}

func TestTwoReplicasShareTheWorkOfAThirdThatIsCutOff(t *testing.T) {
	scene{nodes: 60, gateways: 9, cost: cheapCost, load: calmLoad, cutZone: true}.check(t, func(r *sceneResult) bool {
		return r.flood.partial+r.flood.refused == 0 && r.flood.wait(0.99) < 700*time.Millisecond
	})
}

func TestLongSearchesGetNoShortOneRefused(t *testing.T) {
	scene{nodes: 3, gateways: 1, cost: cheapCost, load: 0.3, longLoad: 0.55}.check(t, func(r *sceneResult) bool {
		return r.flood.partial+r.flood.refused == 0 && r.flood.wait(0.99) < 200*time.Millisecond
	})
}

// expectNoPartial runs a scene in which every search must be complete or refused.
func (c scene) expectNoPartial(t *testing.T) {
	t.Parallel()
	if r := c.run(1); r.flood.partial+r.long.partial > 0 {
		t.Error(r, &r.long)
	}
}

// On the slow nodes a search takes 40 ms on average, and up to a second.
func TestSlowNodesRefuseAndDoNotAnswerInPart(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []scene{
		{name: "nodes that have a tenth of their processors", nodes: 3, gateways: 1, cost: cheapCost, load: calmLoad, sickGroup: 10},
		{name: "one slow group", nodes: 30, gateways: 9, cost: cheapCost, load: calmLoad, sickGroup: 10},
	} {
		t.Run(c.name, c.expectNoPartial)
	}
}

// To call such a search busy would have its client ask again for ever.
func TestASearchThatIsTooSlowByItselfIsNotRefused(t *testing.T) {
	for _, c := range []scene{{name: "a fleet", nodes: 30, gateways: 9}, {name: "three nodes", nodes: 3, gateways: 1}} {
		c.cost, c.load, c.surprises = cheapCost, 0.3, 1
		t.Run(c.name, func(t *testing.T) {
			c.check(t, func(r *sceneResult) bool { return r.long.partial > 0 && r.long.refused == 0 })
		})
	}
}

func TestOverloadIsRefusedAndNotAnsweredInPart(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []scene{
		{name: "too many searches", nodes: 30, gateways: 9, cost: cheapCost, load: 3},
		{name: "a crowd of costly ones", nodes: 3, gateways: 1, cost: cheapCost, load: 0.3, longLoad: 3},
	} {
		t.Run(c.name, c.expectNoPartial)
	}
}

// Two zones have room for this load: their slowest group would be 87% busy.
func TestAFleetAtHalfItsCapacitySurvivesAZoneCut(t *testing.T) {
	scene{nodes: 60, gateways: 9, cost: cheapCost, load: 0.5, cutZone: true}.check(t, func(r *sceneResult) bool {
		return r.flood.partial == 0 && 20*r.flood.refused < len(r.flood.waits)
	})
}

// The zone goes as the flood begins, which is over 3 times what the other two can serve.
func TestAFloodWithAZoneDownIsServedWholeOrRefusedAtOnce(t *testing.T) {
	for _, c := range []scene{
		{name: "one caller", nodes: 30, gateways: 9, cost: cheapCost},
		{name: "200 engineers", nodes: 30, gateways: 9, callers: 200, cost: cheapCost},
		{name: "20 engineers", nodes: 3, gateways: 1, callers: 20, cost: cheapCost},
		{name: "2,000 engineers", nodes: 3, gateways: 9, callers: 2000, cost: cheapCost},
		{name: "three nodes", nodes: 3, gateways: 1, cost: cheapCost},
		{name: "cheaper searches", nodes: 3, gateways: 9, cost: cheapCost / 4},
	} {
		c.load, c.cutZone = 2, true
		t.Run(c.name, func(t *testing.T) {
			c.check(t, func(r *sceneResult) bool {
				whole, meanRefusal := len(r.flood.waits), r.flood.refusing/time.Duration(r.flood.refused)
				return float64(whole) >= 0.9*r.capacityOfTwoZones && r.flood.partial == 0 && meanRefusal < 100*time.Millisecond
			})
		})
	}
}

func TestJustPastCapacityOnlyTheExcessIsRefused(t *testing.T) {
	scene{nodes: 3, gateways: 1, cost: cheapCost, load: 1.1}.check(t, func(r *sceneResult) bool {
		return r.served() > 1 && r.flood.partial == 0
	})
}

func TestAGroupThatIsManyTimesTooSlowCostsOnlyItsOwnShards(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, slowness := range []float64{15, 100} {
		r := scene{nodes: 90, gateways: 9, cost: cheapCost, load: calmLoad, sickGroup: slowness}.run(1)
		if r.after.refused > 0 || 10*r.flood.refused > len(r.flood.waits)+r.flood.partial {
			t.Error(slowness, r)
		}
	}
}

func TestAFewUnexpectedlyCostlySearchesSpoilNoOthers(t *testing.T) {
	for _, c := range []scene{{name: "a fleet", nodes: 30, gateways: 9}, {name: "three nodes", nodes: 3, gateways: 1}} {
		c.cost, c.load, c.surprises = cheapCost, 0.3, 4
		t.Run(c.name, func(t *testing.T) {
			c.check(t, func(r *sceneResult) bool { return r.flood.partial+r.flood.refused == 0 })
		})
	}
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	for _, c := range []scene{{name: "a fleet", nodes: 30, gateways: 9}, {name: "three nodes", nodes: 3, gateways: 1}} {
		c.cost, c.load = cheapCost, 0.8
		t.Run(c.name, func(t *testing.T) {
			c.check(t, func(r *sceneResult) bool { return r.flood.partial+r.flood.refused == 0 })
		})
	}
}

// BenchmarkFleet logs what the model shows at full size. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	for _, c := range []scene{
		{name: "calm", nodes: 600, gateways: 9, cost: cheapCost, load: 0.4},
		{name: "busy", nodes: 600, gateways: 9, cost: cheapCost, load: 0.75},
		{name: "overload", nodes: 600, gateways: 9, cost: cheapCost, load: 3},
		{name: "costly", nodes: 600, gateways: 9, cost: dearCost, load: 3},
		{name: "zone", nodes: 600, gateways: 9, cost: cheapCost, load: 0.5, cutZone: true},
		{name: "zone-overload", nodes: 600, gateways: 9, callers: 200, cost: cheapCost, load: 1.5, cutZone: true},
		{name: "sick", nodes: 600, gateways: 9, cost: cheapCost, load: 0.4, sickGroup: 10},
		{name: "small", nodes: 3, gateways: 1, cost: cheapCost, load: 3},
	} {
		b.Run(c.name, func(b *testing.B) { b.Log(c.run(rand.Uint64())) })
	}
}
