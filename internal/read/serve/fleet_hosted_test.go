package serve

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// hostedWorld is fitted to the 477 virtual machines of journal/testing/where-the-time-goes.md. Nodes have two processors, which their hosts
// take away in spells. First rounds go through relays, each request has a barrier, and a popular query is cheap where it was lately asked.
// journal/searching/following-the-mean.md compares it with that fleet.
type hostedWorld struct {
	*model
	// rng is the world's own, so that rival policies meet the same machines and searches.
	rng      *rand.Rand
	machines map[*modelNode]*hostedMachine
	sectors  [][]int
	relays   map[hostedSector]*hostedRelay
	// warmCost is what a popular query costs where it is remembered.
	warmCost, popularCost, newCost time.Duration
}

const (
	hostedLink = 1200 * time.Microsecond // one way
	// A gateway spends hostedEncoding on each request, and a relay hostedRelaying on each packet.
	hostedEncoding, hostedRelaying = 11 * time.Microsecond, 50 * time.Microsecond
	// hostedOutside is the merge, the writing, and the way to the client and back.
	hostedOutside = 13 * time.Millisecond
	hostedSlot    = 500 * time.Microsecond
	// popularShare of the searches are for one of popularQueries. A node remembers about rememberedPlans, each for one shard.
	popularShare, popularQueries, rememberedPlans = 0.44, 400, 250
)

type hostedMachine struct {
	sector int
	// robbed is the stolen time for each unit of time that the machine has had, while it is busy. An idle one loses more.
	robbed float64
	// ingest is the share of the machine that goes on everything but searches.
	ingest float64
	// away has, for each hostedSlot, how many more the host keeps the machine waiting.
	away   []uint8
	caches map[line.ShardID]*modelCache
	plans  map[hostedPlan]hostedUse
	misses int
	// pausedUntil is the end of its last long pause.
	pausedUntil scatter.Time
}

type hostedPlan struct {
	shard line.ShardID
	query int
}

type hostedUse struct {
	at     scatter.Time
	misses int
}

type hostedSector struct {
	gateway *modelGateway
	sector  int
}

type hostedRelay struct {
	node  *modelNode
	until scatter.Time
}

func newHostedWorld(m *model, seed uint64) *hostedWorld {
	w := &hostedWorld{model: m, rng: rand.New(rand.NewPCG(seed, 1)), machines: map[*modelNode]*hostedMachine{}, relays: map[hostedSector]*hostedRelay{}}
	w.popularCost, w.newCost = 3200*time.Microsecond, 1300*time.Microsecond
	perZone := max(len(m.nodes)/80, 2)
	w.sectors = make([][]int, 3*perZone)
	for i, node := range m.nodes {
		node.queue.permits, node.slowness = 2, 1
		h := &hostedMachine{
			sector: i%3*perZone + i/3%perZone, robbed: min(0.068*math.Exp(1.3*w.rng.NormFloat64()), 1.3),
			ingest: 0.17, caches: map[line.ShardID]*modelCache{}, plans: map[hostedPlan]hostedUse{},
		}
		w.machines[node], w.sectors[h.sector] = h, append(w.sectors[h.sector], i)
	}
	m.world = w
	return w
}

func (h *hostedMachine) idleRobbed() float64 { return 2.5 * h.robbed }

func (h *hostedMachine) drawSpells(rng *rand.Rand) {
	meanSlots, spread := 7.5*(1+h.idleRobbed()), 0.8
	for len(h.away) < int(8*time.Second/hostedSlot) {
		h.away = append(h.away, make([]uint8, int(rng.ExpFloat64()*meanSlots/h.idleRobbed()+0.5))...)
		for left := min(int(meanSlots*math.Exp(spread*rng.NormFloat64()-spread*spread/2)+0.5), math.MaxUint8); left > 0; left-- {
			h.away = append(h.away, uint8(left))
		}
	}
}

// reach returns when a node has seen a packet that is sent to it at some time.
func (w *hostedWorld) reach(node *modelNode, sent scatter.Time) scatter.Time {
	away, at := w.machines[node].away, sent+w.link()
	return max(at+time.Duration(away[int(at/hostedSlot)%len(away)])*hostedSlot, w.machines[node].pausedUntil)
}

