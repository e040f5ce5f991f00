package serve

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// modelSlack follows machine.Slack.
type modelSlack struct {
	since, busy time.Duration
	spare       bool
}

func (m *model) hasSpareTime(node *modelNode) bool {
	s := &node.slack
	if window := m.now - s.since; window >= 250*time.Millisecond {
		busy := 1 - (1-float64(s.busy)/float64(window))/max(node.slowness, 1)*0.9 // Its host takes a share, and so does ingest.
		*s = modelSlack{since: m.now, spare: busy < 0.55 || busy <= 0.75 && s.spare}
	}
	return m.standbys && s.spare && node.queue.all.backlog()[0] < spareBacklog
}

// standBy is send, for a standby.
func (m *model) standBy(s *modelSearch, a scatter.Action) {
	node := a.Node.Link.(*modelNode)
	m.standbysSent = append(m.standbysSent, m.now)
	m.after(m.hop()+standbyDelay, func() {
		if node.cut || !m.hasSpareTime(node) || m.rng.Float64() < modelStalls {
			return
		}
		r := &modelRequest{search: s, Action: a, standby: new(standby), arrival: m.now}
		if s.standbys == nil {
			s.standbys = map[line.ShardID]*modelRequest{}
		}
		s.standbys[a.Shard] = r
		m.enqueue(node, r)
	})
}

// claim reports whether a standby has taken on a request.
func (m *model) claim(r *modelRequest) bool {
	b := r.search.standbys[r.Shard]
	if !r.Tied || b == nil || b.claim != nil || b.left > 0 && b.session.unwanted.Load() {
		return false
	}
	b.claim = r
	b.standby.claim.Store(new(request))
	if b.left == 0 {
		m.finish(r, true)
	}
	return true
}

func (m *model) isSpentStandby(node *modelNode, r *modelRequest) bool {
	if r.claim != nil {
		return r.claim.session.unwanted.Load()
	}
	return r.standby != nil && (m.now-r.arrival > standbyPatience || node.queue.all.backlog()[0] >= droppingBacklog)
}

func TestStandbysShortenTheTailOfACalmFleet(t *testing.T) {
	race.Skip(t, race.LongModel)
	t.Parallel()
	var with, without modelTally
	for seed := range uint64(4) { // One fleet's tail is that of its one or two most robbed machines.
		plain, r := robbedScene{nodes: 90, load: 0.1}.run(seed), robbedScene{nodes: 90, load: 0.1, standbys: true}.run(seed)
		if r.wait(0.5) > plain.wait(0.5)*9/10 || r.wait(0.9) >= plain.wait(0.9) {
			t.Errorf("fleet %d with: %v; without: %v", seed, r, plain)
		}
		without.waits = append(without.waits, plain.waits...)
		with.waits, with.refused = append(with.waits, r.waits...), with.refused+r.refused+r.partial
	}
	t.Logf("the p90 is %v with, and %v without", with.wait(0.9), without.wait(0.9))
	if with.wait(0.9) > without.wait(0.9)*9/10 || with.refused > 0 {
		t.Errorf("with: %v; without: %v", &with, &without)
	}
}

// The load steps from a tenth of the capacity to three times it.
func TestStandbysDoNotFeedAnOverload(t *testing.T) {
	race.Skip(t, race.LongModel)
	t.Parallel()
	scene := robbedScene{nodes: 24, load: 0.1, rush: 3}
	without := scene.run(1)
	scene.standbys = true
	m, with := scene.runModel(1)
	var before, first, later int
	for _, at := range m.standbysSent {
		switch since := at - time.Second - unevenStart; {
		case since < 0:
			before++
		case since < 100*time.Millisecond:
			first++
		default:
			later++
		}
	}
	t.Logf("standbys: %d before, %d in the first 100 ms, %d later. With: %v; without: %v", before, first, later, with, without)
	if before == 0 || later > with.requests/100 || len(with.waits) < len(without.waits)*98/100 || with.partial > without.partial {
		t.Fail()
	}
}

// BenchmarkStandbys takes a seed for each iteration. journal/standbys.md has the results.
func BenchmarkStandbys(b *testing.B) {
	for _, c := range []robbedScene{{load: 0.12}, {load: 0.12, zoneDown: true}, {load: 0.3}, {load: 0.5}} {
		for _, c.standbys = range []bool{false, true} {
			c.nodes = 300
			b.Run(fmt.Sprintf("zoneDown=%v/load=%v/standbys=%v", c.zoneDown, c.load, c.standbys), func(b *testing.B) { benchmarkSeeds(b, c.run) })
		}
	}
}
