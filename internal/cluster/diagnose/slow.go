package diagnose

import (
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// slowProblems names the working shards that hold searches up, and their nodes.
func (d *description) slowProblems() {
	holders := map[string]bool{}
	var shards []int
	for _, s := range d.out.Shards {
		if !s.Available || !slices.Contains(d.SlowShards, line.ShardID(s.Shard)) {
			continue
		}
		shards = append(shards, s.Shard)
		for _, n := range d.Map.Shards[s.Shard].Members {
			holders[d.Map.Name(n)] = true
		}
	}
	nodes := d.nodes(func(n api.NodeStatus) bool { return holders[n.Name] })
	if len(nodes) == 0 {
		return
	}
	d.report(Warning, "shard", d.shards(func(s api.ShardStatus) bool { return slices.Contains(shards, s.Shard) }),
		"keeps answering searches far later than the others.", "keep answering searches far later than the others.",
		"Check the processors and disks of "+lower(Subject("node", nodes))+". To move a node's shards, run: shardlight admin drain NODE")
}

func (d *description) slowGatewayProblems() {
	var names []string
	for _, g := range d.Gateways {
		if g.Slow {
			names = append(names, g.Name)
		}
	}
	d.report(Warning, "gateway", names, "is far slower than the others, and leaves searches to them.", "are far slower than the others, and leave searches to them.",
		"Check the machine's processors and network. A gateway returns by itself once it keeps up.")
}
