package sim

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	rarePaths = append(rarePaths, "a node is paused during a planned move")
	mutants = append(mutants,
		plant("a planned move passes through a pair", "cluster/placement/planner.go",
			"return s.Swap(r.surplusOf(s), ", "return s.Shrink(r.surplusOf(s), 0, "),
		plant("an entrant waits for every old member", "replication/replica/entering.go",
			"entrantPeers = 2", "entrantPeers = 3"),
	)
}

// pauseDuringMove drains a member, and pauses any node of the shard just as its
// membership changes. That is one fault, so every write and search must succeed.
func (o *ordeal) pauseDuringMove() {
	if !o.spare {
		return
	}
	o.servingSince = o.now
	before := o.shard().Epoch
	o.control.edit(func(m *shardmap.Map) { m.Nodes[o.a.id-1].State = shardmap.Draining })
	for end := o.now + healthyWithin; o.shard().Epoch == before && o.now < end && !o.stopped; {
		o.run(10 * time.Millisecond)
	}
	o.run(o.upTo(2 * planEvery))
	paused := o.nodes[pick(o.world, o.shard().Keepers())-1]
	o.tracef("FAULT pause, %s", paused.name)
	resume := paused.pause()
	for end := o.now + o.between(time.Second, 12*time.Second); o.now < end && !o.stopped; o.run(time.Second) {
		o.searchAll()
	}
	resume()
	o.expect("a node is paused during a planned move", func() bool {
		return !slices.ContainsFunc(o.control.layout.Shards, func(s shardmap.Shard) bool { return s.IsMember(o.a.id) })
	})
}

// searchAll asks some gateway to count every line, unless it is busy with an earlier question.
func (o *ordeal) searchAll() {
	g := pick(o.world, o.gateways)
	if g.run.searching == 0 {
		o.ask(o.everything("count"), g, o.turnPage)
	}
}
