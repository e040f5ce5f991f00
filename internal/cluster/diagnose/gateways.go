package diagnose

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// silent names those of some listed gateways that are neither up nor removed.
func (d *description) silent(gateways []shardmap.Gateway, keep func(shardmap.Gateway) bool) []string {
	names := pick(gateways, func(g shardmap.Gateway) string { return g.Name }, func(g shardmap.Gateway) bool {
		up := slices.ContainsFunc(d.Gateways, func(o api.GatewayStatus) bool { return o.Up && o.Name == g.Name && o.Address == g.Address })
		return !up && (!g.Gone || g.Stopped) && keep(g)
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func startOrRemove(names []string) string {
	return "Start again. For one that has stopped for good, and is not just cut off, run: shardlight admin remove-gateway " + strings.Join(names, " ")
}

func (d *description) gatewayProblems() {
	unwitnessed := d.shards(func(s api.ShardStatus) bool {
		return slices.ContainsFunc(d.Map.Shards[s.Shard].Members, func(n shardmap.NodeID) bool { return d.reports[s.Shard][n].Unwitnessed })
	})
	const rebooted = " two replicas that rebooted together, so searches are partial until they hear from every gateway, and from control or every node."
	d.report(Critical, "shard", unwitnessed, "has"+rebooted, "each have"+rebooted, "")
	if d.Controller == "" {
		return
	}
	all := func(shardmap.Gateway) bool { return true }
	if names := d.silent(d.AwaitedByLoss, all); len(names) > 0 {
		const effect = " not heard of an accepted loss or a change of members, so those shards take no lines yet."
		d.report(Critical, "gateway", names, "has"+effect, "have"+effect, startOrRemove(names))
	} else if names := d.silent(d.Map.Gateways, func(g shardmap.Gateway) bool { return !g.Excused }); len(names) > 0 && len(unwitnessed) > 0 {
		d.report(Critical, "gateway", names, "is down, and replicas wait for it.", "are down, and replicas wait for them.", startOrRemove(names))
	} else {
		names := d.silent(d.Map.Gateways, func(g shardmap.Gateway) bool { return !g.Stopped })
		d.report(Notice, "gateway", names, "has gone silent.", "have gone silent.", startOrRemove(names))
	}
}
