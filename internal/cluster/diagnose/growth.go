package diagnose

import (
	"fmt"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func (d *description) growthProblems() {
	if growth := d.Map.LastGrowth(); !growth.Open() {
		d.out.Growing = true
		d.out.Problems = append(d.out.Problems, d.unfinished(growth))
		return
	}
	nodes := len(d.nodes(func(n api.NodeStatus) bool { return n.Up && n.State == shardmap.Active.String() }))
	if usable := shardmap.Copies * len(d.Map.Shards); nodes > usable {
		d.out.Problems = append(d.out.Problems, api.Problem{
			Severity: Notice,
			Message:  fmt.Sprintf("The shards can use only %d of the %d nodes, so the rest sit empty.", usable, nodes),
			Action:   fmt.Sprintf("To spread new lines over all of them, run: shardlight admin shards %d", min(nodes, shardmap.MaxShards)),
		})
	}
}

// unfinished says which nodes a growth is waiting for, and how to go on without them.
func (d *description) unfinished(growth shardmap.Growth) api.Problem {
	p := api.Problem{Severity: Notice, Message: fmt.Sprintf("The cluster is growing from %d to %d shards.", growth.Before, growth.After)}
	if unheard := d.Map.Unheard(); len(unheard) > 0 {
		p.Message += " " + Subject("node", unheard) + " must first report, since control lost its state."
		p.Action = "If a node is gone for good, run: shardlight admin end-recovery"
		return p
	}
	var awaited []string
	for _, id := range d.Map.GrowthAwaits(d.reports) {
		awaited = append(awaited, d.Map.Name(id))
	}
	if len(awaited) > 0 {
		p.Message += " " + Subject("node", awaited) + " must first be up, caught up and able to write, or be replaced."
		p.Action = "If a node is gone for good, add another, or run: shardlight admin remove NAME"
	}
	return p
}
