package serve

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/agenda"
)

// The model is a fleet in virtual time. It joins the three parts that decide what happens near the limit: each
// gateway's admit.Controller, each search's scatter.Scatter, and each node's queue. A modelWorld says how long things take.

const (
	modelHop     = 5 * time.Millisecond // at least, and about 8 on average
	modelStep    = 2 * time.Millisecond
	modelPacket  = 150 * time.Microsecond // of a node's time
	modelStall   = 500 * time.Millisecond
	modelStalls  = 0.01
	modelTimeout = 2 * time.Second
	// The logarithms of the searches' costs, and of one search's on its shards, have these deviations.
	searchSpread, shardSpread = 1.3, 0.2
)

type modelNode struct {
	queue    queue
	requests map[*session]*modelRequest
	slowness float64
	overhead time.Duration // for packets, to be added to the next step
	running  int           // steps
	cut      bool
	caches   [3]modelCache // by shard
	slack    modelSlack
	spent    time.Duration // on steps, since it was last read
	// gathered have yet to join the queue, and began is when the last did.
	gathered []*modelRequest
	began    scatter.Time
}

type modelRequest struct {
	scatter.Action
	session  session
	ask      msg.Ask
	search   *modelSearch
	left     time.Duration // of its work
	reportAt scatter.Time
	// provedAt is when its barrier passes.
	provedAt scatter.Time
}

type modelGateway struct {
	admission *admit.Controller[*modelSearch]
	fleet     scatter.Fleet
	replicas  [][]*scatter.Node
	tickAt    scatter.Time
	running   int
	train     *modelTrain // nil unless one is waiting
}

type modelSearch struct {
	scatter.Scatter
	serial  admit.Search[*modelSearch]
	id      uint64
	gateway *modelGateway
	budget  scatter.Budget
	cost    time.Duration
	// query numbers a popular query, and is 0 for a new one.
	query             int
	requests          map[uint32]*modelRequest
	tickAt            scatter.Time
	answered          int
	done, long, heavy bool
	// ended, if set, is called when the search is answered or refused.
	ended func()
	// leeway is as in msg.Ask.
	leeway time.Duration
	tally  *modelTally
}

// modelTally is what became of the searches that arrived in one stretch of time.
type modelTally struct {
	waits            []time.Duration // of the complete ones
	partial, refused int
	refusing         time.Duration // the refused ones' waits
	work             time.Duration // the complete ones' costs
	requests, hedges int
	moved            int // requests that were not hedges, and went past a first replica that was up
}

// modelWorld is the machines and the network.
type modelWorld interface {
	// out returns how long an action takes to reach its node. It is one of so many that leave together.
	out(s *modelSearch, a scatter.Action, together int) time.Duration
	back(r *modelRequest) time.Duration
	// begin returns the work of a request that has arrived, and how long its barrier takes.
	begin(node *modelNode, r *modelRequest) (work, barrier time.Duration)
	// stretch returns how long a step takes by the clock.
	stretch(node *modelNode, step time.Duration) time.Duration
	// busy returns the share of a machine's time that is taken, if searches take that share.
	busy(node *modelNode, searching float64) float64
}

// plainWorld has no relays and no barriers, and its nodes have one processor.
type plainWorld struct{ *model }

func (m plainWorld) out(*modelSearch, scatter.Action, int) time.Duration  { return m.hop() }
func (m plainWorld) back(*modelRequest) time.Duration                     { return m.hop() }
func (plainWorld) stretch(_ *modelNode, step time.Duration) time.Duration { return step }

func (m plainWorld) begin(node *modelNode, r *modelRequest) (work, barrier time.Duration) {
	slowness := node.slowness * (1 + m.coldCost*node.caches[r.Shard%3].use(m.now, m.halfWarmAfter))
	return m.vary(time.Duration(float64(r.search.cost)*slowness), shardSpread), 0
}

func (plainWorld) busy(node *modelNode, searching float64) float64 {
	return 1 - (1-searching)/max(node.slowness, 1)*0.9 // Its host takes a share, and so does ingest.
}

