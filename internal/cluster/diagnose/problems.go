package diagnose

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// The severities, worst first.
const (
	Critical = "critical"
	Warning  = "warning"
	Notice   = "notice"
)

const (
	diskWarningPercent = 80
	// namesListed keeps a message short when a whole zone is down.
	namesListed = 8

	makeRoom = "Add nodes, or keep lines for less time: shardlight admin retention DURATION"
	separate = "Check each node's --machine. If they are right, add a node on another machine, and a replica moves there."
)

func (d *description) findProblems() {
	d.controlProblems()
	if d.Map != nil {
		d.shardProblems()
		d.recoveryProblems()
		d.recordProblems()
		d.growthProblems()
		d.nodeProblems()
		d.gatewayProblems()
		d.zoneProblems()
		d.zoneLossProblems()
		d.reachProblems()
		d.diskProblems()
		d.slowProblems()
		d.slowGatewayProblems()
		d.sickNodeProblems()
		d.datasetProblems()
		d.tokenProblems()
		d.clusterVersionProblems()
	} else if d.Controller != "" {
		d.out.Problems = append(d.out.Problems, d.Uncreated)
	}
	order := []string{Critical, Warning, Notice}
	slices.SortStableFunc(d.out.Problems, func(a, b api.Problem) int {
		return cmp.Compare(slices.Index(order, a.Severity), slices.Index(order, b.Severity))
	})
}

// report adds a problem about some things of one kind, if there are any. The
// message is their names followed by one or many.
func (d *description) report(severity, kind string, names []string, one, many, action string) {
	if len(names) == 0 {
		return
	}
	message := Subject(kind, names) + " " + many
	if len(names) == 1 {
		message = Subject(kind, names) + " " + one
	}
	d.out.Problems = append(d.out.Problems, api.Problem{Severity: severity, Message: message, Action: action})
}

// Subject names some things of one kind: "Node n1", or "2 nodes (n1, n2)".
func Subject(kind string, names []string) string {
	if len(names) == 1 {
		return strings.ToUpper(kind[:1]) + kind[1:] + " " + names[0]
	}
	list := strings.Join(names[:min(namesListed, len(names))], ", ")
	if len(names) > namesListed {
		list += ", ..."
	}
	return fmt.Sprintf("%d %ss (%s)", len(names), kind, list)
}

func pick[T any](items []T, name func(T) string, keep func(T) bool) []string {
	var names []string
	for _, item := range items {
		if keep(item) {
			names = append(names, name(item))
		}
	}
	return names
}

func (d *description) shards(keep func(api.ShardStatus) bool) []string {
	return pick(d.out.Shards, func(s api.ShardStatus) string { return fmt.Sprint(s.Shard) }, keep)
}

func (d *description) nodes(keep func(api.NodeStatus) bool) []string {
	return pick(d.out.Nodes, func(n api.NodeStatus) string { return n.Name }, keep)
}

func (d *description) controlProblems() {
	if d.Controller == "" {
		problem := api.Problem{
			Severity: Warning,
			Message:  "This gateway cannot reach a controller. Ingest and search go on, but nothing is repaired.",
			Action:   "Start a majority of the control members, and check that this gateway can reach them.",
		}
		if d.Map == nil {
			problem.Severity, problem.Message = Critical, "This gateway cannot reach a controller, and has no shard map."
			problem.Action = "Start the control members (all of them, the first time), and check this gateway's --control."
		}
		d.out.Problems = append(d.out.Problems, problem)
	}
	down := pick(d.Controls, func(c api.ControlStatus) string { return c.Name }, func(c api.ControlStatus) bool { return !c.Up })
	d.report(Warning, "control member", down, "is down.", "are down.", "Start it again. An empty directory will do.")
}

// awaitedBy names the nodes that some shards are waiting for.
func (d *description) awaitedBy(waits func(api.ShardStatus) bool) []string {
	awaited := map[string]bool{}
	for i, s := range d.Map.Shards {
		for _, n := range s.Sources() {
			if _, reported := d.reports[i][n]; (!reported || s.Unusable(n, d.reports[i])) && waits(d.out.Shards[i]) {
				awaited[d.Map.Name(n)] = true
			}
		}
	}
	return d.nodes(func(n api.NodeStatus) bool { return awaited[n.Name] })
}

// divertedProblems reports the shards that one replica answers for.
func (d *description) divertedProblems() {
	diverted, action := func(s api.ShardStatus) bool { return s.Diverted }, ""
	if names := d.awaitedBy(diverted); len(names) > 0 {
		action = fmt.Sprintf("Bring back %s. If that cannot be done, wait until another node has copied each shard, and run: shardlight admin accept-loss", lower(Subject("node", names)))
	}
	const effect = " one working replica, which answers searches in full with its arbiter. New lines go to other shards."
	d.report(Critical, "shard", d.shards(diverted), "has"+effect, "each have"+effect, action)
}

