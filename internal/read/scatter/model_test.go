package scatter

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/agenda"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// scenario is a cluster with queues, on which the real Scatter runs in virtual
// time. Each node serves one request at a time, and has one shard's share of
// the searches. It has no barrier, and of admission only a fixed number of searches at once.
type scenario struct {
	name     string
	nodes    int
	searches int
	load     float64 // the share of the nodes' time that the searches would take, unhedged
	stalls   float64 // the chance that a request is held for 500 ms
	cutZone  bool    // halfway through, a third of the nodes go silent
	// deep shards are far away, on machines up to twice as slow. Their requests
	// cost deepCost times as much, take turns, and report progress.
	deep bool
	// slowGroup holds every request to the first three nodes for this long.
	slowGroup time.Duration
	// The first three nodes take groupCost times as long, and slowNodes more take 5 times.
	groupCost float64
	slowNodes int
	// heal ends those faults halfway through. Results then cover the searches from 10 s later.
	heal bool
}

var scenarios = []scenario{
	{name: "calm", nodes: 600, searches: 1000, load: 0.1},
	{name: "stalls", nodes: 600, searches: 1000, load: 0.1, stalls: 0.01},
	{name: "stalls12", nodes: 12, searches: 20000, load: 0.1, stalls: 0.01},
	{name: "stalls3", nodes: 3, searches: 20000, load: 0.1, stalls: 0.01},
	{name: "busy", nodes: 120, searches: 10000, load: 0.7, stalls: 0.01},
	{name: "overload", nodes: 120, searches: 20000, load: 3, stalls: 0.01},
	{name: "busy600", nodes: 600, searches: 2000, load: 0.7, stalls: 0.01},
	{name: "overload600", nodes: 600, searches: 4000, load: 3, stalls: 0.01},
	{name: "zone", nodes: 600, searches: 1000, load: 0.1, cutZone: true},
	{name: "deep", nodes: 600, searches: 1500, load: 0.15, stalls: 0.01, deep: true},
	{name: "deep60", nodes: 60, searches: 10000, load: 0.15, stalls: 0.01, deep: true},
	{name: "slowNodes", nodes: 120, searches: 4000, load: 0.15, stalls: 0.01, deep: true, slowNodes: 4},
}

// These have one group of replicas in trouble.
var (
	slowGroup    = scenario{name: "slowGroup", nodes: 150, searches: 2000, load: 0.1, stalls: 0.01, deep: true, slowGroup: 600 * ms}
	stuckGroup   = scenario{name: "stuckGroup", nodes: 150, searches: 2000, load: 0.1, stalls: 0.01, deep: true, slowGroup: 10 * time.Second}
	groupAtLimit = scenario{name: "groupAtLimit", nodes: 150, searches: 4000, load: 0.1, stalls: 0.01, deep: true, groupCost: 7}
	healedGroup  = scenario{name: "healedGroup", nodes: 150, searches: 3000, load: 0.1, stalls: 0.01, deep: true, slowGroup: 10 * time.Second, slowNodes: 4, heal: true}
)

const (
	modelHop   = 250 * time.Microsecond
	deepHop    = time.Millisecond
	deepCost   = 2
	modelStall = 500 * time.Millisecond
	modelSeats = 128
	// modelCost is the mean of the searches' costs on one shard.
	modelCost = 0.70*0.3e6 + 0.25*2e6 + 0.05*12e6
)

type modelNode struct {
	Node
	queue    []*modelRequest
	busy     bool
	cut      bool
	slowness float64
}

type modelRequest struct {
	search *modelSearch
	Action
	over     bool
	left     time.Duration // of its work
	reportAt Time
}

type modelSearch struct {
	Scatter
	cost          float64
	requests      map[uint32]*modelRequest
	tickAt        Time
	answered      int
	groupAttempts int
	done          bool
}

type model struct {
	scenario
	rng      *rand.Rand
	hop      time.Duration
	scale    float64
	now      Time
	agenda   agenda.Agenda
	fleet    Fleet
	replicas [][]*Node
	running  int
	ended    Time // the last arrival

	waits            []time.Duration // of the complete searches
	requests, hedges int
	// groupAttempts counts those on the first three shards, over all counted searches.
	groupAttempts, counted int
	healed                 bool
	countFrom              Time
	useful                 float64 // nanoseconds a node
}

func (m *model) after(d time.Duration, run func()) {
	m.agenda.Add(m.now+d, run)
}

