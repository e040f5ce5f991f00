package serve

import (
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// modelMaxRacing is fanout's maxRacing.
const modelMaxRacing = 12

type modelTrain struct{ riders []*modelSearch }

// board follows fanout's station, on nodes that have no time to spare.
func (m *model) board(s *modelSearch) {
	const leastWait, maxRiders = 24 * time.Millisecond, 6
	g := s.gateway
	g.running++
	if !m.trains {
		m.start(s)
		return
	}
	s.leeway = min(max(scatter.LongestBacklog(g.replicas, m.now)/2, leastWait), msg.MaxLeeway)
	if g.train == nil {
		t := new(modelTrain)
		g.train = t
		m.after(s.leeway, func() { m.depart(g, t) })
	}
	g.train.riders = append(g.train.riders, s)
	if len(g.train.riders) == maxRiders {
		m.depart(g, g.train)
	}
}

func (m *model) depart(g *modelGateway, t *modelTrain) {
	if g.train == t {
		g.train = nil
		for _, s := range t.riders {
			m.start(s)
		}
	}
}

// gather follows type arrivals.
func (m *model) gather(node *modelNode, r *modelRequest) {
	wait := node.queue.batchWait(r.ask.Light)
	if r.First {
		wait = max(wait, node.began+r.search.leeway/2-m.now)
	}
	if !m.trains || msg.TierOf(r.ask.Expected) > 0 || wait <= 0 && (!r.First || len(node.gathered) == 0) {
		m.enqueue(node, r)
		return
	}
	node.gathered = append(node.gathered, r)
	if len(node.gathered) > 1 {
		return
	}
	m.after(wait, func() {
		gathered := node.gathered
		node.gathered, node.began = nil, m.now
		for _, r := range gathered {
			m.enqueue(node, r)
		}
	})
}
