package admit

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// ask has a payer's search arrive from one of its addresses.
func (s *script) ask(now Time, payer string, address int) *Search[string] {
	search := &Search[string]{Owner: payer, Request: Request{
		Flow: fair.Flow{Caller: payer + "@" + strconv.Itoa(address)}, Payer: payer, Assured: payer == "alerts", Shards: s.shards, Arrival: now, Patience: 500 * ms,
	}}
	s.Arrive(now, search)
	return search
}

// complete ends a search that has cost so much.
func (s *script) complete(now Time, search *Search[string], cost time.Duration) {
	s.Worked(search, cost)
	s.Finish(now, search, true)
	s.Leave(now, search)
}

// reportHeavyWork has the nodes report a backlog, none of which is light.
func (s *script) reportHeavyWork(d time.Duration) {
	s.gate.read = func(Time) msg.Backlog { return msg.Backlog{d, d, d} }
}

func TestOnlyALightPayerPassesTheBacklogOfAHeavyOne(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.complete(0, s.ask(0, "known", 0), ms)
	s.Heavy(0, s.ask(0, "flood", 0))
	s.expect("known", "flood")

	s.reportHeavyWork(200 * ms)
	s.ask(time.Second, "flood", 1)
	s.ask(time.Second, "new", 0)
	s.expect("new")

	s.reportHeavyWork(time.Second)
	s.ask(time.Second+readEvery, "newer", 0)
	s.ask(time.Second+readEvery, "alerts", 0)
	s.expect("alerts")
	for range 20 {
		s.ask(time.Second+readEvery, "known", 0)
	}
	if started := len(s.Decisions()); started != int(lightAllowance/leastCost) {
		t.Errorf("%d searches of one light payer started", started)
	}
}

func TestSlowSearchesOfAHeavyPayerLeaveTheWindowToLightOnes(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.complete(0, s.ask(0, "known", 0), ms)
	for address := range 8 {
		s.Heavy(0, s.ask(0, "flood", address))
	}
	s.Decisions()
	s.window.searches = minSearches
	s.ask(ms, "flood", 8)
	s.ask(ms, "known", 0)
	s.ask(ms, "known", 0)
	s.expect("known", "known")
}

// Each payer keeps 40 searches waiting, and they start one at a time.
func TestPayersShareByMeasuredCostHoweverManyAddressesTheyHave(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	costs := map[string]time.Duration{"one address": 5 * ms, "many addresses": 5 * ms, "costly": 15 * ms}
	addresses := map[string]int{"one address": 1, "many addresses": 20, "costly": 1}
	s.reportHeavyWork(time.Hour)
	for i := range 40 {
		for _, payer := range []string{"one address", "many addresses", "costly"} {
			s.ask(0, payer, i%addresses[payer])
		}
	}
	worked := map[string]time.Duration{}
	for i := range 3000 {
		next := s.queue.Peek(nil)
		s.queue.Serve(next)
		s.start(0, next.Value)
		s.Heavy(0, next.Value)
		payer := next.Value.Payer
		worked[payer] += costs[payer]
		s.Worked(next.Value, costs[payer])
		s.Finish(0, next.Value, true)
		s.ask(0, payer, i%addresses[payer])
		s.Leave(0, next.Value)
	}
	for payer, own := range worked {
		if share := float64(own) / float64(worked["one address"]); share < 0.75 || share > 1.33 {
			t.Errorf("%s had %.2f times the work of one address", payer, share)
		}
	}
}

func TestOnePayersCostlySearchesDoNotMakeAnothersSeemCostly(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.complete(0, s.ask(0, "engineer", 0), ms)
	for range 100 {
		s.complete(0, s.ask(0, "flood", 0), time.Second)
	}
	if own, floods := s.ask(0, "engineer", 0).Expected, s.ask(0, "flood", 0).Expected; own != ms || floods < 500*ms {
		t.Errorf("the engineer's search is expected to cost %v, and the flood's %v", own, floods)
	}
}

