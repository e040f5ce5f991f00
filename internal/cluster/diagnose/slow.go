package diagnose

import (
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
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

func (d *description) sickNodeProblems() {
	upAnd := func(is func(*shardmap.Node) bool) []string {
		return d.nodes(func(n api.NodeStatus) bool { return n.Up && is(d.Map.NodeNamed(n.Name)) })
	}
	if isolated := upAnd(func(n *shardmap.Node) bool { return n.Quarantine == shardmap.Isolated }); len(isolated) > 0 {
		d.report(Warning, "node", isolated, "is quarantined, since peers cannot connect to it.", "are quarantined, since peers cannot connect to them.",
			"They cannot reach "+d.Map.NodeNamed(isolated[0]).Address+". Mend the network, open the port, or correct --advertise. A node returns by itself once it and all others can connect.")
	}
	d.report(Warning, "node", upAnd(func(n *shardmap.Node) bool { return n.Quarantine == shardmap.SlowSearches }),
		"is quarantined, since it was far slower than the others.", "are quarantined, since they were far slower than the others.",
		"Mend or replace the machine. A node takes replicas again when it restarts, or after an hour.")
	d.report(Warning, "node", upAnd(func(n *shardmap.Node) bool {
		return n.Quarantine == shardmap.NoQuarantine && slices.Contains(d.LateNodes, n.ID)
	}),
		"is far slower than the others, so searches go around it.", "are far slower than the others, so searches go around them.",
		"Check the machine's processors and network.")
}