func (w *hostedWorld) link() time.Duration { return hostedLink + w.upTo(hostedLink/2) }

func (w *hostedWorld) upTo(d time.Duration) time.Duration {
	return time.Duration(w.model.rng.Float64() * float64(d))
}

// relay follows fanout's election.
func (w *hostedWorld) relay(g *modelGateway, node *modelNode) *modelNode {
	key := hostedSector{g, w.machines[node].sector}
	if r := w.relays[key]; r != nil && w.now < r.until {
		return r.node
	}
	var nodes []*scatter.Node
	for _, i := range w.sectors[key.sector] {
		nodes = append(nodes, g.replicas[i][0])
	}
	w.model.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b *scatter.Node) int { return cmp.Compare(a.Cost(w.now), b.Cost(w.now)) })
	w.relays[key] = &hostedRelay{nodes[w.model.rng.IntN((len(nodes)+2)/3)].Link.(*modelNode), w.now + time.Second}
	return w.relays[key].node
}

// relaying charges a relay for a packet, and returns how long that waits behind the others of its search.
func (w *hostedWorld) relaying(relay *modelNode) time.Duration {
	relay.overhead += hostedRelaying
	return w.upTo(time.Duration(len(w.sectors[0])) * hostedRelaying)
}

func (w *hostedWorld) out(s *modelSearch, a scatter.Action, together int) time.Duration {
	node, encoding := a.Node.Link.(*modelNode), time.Duration(together)*hostedEncoding
	if !a.First {
		return w.reach(node, w.now+2*w.upTo(encoding)) - w.now
	}
	if w.trains { // The requests leave with the last rider's.
		encoding *= 3
	}
	sent := w.now + encoding*time.Duration(w.machines[node].sector+1)/time.Duration(len(w.sectors))
	relay := w.relay(s.gateway, node)
	return w.reach(node, w.reach(relay, sent)+w.relaying(relay)) - w.now
}

func (w *hostedWorld) back(r *modelRequest) time.Duration {
	if !r.First {
		return w.link()
	}
	relay, held := w.relay(r.search.gateway, r.Node.Link.(*modelNode)), time.Millisecond
	if r.search.gateway.admission.Stats().OpenRequests > 2*len(w.nodes) {
		held += w.upTo(3 * time.Millisecond)
	}
	held += w.upTo(r.search.leeway / 2)
	return w.reach(relay, w.now) + w.relaying(relay) + held + w.link() - w.now
}

func (w *hostedWorld) begin(node *modelNode, r *modelRequest) (work, barrier time.Duration) {
	const spread, hiccups, hiccupTimes = 0.35, 0.002, 12
	h, s := w.machines[node], r.search
	if h.caches[r.Shard] == nil {
		h.caches[r.Shard] = new(modelCache)
	}
	cold := h.caches[r.Shard].use(w.now, 100)
	cost := float64(s.cost) * (1 + cold)
	if s.query != 0 {
		cost = float64(w.warmCost) + max(cost-float64(w.warmCost), 0)*h.forgotten(hostedPlan{r.Shard, s.query}, w.now)
	}
	if w.model.rng.Float64() < hiccups*(1+10*cold) { // It reads the disk.
		cost *= hiccupTimes
	}
	return w.vary(time.Duration(cost*node.slowness), spread), w.barrier(node, r)
}

// forgotten returns how much of a plan's work has to be done again.
func (h *hostedMachine) forgotten(plan hostedPlan, now scatter.Time) float64 {
	last, known := h.plans[plan]
	known = known && h.misses-last.misses < rememberedPlans
	if !known {
		h.misses++
	}
	h.plans[plan] = hostedUse{now, h.misses}
	if !known {
		return 1
	}
	return 1 - math.Exp(-float64(now-last.at)/float64(30*time.Second))
}