func TestAlertRulesKeepTheirPatienceInALastingOverload(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.report(time.Second, time.Second, time.Second)
	now := Time(0)
	for i := range 20 {
		search := s.ask(now, "engineer "+strconv.Itoa(i), 0)
		now += search.Patience
		s.Overdue(now, search)
		s.Leave(now, search)
	}
	s.Decisions()
	engineer, alert := s.ask(now, "engineer", 0), s.ask(now, "alerts", 0)
	if engineer.Patience != 25*ms || alert.Patience != 500*ms || s.queue.Peek(nil).Value != alert {
		t.Errorf("an engineer waits for %v, a rule for %v, and %s is first", engineer.Patience, alert.Patience, s.queue.Peek(nil).Value.Owner)
	}
}

func TestIdlePayersAreForgotten(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	for i := range 10_000 {
		now := Time(i) * time.Minute
		s.complete(now, s.ask(now, strconv.Itoa(i), 0), ms)
		s.Decisions()
	}
	if known := len(s.payers.byName); known > 200 {
		t.Errorf("%d payers are remembered", known)
	}
}

func TestOneCostlySearchDoesNotHoldUpItsPayersCheapOnes(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.complete(0, s.ask(0, "engineer", 0), ms)
	costly := Kind{Range: 9}
	s.costs.observe(costly, "engineer", time.Second)
	s.Arrive(0, &Search[string]{Owner: "costly", Request: Request{Flow: fair.Flow{Caller: "engineer@0"}, Payer: "engineer", Kind: costly, Shards: 3}})
	s.expect("engineer", "costly")
	s.reportHeavyWork(time.Second)
	s.ask(time.Second, "engineer", 0)
	s.expect("engineer")
}

// The flood fills the machines where no node sees a queue, as in their kernels. So every search is slow, and the window is the limit.
func TestAFloodThatSlowsEverySearchGetsNoneOfALightPayersRefused(t *testing.T) {
	const takes, floodFrom, end = 400 * ms, time.Second, 10 * time.Second
	s := newScript(t, 36, 1<<20)
	var open []*Search[string]
	refused := map[string]int{}
	for now := Time(0); now < end; now += ms {
		if now%(25*ms) == 0 {
			open = append(open, s.ask(now, "light", 0))
		}
		if now >= floodFrom && now%(4*ms) == 0 {
			open = append(open, s.ask(now, "flood", 0))
		}
		open = slices.DeleteFunc(open, func(search *Search[string]) bool {
			switch {
			case search.running && (now < floodFrom || now-search.started >= takes):
				s.complete(now, search, ms/4)
			case !search.running && now >= search.Arrival+search.Patience && s.Overdue(now, search) == 0:
				refused[search.Payer]++
				s.Leave(now, search)
			}
			return search.payer == nil
		})
		s.Decisions()
	}
	if refused["light"] > 0 || refused["flood"] < 1000 {
		t.Errorf("refused: %v", refused)
	}
}

func TestAPayerIsMinorByWhatItAsksForBesideTheOthers(t *testing.T) {
	var all demands
	var script, engineer demand
	if all.add(0, &engineer, leastCost) {
		t.Error("the only payer is minor")
	}
	for i := range 100 {
		if all.add(Time(i)*ms, &script, leastCost) {
			t.Fatalf("the script is minor at its search %d", i)
		}
	}
	if !all.add(100*ms, &engineer, leastCost) || all.add(100*ms, &engineer, time.Second) {
		t.Error("the engineer is minor until it asks for more than the script")
	}
	if !all.add(time.Second, new(demand), leastCost) || all.add(time.Minute, new(demand), leastCost) {
		t.Error("a newcomer is minor until the others are forgotten")
	}
}

func TestAMinorPayerOutwaitsOneNodesWordThatItIsHeavy(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.complete(0, s.ask(0, "engineer", 0), ms)
	s.Heavy(0, s.ask(0, "flood", 0))
	s.reportHeavyWork(time.Second)
	now := readEvery
	for ; now < time.Second; now += 10 * ms {
		refused := s.ask(now, "flood", 0)
		s.Overdue(now, refused)
		s.Leave(now, refused)
	}
	s.Heavy(now, s.ask(now, "engineer", 0))
	s.Decisions()

	flood, engineer := s.ask(now, "flood", 0), s.ask(now, "engineer", 0)
	s.expect()
	if flood.Patience != 25*ms || engineer.Patience != 500*ms {
		t.Errorf("the flood waits for %v, and the engineer for %v", flood.Patience, engineer.Patience)
	}
	s.Tick(now + 100*ms)
	s.expect("engineer")
}
