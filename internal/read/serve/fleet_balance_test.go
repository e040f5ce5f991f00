package serve

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// modelCache is a node's cache for one shard. Searches fill it, and new segments outdate it.
type modelCache struct {
	uses float64
	used scatter.Time
}

// use returns the share of a search's reads that miss.
func (c *modelCache) use(now scatter.Time, halfFullAfter float64) (missed float64) {
	const outdatedAfter = 10 * time.Second
	c.uses, c.used = c.uses*math.Exp(-float64(now-c.used)/float64(outdatedAfter))+1, now
	return halfFullAfter / (halfFullAfter + c.uses)
}

// unevenScene offers a steady load to a fleet whose caches matter. A search costs twice as much on a cold replica.
type unevenScene struct {
	name            string
	nodes, gateways int
	callers         int // 1 unless set
	// load is a share of the sum of the slowest group's speeds, at its slowest.
	load float64
	// change alters a group at unevenStart, and returns the least that the sum of its speeds will be.
	change func(m *model, group []*modelNode) float64
	// measured takes the round trips and the cost of a moved search from journal/searching/busy-groups.md.
	measured bool
	// third, unless it is 0, is given to model.overlap.
	third int
}

// Searches are counted from unevenStart, which is also when the machines change.
const unevenStart, unevenEnd = 2 * time.Second, 12 * time.Second

func speed(nodes []*modelNode) (sum float64) {
	for _, n := range nodes {
		sum += 1 / n.slowness
	}
	return sum
}

func unchanged(_ *model, group []*modelNode) float64 { return speed(group) }

func oneHalvesItsSpeed(m *model, group []*modelNode) float64 {
	m.after(unevenStart, func() { group[0].slowness *= 2 })
	return speed(group) - speed(group[:1])/2
}

func oneDies(m *model, group []*modelNode) float64 {
	m.after(unevenStart, func() { group[0].cut = true })
	return speed(group[1:])
}

// eachMergesInTurn has a merge take a third of one node after another.
func eachMergesInTurn(m *model, group []*modelNode) float64 {
	const lasts = 1500 * time.Millisecond
	for at := unevenStart; at < unevenEnd; at += lasts {
		node := group[at/lasts%3]
		m.after(at, func() { node.slowness *= 1.5 })
		m.after(at+lasts, func() { node.slowness /= 1.5 })
	}
	return speed(group) - max(speed(group[:1]), speed(group[1:2]), speed(group[2:]))/3
}

type unevenResult struct {
	modelTally
	capacity float64 // searches, in the time that is counted
}

func (c unevenScene) run(seed uint64) *unevenResult {
	const cost = 2 * time.Millisecond
	m := newModel(c.nodes, c.gateways, seed)
	if c.third > 0 {
		m.overlap(c.third)
	}
	m.coldCost, m.callers = 1, max(c.callers, 1)
	spread := searchSpread
	if c.measured {
		spread = 0.85
		m.coldCost, m.halfWarmAfter, m.leastHop = 2, 200, time.Millisecond
	}
	for i, node := range m.nodes {
		node.caches[i%3] = modelCache{uses: 2000, used: m.now}
	}
	least := math.Inf(1)
	for group := range slices.Chunk(m.nodes, 3) {
		least = min(least, c.change(m, group))
	}
	perSearch := 3*float64(cost)/least + float64(3*modelPacket)
	r := &unevenResult{capacity: float64(unevenEnd-unevenStart) / perSearch}
	for at := time.Duration(0); at < unevenEnd; at += time.Duration(m.rng.ExpFloat64() * perSearch / c.load) {
		tally := &r.modelTally
		if at < unevenStart {
			tally = new(modelTally)
		}
		gateway, cost := m.gateways[m.rng.IntN(c.gateways)], m.vary(cost, spread)
		m.after(at, func() { m.arrive(gateway, cost, false, tally) })
	}
	m.run()
	return r
}

func (r *unevenResult) whole() float64 { return float64(len(r.waits)) / r.capacity }

func (r *unevenResult) movedShare() float64 { return float64(r.moved) / float64(r.requests) }

func (r *unevenResult) String() string {
	return fmt.Sprintf("%.0f%% of capacity whole: %v, %.1f%% moved", 100*r.whole(), &r.modelTally, 100*r.movedShare())
}

// At these loads the slowest group is over 90% busy, with its cold caches and hedges.
func TestAGroupServesTheSumOfItsMachinesSpeeds(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []unevenScene{
		{name: "200 groups", nodes: 600, gateways: 9, load: 0.8, change: oneHalvesItsSpeed},
		{name: "uneven", nodes: 30, gateways: 2, load: 0.85, change: unchanged},
		{name: "slowed", nodes: 30, gateways: 2, load: 0.85, change: oneHalvesItsSpeed},
		{name: "dead", nodes: 30, gateways: 2, load: 0.75, change: oneDies},
		{name: "merging", nodes: 30, gateways: 9, load: 0.85, change: eachMergesInTurn},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if c.nodes > 100 && testing.Short() {
				t.Skip("takes 12 s")
			}
			r := c.run(1)
			if r.partial+r.refused > 0 || r.wait(0.5) > 100*time.Millisecond || r.movedShare() > 0.15 {
				t.Error(r)
			}
		})
	}
}

// The costliest jobs are the slowest, and they would wait longest behind cheaper ones.
func TestABusyGroupKeepsItsTailShort(t *testing.T) {
	race.Skip(t, race.LongModel)
	var all modelTally
	for seed := range uint64(4) {
		all.waits = append(all.waits, unevenScene{nodes: 30, gateways: 2, load: 0.65, change: unchanged, measured: true}.run(seed).waits...)
	}
	if p99 := all.wait(0.99); p99 > 250*time.Millisecond {
		t.Errorf("the p99 is %v", p99)
	}
}

func TestNoQueueStandsAtAGatewayJustPastCapacity(t *testing.T) {
	for _, c := range []scene{{name: "a fleet", nodes: 30, gateways: 2}, {name: "three nodes", nodes: 3, gateways: 1}} {
		c.cost, c.load = cheapCost, 1.1
		t.Run(c.name, func(t *testing.T) {
			c.check(t, func(r *sceneResult) bool { return r.served() > 0.97 && r.flood.wait(0.5) < 350*time.Millisecond })
		})
	}
}
