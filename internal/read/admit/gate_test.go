package admit

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// report has the nodes report a backlog from now on.
func (s *script) report(backlog ...time.Duration) {
	s.gate.read = func(Time) msg.Backlog { return msg.Backlog(backlog) }
	s.lightGate.read = s.gate.read
}

func TestTheGatesExample(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	for range 5 {
		s.arrive(0, "", scriptFlow, 1)
	}
	s.Decisions()
	s.report(90*ms, 90*ms, 90*ms)
	for _, name := range []string{"sixth", "seventh", "eighth"} {
		s.arrive(time.Second, name, scriptFlow, 1)
	}
	s.expect("sixth", "seventh")
	s.arrive(time.Second, "engineer", engineerFlow, 1)
	s.expect("engineer")
	s.report(75*ms, 75*ms, 75*ms)
	s.Tick(s.NextTick())
	s.expect("eighth")
}

func TestCostlySearchesWaitWhileCheapOnesPass(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	arriveCostly := func(now Time, name string, timeout time.Duration) *Search[string] {
		search := &Search[string]{Owner: name, Request: Request{Flow: scriptFlow, Kind: Kind{Range: 9}, Shards: 3, Arrival: now, Patience: timeout / 4, Timeout: timeout}}
		s.Arrive(now, search)
		return search
	}
	s.report(0, 0, time.Second)
	first := arriveCostly(0, "first", 2*time.Second)
	s.expect("first")
	s.Worked(first, 200*ms)
	arriveCostly(200*ms, "patient", time.Minute)
	arriveCostly(200*ms, "hurried", 2*time.Second)
	s.arrive(200*ms, "cheap", scriptFlow, 1)
	s.expect("patient", "cheap")
}

func TestALastingOverloadIsRefusedSoonerAndThenForgotten(t *testing.T) {
	s := newScript(t, 3, 1<<20)
	s.report(time.Second, time.Second, time.Second)
	var now, waited time.Duration
	for i := range 20 {
		search := s.arrive(now, "", scriptFlow, 1)
		waited = search.Patience
		if i == 0 && waited != 500*ms {
			t.Errorf("the first waited %v", waited)
		}
		now += waited
		s.Overdue(now, search)
		s.expect("-")
	}
	if later := s.arrive(now+2*excessLasts, "", scriptFlow, 1); waited != 25*ms || later.Patience != 500*ms {
		t.Errorf("the last waited %v, and a later one would wait %v", waited, later.Patience)
	}
}

func TestAWaitThatTheGateAllowsDoesNotShrinkTheWindow(t *testing.T) {
	for backlog, shrinks := range map[time.Duration]bool{0: true, 100 * ms: false} {
		s := newScript(t, 600, 1<<30)
		s.fillWindow()
		s.report(backlog, backlog, backlog)
		s.Tick(readEvery)
		for s.holders.Len() > firstSearches/2 {
			s.window.searches = min(s.window.searches, float64(s.holders.Len())) // It stays full.
			s.Finish(300*ms, s.holders.Front().Value.(*Search[string]), true)
		}
		if shrunk := s.window.shrunk != 0; shrunk != shrinks {
			t.Errorf("with a backlog of %v, searches of 300 ms shrank the window: %v", backlog, shrunk)
		}
	}
}
