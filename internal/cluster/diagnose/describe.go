// Package diagnose turns the map and the nodes' reports into the reply of
// /api/v1/cluster, which says in plain words what is wrong and what to run.
// The controller uses it, and so does a gateway while control is down.
package diagnose

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Facts is what is known of a cluster.
type Facts struct {
	Map *shardmap.Map // nil before the cluster is created
	// Heard holds the latest heartbeat of each node that is up.
	Heard    []*msg.Heartbeat
	Gateways []api.GatewayStatus

	// Only the controller knows the rest.
	Controller string
	Controls   []api.ControlStatus
	Stranded   []int // shards that wait for a node or an operator
	// AwaitedByLoss are the gateways that shards which have started over wait for.
	AwaitedByLoss []shardmap.Gateway
	// SlowShards are those that hold up some gateway's searches. One may be listed often.
	SlowShards []line.ShardID
	// LateNodes are those that most gateways find slow.
	LateNodes []shardmap.NodeID
	// Intake and Misdirected are those of all the gateways that are up.
	Intake      []msg.Intake
	Misdirected []msg.Misdirected
	// ExpiringTokens are those of all the gateways and nodes that are up. One may be listed often.
	ExpiringTokens []msg.ExpiringToken
	// Outage means that replacing the nodes that are down is held back.
	Outage bool
	// NextCopies says when each shard's next copy starts. It may lack the shards that were just added.
	NextCopies []placement.NextCopy
	// WantsRoom means that a copy is due, and no disk can take it.
	WantsRoom bool
	// Uncreated says what the cluster's creation is waiting for.
	Uncreated api.Problem
}

// description is an api.Cluster in the making.
type description struct {
	Facts
	out     api.Cluster
	heard   map[shardmap.NodeID]*msg.Heartbeat
	reports []shardmap.Reports
}

// Describe returns the reply of /api/v1/cluster.
func Describe(f Facts) api.Cluster {
	d := description{Facts: f, out: api.Cluster{
		Controller: f.Controller,
		Controls:   append([]api.ControlStatus{}, f.Controls...),
		Gateways:   append([]api.GatewayStatus{}, f.Gateways...),
		Problems:   []api.Problem{}, Nodes: []api.NodeStatus{}, Shards: []api.ShardStatus{},
	}}
	if m := f.Map; m != nil {
		d.out.ID, d.out.Version, d.out.OneMachine = m.Cluster, m.Version, m.OneMachine
		if m.Retention() > 0 {
			d.out.Retention = m.Retention().String()
		}
		d.out.ClusterVersion, d.out.Horizon = int(m.ClusterVersion), timeOf(m.Horizon)
		d.index()
		d.describeNodes()
		d.describeArchive()
		d.describeShards()
		d.describeDeletions()
		d.describeDatasets()
	} else {
		for _, beat := range f.Heard {
			d.out.Nodes = append(d.out.Nodes, api.NodeStatus{
				Name: beat.Name, Address: beat.Address, Zone: beat.Zone, Machine: beat.Machine, State: shardmap.Active.String(),
				Up: true, DiskUsedBytes: beat.DiskUsed, DiskTotalBytes: beat.DiskTotal, Release: beat.Release, Supports: int(beat.Supports),
			})
		}
	}
	d.findProblems()
	return d.out
}

func timeOf(nanos int64) time.Time {
	if nanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanos).UTC()
}

// Reports returns each shard's reports as its health is judged by them, for the nodes that are heard.
func Reports(m *shardmap.Map, heard []*msg.Heartbeat) []shardmap.Reports {
	d := description{Facts: Facts{Map: m, Heard: heard}}
	d.index()
	return d.reports
}

func (d *description) index() {
	ids := map[string]shardmap.NodeID{}
	for _, n := range d.Map.Nodes {
		ids[n.Name] = n.ID // a name's latest holder comes last
	}
	d.heard = map[shardmap.NodeID]*msg.Heartbeat{}
	d.reports = make([]shardmap.Reports, len(d.Map.Shards))
	for i := range d.reports {
		d.reports[i] = shardmap.Reports{}
	}
	for _, beat := range d.Heard {
		id := ids[beat.Name]
		d.heard[id] = beat
		full := store.RefusesWrites(beat.DiskUsed, beat.DiskTotal)
		for _, report := range beat.Reports {
			// A replica learns of a full disk only from a write. Until then control keeps it, since it still answers searches.
			report.Failing = report.Failing || report.Proven && full
			report.Proven = report.Proven && !beat.Fetching // it answers no search
			if int(report.Shard) < len(d.reports) {
				d.reports[report.Shard][id] = report
			}
		}
	}
	for i := range d.Map.Shards {
		d.checkVouches(&d.Map.Shards[i])
	}
}

// checkVouches takes back a member's word that it can answer alone, unless its arbiter says so too.
func (d *description) checkVouches(s *shardmap.Shard) {
	arbiter := d.heard[s.Arbitration.Arbiter]
	for id, report := range d.reports[s.ID] {
		vouched := arbiter != nil && slices.Contains(arbiter.Vouches, shardmap.Vouch{Shard: s.ID, Term: s.Arbitration.Term, Member: id})
		if report.Alone && (!vouched || d.heard[id].Fetching) {
			report.Alone = false
			d.reports[s.ID][id] = report
		}
	}
}