type model struct {
	world    modelWorld
	rng      *rand.Rand
	now      scatter.Time
	agenda   agenda.Agenda
	nodes    []*modelNode
	gateways []*modelGateway
	// The callers take turns.
	callers, arrivals int
	lastID            uint64
	// query is that of the searches that arrive now.
	query int
	// coldCost is the extra work on a replica whose cache is empty, as a share of the usual.
	coldCost float64
	// halfWarmAfter is how many recent searches fill half of a replica's cache.
	halfWarmAfter float64
	leastHop      time.Duration
	races         bool
	// packet is what each costs a node.
	packet time.Duration
	// trains makes searches leave together, as in package fanout, and arrive together, as in type arrivals.
	trains bool
	// hedged has the time of each hedge and race.
	hedged []scatter.Time
}

// newModel makes groups of three nodes, which hold three shards. The slowest nodes take twice as long as the quickest.
func newModel(nodes, gateways int, seed uint64) *model {
	m := &model{rng: rand.New(rand.NewPCG(seed, 0)), now: time.Second, callers: 1, halfWarmAfter: 100, leastHop: modelHop, packet: modelPacket}
	m.world = plainWorld{m}
	for range nodes {
		m.nodes = append(m.nodes, &modelNode{slowness: 1 + math.Pow(m.rng.Float64(), 2), requests: map[*session]*modelRequest{}})
	}
	for range gateways {
		g, known := new(modelGateway), make([]scatter.Node, nodes)
		g.admission = admit.New[*modelSearch](160<<20,
			func(now admit.Time) msg.Backlog { return scatter.SlowestBacklog(g.replicas, now) },
			func(now admit.Time) msg.Backlog { return scatter.SlowestLightBacklog(g.replicas, now) })
		for i := range known {
			known[i].Link = m.nodes[i]
			known[i].SetUp(true)
			group := known[i/3*3:]
			g.replicas = append(g.replicas, []*scatter.Node{&group[i%3], &group[(i+1)%3], &group[(i+2)%3]})
		}
		m.gateways = append(m.gateways, g)
	}
	return m
}

func (m *model) after(d time.Duration, run func()) {
	m.agenda.Add(m.now+d, run)
}

func (m *model) clock() time.Time { return time.Unix(0, int64(m.now)) }

func (m *model) run() {
	for m.agenda.Len() > 0 {
		at, run := m.agenda.Take()
		m.now = at
		run()
	}
}

func (m *model) hop() time.Duration {
	return m.leastHop + time.Duration(m.rng.ExpFloat64()*float64(m.leastHop)*0.6)
}

// vary draws a time with that mean.
func (m *model) vary(mean time.Duration, spread float64) time.Duration {
	return time.Duration(float64(mean) * math.Exp(spread*min(m.rng.NormFloat64(), 3)-spread*spread/2))
}

// arrive offers a search to a gateway.
func (m *model) arrive(g *modelGateway, cost time.Duration, long bool, tally *modelTally) {
	m.arrivals++
	m.arriveFrom(strconv.Itoa(m.arrivals%m.callers), g, cost, long, tally)
}

func (m *model) arriveFrom(caller string, g *modelGateway, cost time.Duration, long bool, tally *modelTally) *modelSearch {
	m.lastID++
	s := &modelSearch{id: m.lastID, gateway: g, cost: cost, query: m.query, long: long, tally: tally, budget: scatter.Budget{Arrival: m.now, Timeout: modelTimeout}}
	s.serial.Owner = s
	s.serial.Request = admit.Request{
		Flow: fair.Flow{Caller: caller}, Shards: len(m.nodes), LeastBytes: 1 << 20, Arrival: m.now, Patience: s.budget.Admit() - m.now, Timeout: modelTimeout,
	}
	if long {
		s.serial.Kind.Range = 1
	}
	g.admission.Arrive(m.now, &s.serial)
	m.decide(g)
	m.after(s.serial.Patience, func() { m.overdue(s) })
	return s
}