func (d *description) shardProblems() {
	stranded := func(s api.ShardStatus) bool { return slices.Contains(d.Stranded, s.Shard) && !s.Diverted }
	action := "Two disks were emptied, damaged or put back to old copies. Bring back their latest contents if you can. To go on without what they held, run: shardlight admin accept-loss"
	if names := d.awaitedBy(stranded); len(names) > 0 {
		action = fmt.Sprintf("Bring back %s. If that cannot be done, run: shardlight admin accept-loss", lower(Subject("node", names)))
	}
	d.report(Critical, "shard", d.shards(stranded),
		"may have saved lines out of reach, so every search is partial.",
		"may have saved lines out of reach, so every search is partial.", action)

	machines := map[string]bool{}
	for _, n := range d.out.Nodes {
		if n.Up && n.State == shardmap.Active.String() {
			machines[n.Machine] = true
		}
	}
	action = ""
	if len(machines) < 2 || len(d.nodes(func(n api.NodeStatus) bool { return !n.Up && n.Replicas > 0 })) > 0 {
		action = "Bring back the nodes that are down, or add nodes on other machines."
	}
	searchable := func(s api.ShardStatus) bool { return d.Map.Shards[s.Shard].Available(d.reports[s.Shard]) }
	twoDisks := func(s api.ShardStatus) bool { return d.Map.Shards[s.Shard].Writable(d.reports[s.Shard]) }
	d.report(Critical, "shard", d.shards(func(s api.ShardStatus) bool { return !s.Available && twoDisks(s) }),
		"can be searched, but not written, since its working replicas are on one machine.",
		"can be searched, but not written, since their working replicas are on one machine.", separate)
	d.report(Warning, "shard", d.shards(func(s api.ShardStatus) bool { return s.Available && d.Map.SharesMachine(d.Map.Shards[s.Shard]) }),
		"has two replicas on one machine.", "have two replicas on one machine.", separate)
	d.report(Critical, "shard", d.shards(func(s api.ShardStatus) bool { return !twoDisks(s) && searchable(s) }),
		"can be searched, but not written, since disks are full or failing.", "can be searched, but not written, since disks are full or failing.", makeRoom)
	d.report(Critical, "shard", d.shards(func(s api.ShardStatus) bool { return !searchable(s) && !stranded(s) && !s.Diverted }),
		"lacks two working replicas, so searches are partial.", "lack two working replicas, so searches are partial.", action)
	d.divertedProblems()

	action = ""
	if len(machines) < shardmap.Copies {
		action = "Fewer than 3 machines are up. Bring one back, or start a node on another."
	} else if d.Outage {
		action = "Many nodes went down together, so copying waits longer for them to return. To start it now, run: shardlight admin drain --down"
	}
	d.report(Warning, "shard", d.shards(func(s api.ShardStatus) bool { return s.Available && !s.Healthy && !stranded(s) }),
		"works, with fewer than 3 good replicas.", "work, with fewer than 3 good replicas.", action)
	d.report(Notice, "shard", d.shards(func(s api.ShardStatus) bool { return s.Copying != "" }),
		"is being copied to another node.", "are being copied to other nodes.", "")
	d.lossProblems()
}

func (d *description) nodeProblems() {
	expected := map[string]bool{} // some shard would take the node back
	for _, s := range d.Map.Shards {
		for _, n := range s.Keepers() {
			expected[d.Map.Name(n)] = true
		}
	}
	givenUp := d.givenUp()
	draining := func(n api.NodeStatus) bool { return n.State == shardmap.Draining.String() }
	answering := d.answering()
	d.report(Warning, "node", d.nodes(func(n api.NodeStatus) bool { return answering[n.Name] }),
		"answers its peers, but is not heard here.", "answer their peers, but are not heard here.",
		"The replicas there go on working, and are not replaced. Check --control, and the network between the nodes and control.")
	d.report(Warning, "node", d.nodes(func(n api.NodeStatus) bool {
		return !n.Up && expected[n.Name] && !givenUp[n.Name] && !answering[n.Name]
	}),
		"is down.", "are down.", "Start again if you can. Otherwise the replicas are copied to other nodes, if there are any to spare.")
	gone := d.nodes(func(n api.NodeStatus) bool { return !n.Up && !expected[n.Name] && !draining(n) })
	d.report(Notice, "node", gone, "is down, and has been replaced.", "are down, and have been replaced.",
		"Start again, or run: shardlight admin remove "+strings.Join(gone, " "))
	d.report(Notice, "node", d.nodes(func(n api.NodeStatus) bool { return draining(n) && expected[n.Name] }),
		"is draining.", "are draining.", "")
	drained := d.nodes(func(n api.NodeStatus) bool { return draining(n) && !expected[n.Name] })
	d.report(Notice, "node", drained, "is drained.", "are drained.", "`shardlight admin undrain` takes that back. To finish, run: shardlight admin remove "+strings.Join(drained, " "))

	clock := func(n shardmap.Node) int64 { return d.heard[n.ID].Clock }
	up := slices.DeleteFunc(slices.Clone(d.Map.Nodes), func(n shardmap.Node) bool { return d.heard[n.ID] == nil })
	slices.SortFunc(up, func(a, b shardmap.Node) int { return cmp.Compare(clock(a), clock(b)) })
	skewed := pick(up, func(n shardmap.Node) string { return n.Name }, func(n shardmap.Node) bool {
		return time.Duration(clock(n)-clock(up[len(up)/2])).Abs() > time.Minute
	})
	d.report(Warning, "node", skewed, "has a clock over a minute from the others'.", "have clocks over a minute from the others'.", "Check the time service there.")
}

