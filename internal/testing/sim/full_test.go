package sim

import (
	"slices"
	"testing"
	"time"
)

func init() {
	rarePaths = append(rarePaths, "a node restarts beside a disk that stores nothing", "a shard leaves a full member and a dead one")
	mutants = append(mutants,
		plant("a disk that stores nothing serves no pull", "replication/replica/respond.go",
			"(r.proven || r.isGivenUp()) && !r.stored() && (", "false && !r.stored() && ("),
		plant("a dead member stays beside a full one", "cluster/placement/fulldisks.go",
			"\treturn unproven[0]\n", "\treturn 0\n"),
	)
}

// expectWrites waits until the shard has saved one more batch.
func (o *ordeal) expectWrites(path string) {
	before := len(o.acks)
	o.expect(path, func() bool {
		return slices.ContainsFunc(o.acks[before:], func(a ack) bool { return a.shard == o.id })
	})
}

// restartBesideFull restarts one member before control has dropped another, whose disk stores nothing.
func (o *ordeal) restartBesideFull() {
	defer raise(&o.a.broken)()
	o.kill(o.b)
	o.run(o.between(time.Second, 5*time.Second))
	o.startNode(o.b)
	o.expectWrites("a node restarts beside a disk that stores nothing")
}

// deadBesideFull takes two members out at once: one for good, and one for writes.
func (o *ordeal) deadBesideFull() {
	if !o.spare {
		return
	}
	defer o.fillBeyondReserve(o.a)()
	o.kill(o.b)
	o.run(time.Second)
	o.expectWrites("a shard leaves a full member and a dead one")
}

func TestANodeIsProvenBesideADiskThatStoresNothing(t *testing.T) {
	script(t, func(w *world) {
		w.awaitHealthy("the start")
		o := &ordeal{world: w, a: w.nodes[0], b: w.nodes[1], ongoing: true}
		o.keepSending()
		o.restartBesideFull()
		o.ongoing = false
	})
}
