package scatter

import (
	"sync"
	"testing"
	"time"
)

func TestAReturningNodeIsPassedOverWhileItWarms(t *testing.T) {
	var n Node
	n.SetUp(true)
	if cost := n.Cost(time.Second); cost != 0 {
		t.Fatalf("a first connection costs %v", cost)
	}
	n.SetUp(false)
	n.Cost(2 * time.Second)
	n.SetUp(true)
	const back = time.Minute
	for _, now := range []Time{back, back + avoidForReturning - 1} {
		if cost := n.Cost(now); cost <= costCold+costColder {
			t.Errorf("%v after its return it costs %v, so it would take work from a warm replica", now-back, cost)
		}
		n.refused(now - time.Second) // a shorter penalty must not end this one
	}
	if cost := n.Cost(back + avoidForReturning); cost != 0 {
		t.Errorf("once warm it costs %v", cost)
	}
}

// A node's replies come on two connections at once: its own, and a relay's.
func TestRepliesOnTwoConnectionsLeaveNoSilence(t *testing.T) {
	nodes := make([]Node, 100_000)
	for range 20 {
		for i := range nodes {
			nodes[i].asked(time.Minute)
			nodes[i].asked(time.Minute)
			if silence := nodes[i].Silence(time.Minute); silence != 0 {
				t.Fatalf("a node that has just been asked has been silent for %v", silence)
			}
		}
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() {
				for i := range nodes {
					nodes[i].Heard(time.Second, true)
				}
			})
		}
		readers.Wait()
		for i := range nodes {
			if silence := nodes[i].Silence(time.Hour); silence != 0 {
				t.Fatalf("a node that owes nothing has been silent for %v", silence)
			}
		}
	}
}
