package script

import (
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

type members = []*rig.Member

func (d *Director) nodes() members    { return rig.With(rig.Node, d.Members) }
func (d *Director) gateways() members { return rig.With(rig.Gateway, d.Members) }
func (d *Director) controls() members { return rig.With(rig.Control, d.Members) }

func (d *Director) named(names ...string) members {
	return slices.DeleteFunc(slices.Clone(d.Members), func(m *rig.Member) bool { return !slices.Contains(names, m.Name) })
}

func without(all, some members) members {
	return slices.DeleteFunc(slices.Clone(all), func(m *rig.Member) bool { return slices.Contains(some, m) })
}

// some picks n members at random.
func (d *Director) some(n int, from members) members {
	from = slices.Clone(from)
	d.r.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:n]
}

// replicas returns the nodes of one shard, in any order.
func (d *Director) replicas() members {
	all := d.named(pick(d.r, d.status.Shards...).Replicas...)
	return d.some(len(all), all)
}

// ridesOut reports whether every shard has two replicas beside the victims, or one and its arbiter.
func (d *Director) ridesOut(victims members) bool {
	return !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
		return len(without(d.named(append(slices.Clip(s.Replicas), s.Arbiter)...), victims)) < 2
	})
}

// A target picks the victims of a harm.
type target struct {
	name string
	pick func(*Director) members
}

var (
	oneNode  = target{"node", func(d *Director) members { return d.replicas()[:1] }}
	twoNodes = target{"two-nodes", func(d *Director) members { return d.replicas()[:2] }}
	zone     = target{"zone", func(d *Director) members {
		name := d.replicas()[0].Zone
		return slices.DeleteFunc(d.nodes(), func(m *rig.Member) bool { return m.Zone != name })
	}}
	// site is a zone with a gateway and a control member in it.
	site = target{"site", func(d *Director) members {
		return slices.Concat(zone.pick(d), oneGateway.pick(d), oneControl.pick(d))
	}}
	allButOneNode = target{"all-but-one-node", func(d *Director) members { return d.some(len(d.nodes())-1, d.nodes()) }}
	allNodes      = target{"all-nodes", (*Director).nodes}
	oneGateway    = target{"gateway", func(d *Director) members { return d.some(1, d.gateways()) }}
	allGateways   = target{"all-gateways", (*Director).gateways}
	// oneControl is the controller two times in three.
	oneControl     = target{"control", func(d *Director) members { return pick(d.r, d.named(d.status.Controller), d.some(1, d.controls())) }}
	twoControls    = target{"two-controls", func(d *Director) members { return d.some(2, d.controls()) }}
	allControls    = target{"all-controls", (*Director).controls}
	controlAndNode = target{"all-controls-and-node", func(d *Director) members { return append(d.controls(), oneNode.pick(d)...) }}
	everything     = target{"everything", func(d *Director) members { return d.Members }}
)