func (m *model) overdue(s *modelSearch) {
	again := s.gateway.admission.Overdue(m.now, &s.serial)
	m.decide(s.gateway)
	if again != 0 {
		m.after(again-m.now, func() { m.overdue(s) })
	}
}

// decide carries out a gateway's decisions.
func (m *model) decide(g *modelGateway) {
	for made := slices.Clone(g.admission.Decisions()); len(made) > 0; made = append(made[1:], g.admission.Decisions()...) {
		if d := made[0]; d.Start {
			m.board(d.Search.Owner)
		} else {
			g.admission.Leave(m.now, d.Search)
			m.refuse(d.Search.Owner)
		}
	}
	due := g.admission.NextTick()
	if due != 0 && due != g.tickAt {
		g.tickAt = due
		m.after(max(due-m.now, 0), func() {
			g.admission.Tick(m.now)
			m.decide(g)
		})
	}
}

func (m *model) refuse(s *modelSearch) {
	s.tally.refused++
	s.tally.refusing += m.now - s.budget.Arrival
	m.end(s)
}

func (m *model) end(s *modelSearch) {
	m.after(0, func() {
		if s.ended != nil {
			s.ended()
		}
	})
}

func (m *model) start(s *modelSearch) {
	g := s.gateway
	s.requests = map[uint32]*modelRequest{}
	s.Reset(scatter.Config{
		Fleet: &g.fleet, Shards: len(m.nodes), Budget: s.budget,
		Replicas: func(shard line.ShardID) []*scatter.Node { return g.replicas[shard] },
	})
	s.Expect(s.serial.Expected)
	s.Charge(uint32(xxh3.HashString(s.serial.Payer))|1, s.serial.Light)
	for shard := range m.nodes {
		s.Begin(line.ShardID(shard), m.now)
	}
	if m.races && (!m.trains || g.running <= modelMaxRacing) {
		s.UseSpareTime()
	}
	m.tickAfter(s, 0)
}

func (m *model) tickAfter(s *modelSearch, d time.Duration) {
	at := m.now + d
	if s.tickAt != 0 && s.tickAt <= at {
		return
	}
	s.tickAt = at
	m.after(d, func() {
		if s.tickAt == at && !s.done {
			s.tickAt = 0
			m.tick(s)
		}
	})
}

// tick is a search's goroutine, when it wakes.
func (m *model) tick(s *modelSearch) {
	if m.now >= s.budget.Stop() || s.NoRoom() {
		s.Expire(m.now)
	}
	next := min(s.Tick(m.now), s.budget.Stop())
	actions := s.Actions()
	for _, a := range actions {
		switch a.Verb {
		case scatter.Send:
			m.send(s, a, len(actions))
		case scatter.Cancel:
			m.after(m.world.out(s, a, len(actions)), func() { m.finish(s.requests[a.Serial], false) })
		}
	}
	defer m.decide(s.gateway)
	admission := s.gateway.admission
	if s.Heavy() && !s.heavy {
		s.heavy = true
		admission.Heavy(m.now, &s.serial)
	}
	admission.Worked(&s.serial, s.Worked())
	if s.Open() > 0 {
		admission.Progress(m.now, &s.serial, s.Open())
		m.tickAfter(s, next-m.now)
		return
	}
	s.done = true
	s.gateway.running--
	if s.NoRoom() {
		admission.TurnedDown(m.now, &s.serial)
		admission.Leave(m.now, &s.serial)
		m.refuse(s)
		return
	}
	complete := s.answered == len(m.nodes)
	admission.Finish(m.now, &s.serial, complete)
	admission.Leave(m.now, &s.serial)
	m.end(s)
	s.tally.requests += s.Stats().Requests
	s.tally.hedges += s.Stats().Hedges
	if complete {
		s.tally.waits = append(s.tally.waits, m.now-s.budget.Arrival)
		s.tally.work += s.cost
	} else {
		s.tally.partial++
	}
}