func (m *model) start() {
	if m.running == modelSeats {
		return
	}
	m.running++
	s := &modelSearch{cost: 0.3e6, requests: map[uint32]*modelRequest{}}
	if kind := m.rng.Float64(); kind > 0.95 {
		s.cost = 12e6
	} else if kind > 0.70 {
		s.cost = 2e6
	}
	s.Reset(Config{
		Fleet: &m.fleet, Shards: m.nodes, Budget: Budget{Arrival: m.now, Timeout: 2 * time.Second},
		Replicas: func(shard line.ShardID) []*Node { return m.replicas[shard] },
	})
	for shard := range m.nodes {
		s.Begin(line.ShardID(shard), m.now)
	}
	m.tick(s)
}

func (m *model) tickAfter(s *modelSearch, d time.Duration) {
	if at := m.now + d; s.tickAt <= m.now || at < s.tickAt {
		s.tickAt = at
		m.after(d, func() {
			if s.tickAt == at {
				m.tick(s)
			}
		})
	}
}

func (m *model) tick(s *modelSearch) {
	if s.done {
		return
	}
	if m.now >= s.config.Budget.Stop() {
		s.Abandon(m.now)
	}
	next := min(s.Tick(m.now), s.config.Budget.Stop())
	for _, a := range s.Actions() {
		switch a.Verb {
		case Send:
			r := &modelRequest{search: s, Action: a}
			s.requests[a.Serial] = r
			delay := m.hop
			if m.rng.Float64() < m.stalls {
				delay += modelStall
			}
			if a.Shard < 3 {
				s.groupAttempts++
				if !m.healed {
					delay += m.slowGroup
				}
			}
			m.after(delay, func() {
				node := r.Node.Link.(*modelNode)
				const sigma = 0.3
				r.left = time.Duration(s.cost * m.scale * node.slowness * math.Exp(sigma*m.rng.NormFloat64()-sigma*sigma/2))
				r.reportAt, node.queue = m.now+8*ms, append(node.queue, r)
				m.work(node)
			})
		case Cancel:
			m.after(m.hop, func() { m.reply(s.requests[a.Serial], false) })
		}
	}
	s.done = s.Open() == 0
	if !s.done {
		m.tickAfter(s, next-m.now)
		return
	}
	m.running--
	if s.config.Budget.Arrival < m.countFrom {
		return
	}
	m.counted++
	m.groupAttempts += s.groupAttempts
	m.requests, m.hedges = m.requests+s.Stats().Requests, m.hedges+s.Stats().Hedges
	if s.answered == m.nodes {
		if m.now <= m.ended {
			m.useful += s.cost * m.scale
		}
		m.waits = append(m.waits, m.now-s.config.Budget.Arrival)
	}
}

func (m *model) work(node *modelNode) {
	for !node.busy && len(node.queue) > 0 {
		r := node.queue[0]
		node.queue = node.queue[1:]
		if r.over {
			continue
		}
		step := r.left
		if m.deep {
			step = min(step, 2*ms)
		}
		node.busy, r.left = true, r.left-step
		m.after(step, func() {
			node.busy = false
			if r.left == 0 {
				m.reply(r, true)
			} else {
				node.queue = append(node.queue, r)
				m.progress(r)
			}
			m.work(node)
		})
	}
}

func (m *model) progress(r *modelRequest) {
	if m.now < r.reportAt || r.over {
		return
	}
	r.reportAt = m.now + 25*ms
	m.after(m.hop, func() {
		r.Node.Heard(m.now, false)
		r.search.Working(r.Shard, r.Serial, m.now)
		m.tickAfter(r.search, 100*time.Microsecond)
	})
}

func (m *model) reply(r *modelRequest, answer bool) {
	if r.over || r.Node.Link.(*modelNode).cut {
		return
	}
	r.over = true
	m.after(m.hop, func() {
		r.Node.Heard(m.now, true)
		if s := r.search; answer && s.Replied(r.Shard, r.Serial, false, m.now) {
			s.answered++
			m.tickAfter(s, 100*time.Microsecond)
		}
	})
}

type modelResult struct {
	// blamed counts the nodes that are said to be slow at the end, by whether they are over twice as slow as the quickest.
	blamed          map[bool]int
	p50, p99, worst time.Duration
	// useful is the share of the nodes' time that went to complete searches.
	complete, hedges, useful float64
	groupAttempts            float64 // a shard and search
	slow                     []line.ShardID
}