func (d *description) zoneProblems() {
	small := placement.SmallZones(d.Map.Nodes, len(d.Map.Shards))
	for i, zone := range small {
		small[i] = strconv.Quote(zone) // it may be empty
	}
	const effect = " too few nodes for a replica of every shard, so losing another zone can make searches partial."
	d.report(Warning, "zone", small, "has"+effect, "have"+effect, "Add nodes there, or correct the nodes' --zone.")

	working := map[string]bool{}
	for _, n := range d.out.Nodes {
		if n.Up && n.State == shardmap.Active.String() {
			working[n.Zone] = true
		}
	}
	narrow := d.shards(func(s api.ShardStatus) bool {
		members, spanned := d.Map.Shards[s.Shard].Members, map[string]bool{}
		for _, n := range members {
			spanned[d.Map.Node(n).Zone] = true
		}
		return len(spanned) < min(len(members), len(working))
	})
	const risk = " in fewer zones than are up, so losing one zone can make searches partial."
	d.report(Warning, "shard", narrow, "has its replicas"+risk, "have their replicas"+risk,
		"Replicas move by themselves where there is room. If this lasts, start or add nodes in the zone that has the fewest.")
}

// answering names the silent nodes that a peer still gets answers from.
func (d *description) answering() map[string]bool {
	names := map[string]bool{}
	for i, s := range d.Map.Shards {
		for _, n := range s.Members {
			if d.heard[n] == nil && s.PeerLiveness(n, d.reports[i]) == shardmap.Answering {
				names[d.Map.Name(n)] = true
			}
		}
	}
	return names
}

func (d *description) reachProblems() {
	closed, example := map[string]bool{}, ""
	for _, beat := range d.Heard {
		for _, id := range beat.Unreachable {
			if n := d.Map.Node(id); n != nil && d.heard[id] != nil {
				closed[n.Name] = true
				example = cmp.Or(example, fmt.Sprintf("%s cannot reach %s. The log of %[1]s says why", beat.Name, n.Address))
			}
		}
	}
	d.report(Warning, "node", d.nodes(func(n api.NodeStatus) bool { return closed[n.Name] }),
		"is running, but peers cannot connect to it.", "are running, but peers cannot connect to them.",
		"For example, "+example+". Open the port, or correct --advertise.")
}

func (d *description) diskProblems() {
	failing, slow := map[string]bool{}, map[string]bool{}
	for _, beat := range d.Heard {
		slow[beat.Name] = beat.SlowDisk
		failing[beat.Name] = beat.FailingDisk || store.RefusesWrites(beat.DiskUsed, beat.DiskTotal) ||
			slices.ContainsFunc(beat.Reports, func(r shardmap.Report) bool { return r.Failing })
	}
	d.report(Warning, "node", d.nodes(func(n api.NodeStatus) bool { return failing[n.Name] }),
		"cannot write to its disk.", "cannot write to their disks.", "The node's log says why. Free some space, or replace the disk and start the node empty.")
	d.report(Warning, "node", d.nodes(func(n api.NodeStatus) bool { return slow[n.Name] }),
		"has a slow disk.", "have slow disks.", "The node's log gives the time that an fsync takes. Its replicas move to other nodes, if there are any to spare.")
	full := d.nodes(func(n api.NodeStatus) bool { return n.DiskUsedBytes*100 > n.DiskTotalBytes*diskWarningPercent })
	d.report(Warning, "node", full, fmt.Sprintf("has a disk over %d%% full.", diskWarningPercent), fmt.Sprintf("have disks over %d%% full.", diskWarningPercent),
		makeRoom)
	d.lastingProblems()
	if d.WantsRoom {
		d.out.Problems = append(d.out.Problems, api.Problem{Severity: Warning, Message: "A repair or a drain is waiting, since no node has room for another replica.", Action: makeRoom})
	}
}

func lower(s string) string { return strings.ToLower(s[:1]) + s[1:] }