func (m *model) send(s *modelSearch, a scatter.Action, together int) {
	r, node := &modelRequest{search: s, Action: a}, a.Node.Link.(*modelNode)
	s.requests[a.Serial] = r
	if !a.First {
		m.hedged = append(m.hedged, m.now)
	}
	if first := m.nodes[a.Shard]; a.First && node != first && !first.cut {
		s.tally.moved++
	}
	delay, ask := m.world.out(s, a, together), msg.Ask{Budget: s.budget.Stop() - m.now, Expected: s.serial.Expected, Refusable: a.Refusable}
	ask.Caller, ask.Light = s.Charged()
	r.ask = ask
	if m.rng.Float64() < modelStalls {
		delay += modelStall
	}
	m.after(delay, func() {
		if node.cut {
			return
		}
		if node.queue.full(&ask) && !r.session.unwanted.Swap(true) {
			m.reply(r, true, func() { s.Full(r.Shard, r.Serial, "full", m.now) })
			return
		}
		m.gather(node, r)
	})
}

func (m *model) enqueue(node *modelNode, r *modelRequest) {
	s, ask := r.search, r.ask
	work, barrier := m.world.begin(node, r)
	r.left, r.reportAt, r.provedAt = work, m.now+firstProgress, m.now+barrier
	node.overhead += m.packet
	if msg.TierOf(ask.Expected) > 0 {
		r.reportAt = m.now + earlyProgress
	}
	node.requests[&r.session] = r
	r.session.serve(&request{id: requestID{sessionID: sessionID{search: s.id}}, message: &msg.Scan{Ask: ask}}, m.clock())
	node.queue.enrol(&r.session, ask.Caller, m.clock())
	r.session.bulk.Store(s.long)
	node.queue.push(task{session: &r.session})
	m.work(node)
}

// work starts a node's next step, if it is idle.
func (m *model) work(node *modelNode) {
	for node.running < max(node.queue.permits, 1) {
		t, ok := node.queue.pop(true, m.clock())
		if !ok {
			return
		}
		r := node.requests[t.session]
		if t.session.unwanted.Load() {
			delete(node.requests, t.session)
			continue
		}
		step := min(r.left, modelStep)
		node.running++
		worked := m.world.stretch(node, step)
		m.after(worked+m.world.stretch(node, node.overhead), func() {
			r.left -= step
			t.session.addWork(worked)
			switch {
			case r.left > 0:
				m.report(r)
				node.queue.push(t)
			case m.now < r.provedAt:
				node.queue.pace.observe(t.session)
				delete(node.requests, t.session)
				m.after(r.provedAt-m.now, func() { m.finish(r, true) })
			default:
				m.finish(r, true)
				node.queue.pace.observe(t.session)
				node.queue.push(t)
			}
			node.running--
			m.work(node)
		})
		node.slack.busy += step + node.overhead
		node.spent += step + node.overhead
		node.overhead = 0
	}
}

func (m *model) report(r *modelRequest) {
	if m.now >= max(r.reportAt, r.provedAt) && !r.session.unwanted.Load() {
		r.reportAt = m.now + progressEvery
		m.reply(r, false, func() { r.search.Working(r.Shard, r.Serial, m.now) })
	}
}

func (m *model) finish(r *modelRequest, answer bool) {
	if r.session.unwanted.Swap(true) {
		return
	}
	m.reply(r, true, func() {
		if answer && r.search.Replied(r.Shard, r.Serial, false, m.now) {
			r.search.answered++
		}
	})
}

func (m *model) reply(r *modelRequest, final bool, deliver func()) {
	node := r.Node.Link.(*modelNode)
	if node.cut {
		return
	}
	node.overhead += m.packet
	load := node.queue.load(&r.ask, r.session.caller.Load(), r.session.worked())
	load.Spare = m.hasSpareTime(node)
	m.after(m.world.back(r), func() {
		r.Node.Heard(m.now, final)
		r.search.Load(r.Shard, r.Serial, load, m.now)
		deliver()
		m.tickAfter(r.search, time.Millisecond)
	})
}