// barrier asks the quicker peer, and the other if that is late. A busy node's requests share their barriers.
func (w *hostedWorld) barrier(node *modelNode, r *modelRequest) time.Duration {
	const patience = 15 * time.Millisecond
	var peers []*modelNode
	for _, n := range r.search.gateway.replicas[r.Shard] {
		if peer := n.Link.(*modelNode); peer != node && !peer.cut {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, func(a, b *modelNode) int { return cmp.Compare(w.machines[a].robbed, w.machines[b].robbed) })
	packets, took := 2*w.packet, modelTimeout
	if node.queue.batchWait(false) > 0 {
		packets /= 2
	}
	for i, peer := range peers {
		if wait := time.Duration(i) * patience; wait < took {
			node.overhead, peer.overhead = node.overhead+packets, peer.overhead+packets
			took = min(took, w.reach(node, w.reach(peer, w.now+wait))-w.now)
		}
	}
	return took
}

// speed is the share of a machine that searches can have.
func (w *hostedWorld) speed(node *modelNode) float64 {
	return max(1/(1+w.machines[node].robbed)-w.machines[node].ingest, 0.1)
}

func (w *hostedWorld) stretch(node *modelNode, step time.Duration) time.Duration {
	h := w.machines[node]
	paused := max(h.pausedUntil-w.now, 0) / 2 // It is asked twice for each step.
	if node.running < 2 {
		return paused + time.Duration(float64(step)*(1+h.robbed))
	}
	return paused + time.Duration(float64(step)/w.speed(node))
}

func (w *hostedWorld) busy(node *modelNode, searching float64) float64 {
	return (w.machines[node].ingest + searching/2) * (1 + w.machines[node].idleRobbed())
}

// hostedScene offers jobs to a hostedWorld. They are counted once it has had some seconds of them.
type hostedScene struct {
	nodes, perSecond int
	zoneDown, races  bool
	// diverted raises the cost of a remembered query, as the batches that were diverted did on the fleet with a zone down.
	diverted bool
	// robbedPair gives one shard's survivors the two machines that set that fleet's limit.
	robbedPair bool
	// unsteady is the fleet of release 0.6.0, as in hostedWorld.unsettle.
	unsteady bool
}

type hostedResult struct {
	modelTally
	counted time.Duration
	// idle is the mean machine's, and work what it spent on each job.
	idle float64
	work time.Duration
}

func (r *hostedResult) perSecond() float64 { return float64(len(r.waits)) / r.counted.Seconds() }

func (r *hostedResult) String() string {
	return fmt.Sprintf("%.0f a second, %.0f%% idle: %v", r.perSecond(), 100*r.idle, &r.modelTally)
}

func (c hostedScene) run(seed uint64) *hostedResult {
	const gateways, settling = 8, 5 * time.Second
	m := newModel(c.nodes, gateways, seed)
	m.drawPeers()
	m.partPeers()
	m.races, m.callers = c.races, 3
	w := newHostedWorld(m, seed)
	if c.robbedPair {
		for i, robbed := range []float64{1.35, 0.79} {
			h := w.machines[m.gateways[0].replicas[0][1+i].Link.(*modelNode)]
			h.robbed, h.ingest = robbed, 0.26
		}
	}
	r := &hostedResult{counted: max(5*time.Second, 600*time.Second/time.Duration(c.perSecond))}
	w.warmCost = 600 * time.Microsecond
	if c.unsteady {
		w.unsettle(settling + r.counted)
	}
	for _, node := range m.nodes {
		w.machines[node].drawSpells(w.rng)
	}
	if c.diverted {
		w.warmCost = w.warmCost * 5 / 2
	}
	for i, node := range m.nodes {
		node.cut = c.zoneDown && i%3 == 0
		for _, g := range m.gateways {
			g.replicas[i][0].SetUp(!node.cut)
		}
	}
	popular := rand.NewZipf(w.rng, 1.1, 4, popularQueries-1)
	for at := time.Duration(0); at < settling+r.counted; at += time.Duration(w.rng.ExpFloat64() * float64(time.Second) / float64(c.perSecond)) {
		tally, gateway := &r.modelTally, m.gateways[w.rng.IntN(gateways)]
		if at < settling {
			tally = new(modelTally)
		}
		const spread = 1.1
		query, cost := 0, time.Duration(float64(w.newCost)*math.Exp(spread*min(w.rng.NormFloat64(), 3)-spread*spread/2))
		if w.rng.Float64() < popularShare {
			query, cost = 1+int(popular.Uint64()), w.popularCost
		}
		m.after(at, func() {
			m.query = query
			m.arrive(gateway, cost, false, tally)
		})
	}
	const sampleEvery = 50 * time.Millisecond
	m.after(settling, func() { w.idle(sampleEvery) })
	for at := sampleEvery; at <= r.counted; at += sampleEvery {
		m.after(settling+at, func() {
			idle, work := w.idle(sampleEvery)
			r.idle, r.work = r.idle+idle*float64(sampleEvery)/float64(r.counted), r.work+work
		})
	}
	m.run()
	r.work /= time.Duration(max(len(r.waits), 1))
	for i := range r.waits {
		r.waits[i] += hostedOutside
	}
	return r
}

// idle returns the mean machine's idle share of the time since the last call, and the mean shard's work in it.
func (w *hostedWorld) idle(over time.Duration) (share float64, work time.Duration) {
	var up float64
	for _, node := range w.nodes {
		if !node.cut {
			h := w.machines[node]
			if w.now >= h.pausedUntil {
				share += 1 - (h.ingest+float64(node.spent)/float64(2*over))*(1+h.robbed)
			}
			up, work, node.spent = up+1, work+node.spent, 0
		}
	}
	return share / up, work / time.Duration(len(w.nodes))
}

// BenchmarkHostedFleet takes a seed for each iteration. journal/searching/following-the-mean.md has the results.
func BenchmarkHostedFleet(b *testing.B) {
	for _, scene := range []struct {
		name string
		hostedScene
	}{
		{"calm-plain", hostedScene{perSecond: 50}},
		{"calm", hostedScene{perSecond: 50, races: true}},
		{"zone-calm", hostedScene{perSecond: 50, races: true, zoneDown: true}},
		{"up-300", hostedScene{perSecond: 300, races: true}},
		{"up-500", hostedScene{perSecond: 500, races: true}},
		{"up-1200", hostedScene{perSecond: 1200, races: true}},
		{"zone-200", hostedScene{perSecond: 200, races: true, zoneDown: true}},
		{"zone-300", hostedScene{perSecond: 300, races: true, zoneDown: true}},
		{"zone-500", hostedScene{perSecond: 500, races: true, zoneDown: true}},
		{"pair-calm", hostedScene{perSecond: 50, races: true, zoneDown: true, robbedPair: true}},
		{"pair-500", hostedScene{perSecond: 500, races: true, zoneDown: true, robbedPair: true}},
		{"diverted-500", hostedScene{perSecond: 500, races: true, zoneDown: true, diverted: true}},
		{"measured-500", hostedScene{perSecond: 500, races: true, zoneDown: true, robbedPair: true, diverted: true}},
		{"unsteady-300", hostedScene{perSecond: 300, races: true, zoneDown: true, unsteady: true}},
		{"unsteady-500", hostedScene{perSecond: 500, races: true, zoneDown: true, unsteady: true}},
		{"unsteady-1500", hostedScene{perSecond: 1500, races: true, zoneDown: true, unsteady: true}},
	} {
		scene.nodes = 477
		if scene.perSecond > 50 { // Those runs are long.
			scene.nodes = 120
		}
		if scene.unsteady {
			scene.nodes = 240
		}
		b.Run(scene.name, func(b *testing.B) {
			var served, idle, work, seeds float64
			benchmarkSeeds(b, func(seed uint64) *modelTally {
				r := scene.run(seed)
				served, idle, work, seeds = served+r.perSecond(), idle+r.idle, work+r.work.Seconds(), seeds+1
				return &r.modelTally
			})
			b.ReportMetric(served/seeds, "jobs/s")
			b.ReportMetric(100*idle/seeds, "%-idle")
			b.ReportMetric(1000*work/seeds, "CPU-ms")
		})
	}
}
