package shardmap

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// This model explores every order of events while one shard grows to two. It uses the real
// Map's transitions, with abstract replicas. Its one keyed batch hashes to the new shard.
//
// A gateway may act on any map that was ever published, at any time, which also stands for
// every delayed write. Control may lift its first fence. One disk may be put back to its start.
// The model assumes that control has dropped a node's report before that node runs on an older disk.

// growthRule is a safety rule that an exploration leaves out.
type growthRule string

const (
	allRules       growthRule = ""
	refuseStale    growthRule = "a fenced replica refuses keyed batches from an earlier map"
	refuseUntold   growthRule = "a replica that no peer has answered refuses keyed batches"
	surveyProven   growthRule = "only a proven member surveys"
	surveyAll      growthRule = "every node with the shard's files surveys"
	surveyAnew     growthRule = "a survey counts only for the fence that it was made in"
	keepSurveyed   growthRule = "surveyed times keep their old home"
	waitWhileFence growthRule = "a gateway holds keyed batches that are dated after a fence"
	tellOfShards   growthRule = "a fenced replica tells a search of the new shards"
)

// published is a map, with those before it. Equal histories share one.
type published struct {
	*Map
	earlier *published
	later   map[string]*published
}

func (p *published) then(name string, change func(*Map)) *published {
	if p.later[name] == nil {
		m := p.Clone()
		change(m)
		m.Version++
		p.later[name] = &published{Map: m, earlier: p, later: map[string]*published{}}
	}
	return p.later[name]
}

func (p *published) old() Shard { return p.Shards[0] }

type modelReplica struct {
	config *published
	holds  bool
	// After a rollback, unpulled has a bit for each peer that has yet to answer.
	unpulled uint8
	survey   modelSurvey // as control last heard it
}

// modelSurvey is the part of a Report that matters here. Its epoch is 0 if there has been none.
type modelSurvey struct {
	epoch Epoch
	found bool
}

type growthState struct {
	latest     *published
	replicas   [Copies]modelReplica
	onNewShard bool
	rolledBack bool
}

type growthModel struct {
	without   growthRule
	batchTime int64
	first     *published
}

// growthVisit takes an event, and the state that it leads to.
type growthVisit func(event growthEvent, next growthState)

// growthEvent is something that a node did, or else control or the new shard. Most have a number, such as a map's.
type growthEvent struct {
	node   int
	what   string
	number int
}

func (e growthEvent) String() string {
	text := e.what
	if e.node != 0 {
		text = fmt.Sprintf("n%d %s", e.node, text)
	}
	if e.number != 0 {
		text += fmt.Sprint(" ", e.number)
	}
	return text
}

const allPeers = 1<<Copies - 1

func (g growthModel) control(s growthState, visit growthVisit) {
	publish := func(name string, change func(*Map)) {
		next := s
		next.latest = s.latest.then(name, change)
		visit(growthEvent{what: "control " + name}, next)
	}
	growth := s.latest.LastGrowth()
	switch {
	case growth.Open():
	case growth.Forming():
		publish("has the new shard searched", (*Map).SearchNewShards)
	case !growth.Fenced():
		from := 10 * int64(growth.Step+1) // 20, and then 40
		publish(fmt.Sprint("fences from ", from), func(m *Map) { m.FenceOldShards(from) })
	default:
		if growth.Step == 2 {
			publish("lifts the fence", (*Map).SearchNewShards)
		}
		kept, done := s.latest.Surveyed([]Reports{g.reports(s)})
		if g.without == keepSurveyed {
			kept = nil
		}
		if done {
			publish(fmt.Sprint("opens, keeping ", kept), func(m *Map) { m.OpenNewShards(kept) })
		}
	}
}

func (g growthModel) reports(s growthState) Reports {
	reports := Reports{}
	for i, r := range s.replicas {
		report := Report{Epoch: r.survey.epoch, Surveyed: r.survey.epoch != 0}
		if r.survey.found {
			report.Ahead.Add(g.batchTime)
		}
		if g.without == surveyAnew {
			report.Epoch = s.latest.old().Epoch
		}
		reports[NodeID(i+1)] = report
	}
	if g.without == surveyAll {
		reports[Copies] = reports[1]
	}
	return reports
}

// send is a gateway's attempt by one map.
func (g growthModel) send(s growthState, by *published, visit growthVisit) {
	homes, decided := by.HomesFor(g.batchTime)
	if !decided && g.without != waitWhileFence {
		return
	}
	if homes == 2 {
		s.onNewShard = true
		visit(growthEvent{0, "the new shard takes the batch, sent by map", int(by.Version)}, s)
		return
	}
	for i, r := range s.replicas {
		stale := by.GrowthStep() < r.config.old().Fence.Step && g.without != refuseStale
		untold := r.unpulled == allPeers&^(1<<i) && g.without != refuseUntold
		if !stale && !untold {
			next := s
			next.replicas[i].holds = true
			visit(growthEvent{i + 1, "takes the batch, sent by map", int(by.Version)}, next)
		}
	}
}

