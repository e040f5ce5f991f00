package diagnose

import "fmt"

// clusterVersionProblems names the members that hold the cluster version back, once some member supports a higher one.
func (d *description) clusterVersionProblems() {
	current, highest := d.out.ClusterVersion, 0
	var old, down []string
	add := func(name string, supports int, up bool) {
		highest = max(highest, supports)
		if !up {
			down = append(down, name)
		} else if supports != 0 && supports <= current {
			old = append(old, name)
		}
	}
	for _, m := range d.out.Controls {
		add(m.Name, m.Supports, m.Up)
	}
	for _, m := range d.out.Gateways {
		add(m.Name, m.Supports, m.Up)
	}
	for _, m := range d.out.Nodes {
		add(m.Name, m.Supports, m.Up)
	}
	if highest <= current {
		return
	}
	holds := func(verb, why string) string {
		return fmt.Sprintf("%s the cluster version at %d, by %s.", verb, current, why)
	}
	d.report(Notice, "member", old, holds("holds", "running an earlier release"), holds("hold", "running an earlier release"),
		"Upgrade one member at a time. The version then rises by itself, and the earlier release can no longer run.")
	d.report(Notice, "member", down, holds("holds", "being down"), holds("hold", "being down"),
		"Start each with the new release, or remove it. A gateway is forgotten after 5 minutes.")
}
