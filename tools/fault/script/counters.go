package script

import "github.com/shardlight/shardlight/tools/fault/rig"

// largeFrom is the fewest nodes with which gateways race their last shards.
const largeFrom = 24

// mechanisms names the counters that show which rarer paths a large cluster's round has taken.
var mechanisms = []struct {
	role rig.Role
	name string
}{
	{rig.Gateway, "search_shard_requests_total"},
	{rig.Gateway, "search_hedges_total"},
	{rig.Gateway, "search_shared_total"},
	{rig.Gateway, "ingest_diverted_batches_total"},
	{rig.Node, "relayed_requests_total"},
	{rig.Node, "replica_appeals_total"},
	{rig.Node, "replica_repaired_bytes_total"},
}

// counters has, by name, each member's last reading, and the sum of what all have counted.
// That sum lacks what a process counted between its last reading and its end.
type counters struct {
	last  map[string]map[*rig.Member]float64
	total map[string]float64
}

func (d *Director) readCounters() {
	if d.Nodes < largeFrom {
		return
	}
	c := &d.counters
	if c.last == nil {
		c.last, c.total = map[string]map[*rig.Member]float64{}, map[string]float64{}
	}
	for _, counter := range mechanisms {
		values := d.metric(counter.role, "shardlight_"+counter.name)
		for m, value := range values {
			if last := c.last[counter.name][m]; value >= last { // Otherwise it has restarted.
				value -= last
			}
			c.total[counter.name] += value
		}
		c.last[counter.name] = values
	}
}

func (d *Director) reportCounters() {
	for _, counter := range mechanisms {
		if total, read := d.counters.total[counter.name]; read {
			d.figure("%s: about %.0f", counter.name, total)
		}
	}
}