func (g growthModel) replica(s growthState, i int, visit growthVisit) {
	r := s.replicas[i]
	become := func(what string, number int, changed modelReplica) {
		next := s
		next.replicas[i] = changed
		visit(growthEvent{i + 1, what, number}, next)
	}
	for p := s.latest; p != r.config; p = p.earlier {
		changed := r
		changed.config = p
		become("gets map", int(p.Version), changed)
	}
	fence := r.config.old().Fence
	if fence.SurveyFrom != 0 && (r.unpulled == 0 || g.without == surveyProven) {
		changed := r
		changed.survey = modelSurvey{fence.Epoch, r.holds && g.batchTime >= fence.SurveyFrom}
		become("surveys", 0, changed)
	}
	for j, peer := range s.replicas {
		if j == i {
			continue
		}
		changed := r
		changed.holds, changed.unpulled = r.holds || peer.holds, r.unpulled&^(1<<j)
		if peer.config.old().Epoch > r.config.old().Epoch {
			changed.config = peer.config
		}
		become("pulls from node", j+1, changed)
	}
	if !s.rolledBack {
		s.rolledBack = true
		become("is rolled back", 0, modelReplica{config: g.first, unpulled: allPeers &^ (1 << i)})
	}
}

// violation says which promise a state breaks, or returns "".
func (g growthModel) violation(s growthState) string {
	if s.onNewShard && slices.ContainsFunc(s.replicas[:], func(r modelReplica) bool { return r.holds }) {
		return "the batch is on both shards"
	}
	// A barrier gives both of its ends the later epoch, so a search hears of the new shard from either.
	silent := 0
	for _, r := range s.replicas {
		if r.unpulled == 0 && (r.config.old().Fence.Shards < 2 || g.without == tellOfShards) {
			silent++
		}
	}
	if s.latest.Written() == 2 && silent >= 2 {
		return "a gateway with the first map gets a complete answer without the new shard"
	}
	return ""
}

// explore returns the number of states, the number in which the new shard has the batch, and a shortest counterexample or "".
func (g growthModel) explore() (states, moved int, counterexample string) {
	type arrival struct {
		from  growthState
		event growthEvent
	}
	start := growthState{latest: g.first.then("adds a shard", func(m *Map) { m.BeginGrowth([]Shard{{ID: 1}}) })}
	for i := range start.replicas {
		start.replicas[i].config = g.first
	}
	seen, queue := map[growthState]arrival{start: {}}, []growthState{start}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if broken := g.violation(s); broken != "" {
			events := []string{broken}
			for ; s != start; s = seen[s].from {
				events = append(events, seen[s].event.String())
			}
			slices.Reverse(events)
			return len(seen), moved, strings.Join(events, "; ")
		}
		if s.onNewShard {
			moved++
		}
		visit := func(event growthEvent, next growthState) {
			if _, known := seen[next]; !known {
				seen[next], queue = arrival{s, event}, append(queue, next)
			}
		}
		g.control(s, visit)
		for by := s.latest; by != nil; by = by.earlier {
			g.send(s, by, visit)
		}
		for i := range s.replicas {
			g.replica(s, i, visit)
		}
	}
	return len(seen), moved, ""
}

func newGrowthModel(without growthRule, batchTime int64) growthModel {
	m := &Map{Version: 1, Shards: []Shard{{Epoch: 2, Members: []NodeID{1, 2, 3}}}}
	return growthModel{without, batchTime, &published{Map: m, later: map[string]*published{}}}
}

// The batch is dated between the two fences' times, or after both.
func TestNoOrderOfEventsBreaksAGrowth(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, batchTime := range []int64{30, 50} {
		t.Run(fmt.Sprint(batchTime), func(t *testing.T) {
			t.Parallel()
			states, moved, counterexample := newGrowthModel(allRules, batchTime).explore()
			if counterexample != "" || moved == 0 {
				t.Errorf("the new shard has the batch in %d states: %s", moved, counterexample)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestAGrowthNeedsEachOfItsRules(t *testing.T) {
	race.Skip(t, race.LongModel)
	for _, rule := range []growthRule{refuseStale, refuseUntold, surveyProven, surveyAll, surveyAnew, keepSurveyed, waitWhileFence, tellOfShards} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			_, _, counterexample := newGrowthModel(rule, 50).explore()
			if counterexample == "" {
				t.Error("nothing goes wrong without it")
			}
			t.Log(counterexample)
		})
	}
}