func (c scenario) run(seed uint64) modelResult {
	m := &model{scenario: c, rng: rand.New(rand.NewPCG(seed, 0)), now: time.Second, hop: modelHop, scale: 1}
	if c.deep {
		m.hop, m.scale = deepHop, deepCost
	}
	nodes := make([]*modelNode, c.nodes)
	for i := range nodes {
		nodes[i] = &modelNode{slowness: 1}
		if c.deep {
			nodes[i].slowness += float64(i%7) / 6
		}
		if i < 3 && c.groupCost > 0 {
			nodes[i].slowness = c.groupCost
		} else if i%10 == 9 && i/10 < c.slowNodes {
			nodes[i].slowness = 5
		}
		nodes[i].Link = nodes[i]
		nodes[i].SetUp(true)
	}
	for i := range nodes {
		triple := nodes[i/3*3:]
		m.replicas = append(m.replicas, []*Node{&triple[i%3].Node, &triple[(i+1)%3].Node, &triple[(i+2)%3].Node})
	}
	var at time.Duration
	for i := range c.searches {
		at += time.Duration(m.rng.ExpFloat64() * modelCost * m.scale / c.load)
		if c.heal && i == c.searches/2 {
			m.countFrom = m.now + at + 10*time.Second
			m.after(at, func() {
				m.healed = true
				for _, node := range nodes {
					node.slowness = 1
				}
			})
		}
		m.after(at, func() {
			for j := 0; c.cutZone && i == c.searches/2 && j < len(nodes); j += 3 {
				nodes[j].cut = true
			}
			m.start()
		})
	}
	m.ended = m.now + at
	for m.agenda.Len() > 0 {
		at, run := m.agenda.Take()
		m.now = at
		run()
	}
	r := modelResult{complete: float64(len(m.waits)) / float64(c.searches), hedges: float64(m.hedges) / float64(m.requests)}
	slices.Sort(m.waits)
	if len(m.waits) > 0 {
		r.p50, r.p99, r.worst = m.waits[len(m.waits)/2], m.waits[len(m.waits)*99/100], m.waits[len(m.waits)-1]
	}
	r.blamed = map[bool]int{}
	for _, node := range nodes {
		if node.Slow(m.now) {
			r.blamed[node.slowness > 2]++
		}
	}
	r.useful = m.useful / float64(at)
	r.groupAttempts, r.slow = float64(m.groupAttempts)/3/float64(m.counted), m.fleet.SlowShards(m.now)
	if c.heal {
		r.complete = float64(len(m.waits)) / float64(m.counted)
	}
	return r
}

func TestHedgingInTheModel(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range scenarios {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := c.run(1)
			ok := r.hedges <= 0.05 && (c.load > 0.5 || len(r.slow) == 0) && r.blamed[true] == c.slowNodes && r.blamed[false] == 0
			switch {
			case c.load > 1:
				ok = ok && r.useful > 0.9
			case c.load > 0.5:
				ok = ok && r.complete == 1 && r.p99 < 400*ms
			case c.slowNodes > 0:
				ok = ok && r.complete == 1 && r.p99 < 450*ms
			case c.deep:
				ok = ok && r.complete == 1 && r.p99 < 250*ms
			default:
				ok = ok && r.complete == 1 && r.p99 < 100*ms
			}
			if !ok {
				t.Errorf("%+v", r)
			}
		})
	}
}

func TestHedgesSpareAGroupWhoseReplicasAreAllSlow(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, c := range []scenario{slowGroup, stuckGroup, groupAtLimit} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := c.run(1)
			if r.groupAttempts > 1.25 || r.hedges > 0.05 || c.slowGroup < time.Second && r.complete < 0.99 {
				t.Errorf("%+v", r)
			}
			if c.slowGroup > 0 && !slices.Equal(r.slow, []line.ShardID{0, 1, 2}) {
				t.Errorf("the slow shards are said to be %v", r.slow)
			}
		})
	}
}

func TestSearchesAreNormalSoonAfterAFault(t *testing.T) {
	race.Skip(t, race.LongModel)
	t.Parallel()
	r := healedGroup.run(1)
	if r.complete != 1 || r.p99 > 150*ms || r.groupAttempts > 1.05 || len(r.slow) > 0 {
		t.Errorf("%+v", r)
	}
}

// BenchmarkHedging reports what the model shows. Run it with -benchtime 1x.
func BenchmarkHedging(b *testing.B) {
	for _, c := range slices.Concat(scenarios, []scenario{slowGroup, stuckGroup, groupAtLimit, healedGroup}) {
		b.Run(c.name, func(b *testing.B) {
			r := c.run(rand.Uint64())
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(r.p50.Seconds()*1000, "p50-ms")
			b.ReportMetric(r.p99.Seconds()*1000, "p99-ms")
			b.ReportMetric(r.worst.Seconds()*1000, "worst-ms")
			b.ReportMetric(r.complete*100, "complete-%")
			b.ReportMetric(r.hedges*100, "hedges-%")
			b.ReportMetric(r.groupAttempts, "group-attempts")
			b.ReportMetric(r.useful*100, "useful-%")
		})
	}
}