func (d *description) describeNodes() {
	replicas := make([]int, len(d.Map.Nodes)+1)
	for _, s := range d.Map.Shards {
		for _, n := range s.Sources() {
			replicas[n]++
		}
		replicas[s.Learner]++
	}
	for _, n := range d.Map.Nodes {
		if n.State == shardmap.Removed {
			continue
		}
		status := api.NodeStatus{Name: n.Name, Address: n.Address, Zone: n.Zone, Machine: n.Machine, State: n.State.String(), Replicas: replicas[n.ID]}
		if beat := d.heard[n.ID]; beat != nil {
			status.Up, status.DiskUsedBytes, status.DiskTotalBytes = true, beat.DiskUsed, beat.DiskTotal
			status.UnconvertedLines, status.Release, status.Supports = beat.Unconverted, beat.Release, int(beat.Supports)
			status.ScrubbedAt = timeOf(beat.ScrubbedAt * int64(time.Second))
		}
		d.out.Nodes = append(d.out.Nodes, status)
	}
}

func (d *description) describeShards() {
	d.out.Healthy = true
	for i, s := range d.Map.Shards {
		reports := d.reports[i]
		health := d.Map.Health(s, reports)
		status := api.ShardStatus{Shard: i, Epoch: uint64(s.Epoch), Healthy: health == shardmap.Healthy, Copying: d.Map.Name(s.Learner)}
		for _, n := range s.Members {
			status.Replicas = append(status.Replicas, d.Map.Name(n))
		}
		status.Available, status.Diverted = health >= shardmap.Degraded, health == shardmap.Diverted
		if s.Arbitration.Stands() {
			status.Arbiter = d.Map.Name(s.Arbitration.Arbiter)
		}
		status.Healthy = status.Healthy && !slices.ContainsFunc(s.Members, func(n shardmap.NodeID) bool { return reports[n].Recovering })
		status.FailuresTolerated = new(d.Map.FailuresTolerated(s, reports))
		if s.InDoubt() {
			status.DoubtUntil = timeOf(s.LastDoubt().Until)
		}
		if !status.Healthy {
			d.out.Healthy, status.Detail = false, d.detail(s, reports)
			status.NextCopy = d.nextCopy(s)
		}
		d.out.Shards = append(d.out.Shards, status)
	}
}

// detail says why a shard is not healthy.
func (d *description) detail(s shardmap.Shard, reports shardmap.Reports) string {
	var parts []string
	say := func(format string, args ...any) { parts = append(parts, fmt.Sprintf(format, args...)) }
	if s.Forming {
		say("forming")
	}
	for _, n := range s.Sources() {
		name := d.Map.Name(n)
		switch report, reported := reports[n]; {
		case d.heard[n] == nil:
			say("%s is down", name)
		case n == s.Leaving:
			say("%s is leaving", name)
		case !reported:
			say("%s is starting", name)
		case report.Failing:
			say("the disk of %s refuses writes", name)
		case d.heard[n].Fetching:
			say("%s lacks the record of a delete", name)
		case report.Denied:
			say("the folder on %s or the one on %s is another cluster's", name, d.Map.Name(report.Awaiting))
		case !report.Proven && report.Awaiting != 0:
			say("%s waits to catch up from %s", name, d.Map.Name(report.Awaiting))
		case report.Proven && report.Unwitnessed:
			say("%s has rebooted, and waits to hear that its disk is not an old copy", name)
		case !report.Proven || !report.Synced || report.Epoch != s.Epoch:
			say("%s is catching up", name)
		case report.Recovering:
			say("%s is recovering from the archive", name)
		case s.Arbitration.Stands() && !report.Cleared:
			say("%s takes no writes until it reaches the arbiter", name)
		case report.Unreached:
			say("a peer has yet to reach %s", name)
		case report.Slow:
			say("the disk of %s is slow", name)
		}
	}
	if a := s.Arbitration; a.Stands() && d.heard[a.Arbiter] == nil {
		say("the arbiter %s is down", d.Map.Name(a.Arbiter))
	}
	var alone shardmap.NodeID
	if i := slices.IndexFunc(s.Members, func(n shardmap.NodeID) bool { return s.AnswersAlone(n, reports) }); i >= 0 && !s.Available(reports) {
		alone = s.Members[i]
		say("%s and its arbiter answer searches, and new lines go to other shards", d.Map.Name(alone))
	}
	if d.Map.SharesMachine(s) {
		say("two replicas share a machine")
	}
	if len(s.Members) < shardmap.Copies {
		say("%d of %d replicas", len(s.Members), shardmap.Copies)
	}
	if whole := d.bytesOf(s.ID, alone); s.Learner != 0 && whole > 0 { // It cannot join, so only its size tells an operator how far it has come.
		say("%s is copying, and has about %d%%", d.Map.Name(s.Learner), min(100, 100*d.bytesOf(s.ID, s.Learner)/whole))
	} else if s.Learner != 0 {
		say("%s is copying", d.Map.Name(s.Learner))
	}
	return strings.Join(parts, "; ")
}

// bytesOf returns the size of a node's replica, or 0 if the node has not told it.
func (d *description) bytesOf(shard line.ShardID, node shardmap.NodeID) uint64 {
	if beat := d.heard[node]; beat != nil {
		if i := slices.IndexFunc(beat.Sizes, func(size msg.ReplicaSize) bool { return size.Shard == shard }); i >= 0 {
			return beat.Sizes[i].Bytes
		}
	}
	return 0
}
