package diagnose

import (
	"fmt"
	"maps"
	"slices"
)

// zoneLossProblems says what losing each zone would cost, for those that have two or more replicas of a shard.
// A cluster in one zone gets nothing, since its operator expects nothing else.
func (d *description) zoneLossProblems() {
	zones := map[string]bool{}
	exposed := map[string][]string{} // by zone, the shards that cannot do without it
	for _, s := range d.Map.Shards {
		replicas := map[string]int{}
		for _, n := range s.Members {
			zone := d.Map.Node(n).Zone
			zones[zone] = true
			replicas[zone]++
			if replicas[zone] == 2 {
				exposed[zone] = append(exposed[zone], fmt.Sprint(s.ID))
			}
		}
	}
	if len(zones) < 2 {
		return
	}
	for _, zone := range slices.Sorted(maps.Keys(exposed)) {
		cost := fmt.Sprintf(" two or more replicas in zone %q. Losing that zone would leave %d of the %d shards out of every search until it returns. If it never does, lines can be lost.",
			zone, len(exposed[zone]), len(d.Map.Shards))
		d.report(Notice, "shard", exposed[zone], "has"+cost, "have"+cost, "")
	}
}
