package scatter

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

const never = time.Hour

// answer ends the search, with each node replying so long after it was asked. It returns the node that answered shard 0.
func (s *script) answer(takes func(*Node) time.Duration) *Node {
	for elapsed := ms; s.Open() > 0; elapsed += ms {
		s.until(elapsed)
		for i := range s.shards {
			attempts := slices.Clone(s.shards[i].attempts)
			if at := slices.IndexFunc(attempts, func(a attempt) bool { return s.now-a.start >= takes(a.node) }); at >= 0 {
				s.Replied(line.ShardID(i), attempts[at].serial, false, s.now)
				for _, a := range attempts {
					if takes(a.node) != never {
						a.node.Heard(min(a.start+takes(a.node), s.now+50*ms), true)
					}
				}
			}
		}
	}
	return s.shards[0].home
}

func TestTheSurvivorsShareADeadNodesSearches(t *testing.T) {
	fleet := new(Fleet)
	s := newScript(t, 3, fleet)
	quick := func(*Node) time.Duration { return ms }
	s.answer(quick)
	s.nodes[0][0].SetUp(false)
	served := map[string]int{}
	for range 100 {
		s.search(fleet)
		served[s.answer(quick).Name]++
	}
	if served["0b"] != 50 || served["0c"] != 50 {
		t.Errorf("served by %v", served)
	}
}

func TestOnlyANodeThatStaysFarSlowerIsReported(t *testing.T) {
	for _, test := range []struct {
		usual, own time.Duration
		slow       bool
	}{{8 * ms, 40 * ms, true}, {8 * ms, time.Second, true}, {20 * ms, 40 * ms, false}, {ms, 5 * ms, false}, {90 * ms, 90 * ms, false}} {
		fleet := new(Fleet)
		s := newScript(t, 12, fleet)
		node := s.nodes[0][0]
		run := func(own time.Duration) {
			for end := s.now + 20*time.Second; s.now < end; s.search(fleet) {
				s.answer(func(n *Node) time.Duration { return map[bool]time.Duration{true: own, false: test.usual}[n == node] })
				s.now += 50 * ms
			}
		}
		if run(test.own); node.Slow(s.now) != test.slow || s.nodes[0][1].Slow(s.now) {
			t.Errorf("%+v: slow is %v, and its fellow's %v", test, node.Slow(s.now), s.nodes[0][1].Slow(s.now))
		}
		if run(test.usual); node.Slow(s.now) {
			t.Errorf("%+v: it is still slow after it has recovered", test)
		}
	}
}

func TestANodeThatRunsOnlyNowAndThenIsReported(t *testing.T) {
	for period, slow := range map[time.Duration]bool{500 * ms: true, 20 * time.Second: false} {
		fleet := new(Fleet)
		s := newScript(t, 12, fleet)
		node, owed := s.nodes[0][0], 0
		for s.now < scriptStart+time.Minute {
			paused := s.now%period < 400*ms
			for ; !paused && owed > 0; owed-- {
				node.Heard(s.now, true)
			}
			if paused && s.shards[0].attempts[0].node == node {
				owed++
			}
			s.answer(func(n *Node) time.Duration {
				return map[bool]time.Duration{true: never, false: 4 * ms}[paused && n == node]
			})
			s.now += 5 * ms
			if s.now > scriptStart+15*time.Second && node.Slow(s.now) != slow {
				t.Fatalf("paused every %v: at %v, slow is %v", period, s.now-scriptStart, !slow)
			}
			s.search(fleet)
		}
	}
}
