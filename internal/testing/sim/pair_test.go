package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
)

// pairOrdeal runs f on a shard of three nodes with no spare, once control has dropped a, which was killed.
func pairOrdeal(t *testing.T, f func(o *ordeal)) {
	script(t, func(w *world) {
		w.plan.policy = placement.DefaultPolicy
		w.control.planner = placement.NewPlanner(w.plan.policy)
		w.awaitHealthy("the start")
		o := &ordeal{world: w, a: w.nodes[0], b: w.nodes[1], ongoing: true}
		o.keepSending()
		o.dropFirst()
		f(o)
		o.ongoing = false
	})
}

func (o *ordeal) dropFirst() {
	o.kill(o.a)
	o.expect("a killed node is dropped", func() bool { return !o.shard().IsMember(o.a.id) })
	o.run(time.Second)
}

func TestADroppedNodeStandsInForASecondThatIsAway(t *testing.T) {
	for _, overlap := range []time.Duration{0, 5 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint(overlap), func(t *testing.T) {
			pairOrdeal(t, func(o *ordeal) {
				o.kill(o.b)
				o.run(overlap)
				o.startNode(o.a)
				o.expectWrites("a dropped node stands in for another")
			})
		})
	}
}

func TestOneOfAPairIsRebuiltWhileTheDroppedNodeIsAway(t *testing.T) {
	pairOrdeal(t, func(o *ordeal) {
		o.kill(o.b)
		o.run(5 * time.Second)
		o.replaceDisk(o.b)
		o.expectWrites("one of a pair is rebuilt from the other")
	})
}

func TestOneOfAPairRebootsAlongWithTheController(t *testing.T) {
	pairOrdeal(t, func(o *ordeal) {
		o.cutPower(o.b)
		o.control.die(false)
		o.run(5 * time.Second)
		o.startControl()
		o.startNode(o.b)
		o.expectWrites("one of a pair reboots along with the controller")
	})
}
