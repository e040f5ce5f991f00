package sim

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// This is deadBesideFull, with a disk that cannot store even an epoch.
func TestEmptyNodesTakeOverFromADeadOneAndOneThatStoresNothing(t *testing.T) {
	known.Bug(t, "bug-dead-beside-a-disk-that-stores-nothing.md", func(t *testing.T) {
		simulate(t, func() {
			w := newWorld(0, func(p *plan) {
				*p = plan{
					weather: storm, nodes: 6, shards: 1, gateways: 1, policy: p.policy,
					hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1,
				}
			})
			defer w.close()
			w.awaitHealthy("the start")
			members := w.control.layout.Shards[0].Members
			o := &ordeal{world: w, a: w.nodes[members[0]-1], b: w.nodes[members[1]-1], ongoing: true}
			o.keepSending()
			defer raise(&o.a.broken)()
			o.kill(o.b)
			o.run(time.Second)
			o.expectWrites("a shard leaves a full member and a dead one")
			o.ongoing = false
			if w.violation != "" {
				t.Error(w.violation)
			}
		})
	})
}
