package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// addShards begins a growth, which later ticks finish.
func addShards(c *controller, d *draft, request api.AdminRequest) (string, error) {
	m, total := d.read(), request.Shards
	switch {
	case total < 1 || total > MaxShards:
		return "", badRequest{fmt.Errorf("a cluster has 1 to %d shards", MaxShards)}
	case total < len(m.Shards):
		return "", fmt.Errorf("the cluster has %d shards, and that number never falls", len(m.Shards))
	case total == len(m.Shards):
		return fmt.Sprintf("The cluster already has %d shards. Nothing was changed.", total), nil
	case !m.LastGrowth().Open():
		return "", fmt.Errorf("the cluster is still growing to %d shards; `shardlight status` says what that waits for", len(m.Shards))
	case len(m.Unheard()) > 0 || c.roster.mostlySilent || c.isBehind():
		return "", errors.New("control has yet to hear from nodes that may know of more shards; `shardlight status` names them")
	}
	for _, id := range m.Unchecked() {
		if m.Node(id).Down {
			return "", diagnose.UncheckedError(m.Name(id))
		}
	}
	view := c.roster.view()
	view.Map = m
	added, err := placement.Added(view, total)
	if err != nil {
		return "", err
	}
	nodes := map[shardmap.NodeID]bool{}
	for _, s := range added {
		for _, n := range s.Members {
			nodes[n] = true
		}
	}
	change := fmt.Sprintf("from %d to %d, with the new ones on %d nodes", len(m.Shards), total, len(nodes))
	if !request.Confirm {
		return "", unconfirmed("this raises the number of shards %s. New lines spread over all of them, and stored lines stay where they are. "+
			"Every search asks every shard, and the number never falls", change)
	}
	d.edit().BeginGrowth(added)
	return "Raising the number of shards " + change + ".", nil
}

// fenceLate fences the shards that a growth has passed by, since they started over on a map that lacked it.
func (c *controller) fenceLate(d *draft) {
	for i := range d.read().Shards {
		if m := d.read(); m.MissedGrowth(&m.Shards[i], d.base) {
			d.edit().Shards[i] = m.FenceLate(m.Shards[i], c.newDoubt("").Until)
		}
	}
}

// noteUnsurveyed has counts look for second copies of the lines on a lost disk that is back.
func (c *controller) noteUnsurveyed(d *draft) {
	for i, reports := range c.roster.reports[:min(len(c.roster.reports), len(d.read().Shards))] {
		if s, changed := d.read().NoteUnsurveyed(d.read().Shards[i], reports); changed {
			d.edit().Shards[i] = s
		}
	}
}

// advanceGrowth takes an unfinished growth one stage further, if that is due.
func (c *controller) advanceGrowth(d *draft) {
	if d.read().LastGrowth().Open() || c.isBehind() {
		return
	}
	clock, known := c.roster.medianClock()
	if !known {
		clock = time.Now().UnixNano()
	}
	change := c.grower.Step(d.read(), c.roster.reports, c.roster.now, clock)
	if change == nil {
		return
	}
	// No line may go to the new shards while a gateway could flush or back up without them.
	searches := func(beat *msg.Heartbeat) bool { return c.known[beat.CommonSum] >= d.base.Version }
	if g := d.read().LastGrowth(); g.Forming() || g.Fenced() || c.roster.awaitedBy(searches) == nil {
		change(d.edit())
	}
}
