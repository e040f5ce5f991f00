package scatter

import (
	"testing"
	"time"
)

func TestAReturningNodeIsPassedOverWhileItWarms(t *testing.T) {
	var n Node
	n.SetUp(true)
	if cost := n.cost(time.Second); cost != 0 {
		t.Fatalf("a first connection costs %v", cost)
	}
	n.SetUp(false)
	n.cost(2 * time.Second)
	n.SetUp(true)
	const back = time.Minute
	for _, now := range []Time{back, back + shunForReturning - 1} {
		if cost := n.cost(now); cost <= costCold+costColder {
			t.Errorf("%v after its return it costs %v, so it would take work from a warm replica", now-back, cost)
		}
		n.refused(now - time.Second) // a shorter shun must not end this one
	}
	if cost := n.cost(back + shunForReturning); cost != 0 {
		t.Errorf("once warm it costs %v", cost)
	}
}
