package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	round100ms = 100 * time.Millisecond
	copyTime   = 2 * time.Second
)

// world runs a planner against replicas that do as they are told, a round late.
type world struct {
	View
	planner *Planner
	now     time.Duration
	// readyAt is when each node's copy of each shard is whole.
	readyAt []map[nodeID]time.Duration
	seen    []shardmap.Shard // what the replicas have heard
	opening nodeID           // a node that reports no replica yet, or 0
	// reaches says whether one node gets answers from another. If nil, the nodes that control hears answer.
	reaches func(from, to nodeID) bool
	// cleared says whether a replica has reached its arbiter. If nil, all have.
	cleared func(shardmap.Shard, nodeID) bool

	copies, mostAtOnce, mostOnANode, changes int
}

func newWorld(nodes []shardmap.Node, shards []shardmap.Shard) *world {
	w := &world{planner: NewPlanner(DefaultPolicy), seen: slices.Clone(shards)}
	w.Map, w.Nodes = &shardmap.Map{Shards: shards}, []Condition{{}}
	for _, n := range nodes {
		w.addNode(n)
	}
	for _, s := range shards {
		w.Reports = append(w.Reports, shardmap.Reports{})
		w.readyAt = append(w.readyAt, map[nodeID]time.Duration{s.Members[0]: 0, s.Members[1]: 0, s.Members[2]: 0})
	}
	w.run(time.Second)
	w.changes = 0
	return w
}

func worldOf(machines, zones int) *world {
	nodes := fleet(machines, 1, zones)
	shards, _ := Initial(nodes, machines)
	return newWorld(nodes, shards)
}

func (w *world) addNode(n shardmap.Node) {
	w.Map.Nodes, w.Nodes = append(w.Map.Nodes, n), append(w.Nodes, Condition{Up: true})
}

func (w *world) setUp(up bool, which func(shardmap.Node) bool) {
	for _, n := range w.Map.Nodes {
		if which(n) {
			w.Nodes[n.ID].Up = up
		}
	}
}

func only(ids ...nodeID) func(shardmap.Node) bool {
	return func(n shardmap.Node) bool { return slices.Contains(ids, n.ID) }
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += round100ms {
		w.report()
		copy(w.seen, w.Map.Shards)
		for _, s := range w.planner.Plan(w.View, w.now) {
			w.Map.Shards[s.ID] = s
			w.changes++
		}
		for i, n := range w.Map.Nodes {
			w.Map.Nodes[i].FailedAt = w.planner.FailedAt(n.ID)
		}
		w.Map.Outage = w.planner.LastingOutage()
	}
}

func (w *world) report() {
	copying, onNode := 0, map[nodeID]int{}
	for i, s := range w.seen {
		clear(w.Reports[i])
		for n := range w.readyAt[i] {
			if !s.Holds(n) && w.Nodes[n].Up {
				delete(w.readyAt[i], n)
			}
		}
		for _, n := range s.Keepers() {
			readyAt, has := w.readyAt[i][n]
			if !has {
				readyAt = w.now + copyTime
				w.readyAt[i][n] = readyAt
				w.copies++
			}
			if readyAt > w.now {
				copying++
				onNode[n]++
				w.mostOnANode = max(w.mostOnANode, onNode[n])
			}
			if w.Nodes[n].Up && n != w.opening {
				w.Reports[i][n] = shardmap.Report{Shard: s.ID, Epoch: s.Epoch, Proven: s.IsMember(n), Incarnation: 1, Synced: readyAt <= w.now, Unanswered: w.unanswered(s, n), Cleared: w.cleared == nil || w.cleared(s, n)}
			}
		}
	}
	w.mostAtOnce = max(w.mostAtOnce, copying)
}

// unanswered is what a replica on node n reports of its fellows.
func (w *world) unanswered(s shardmap.Shard, n nodeID) (bits uint8) {
	for slot, fellow := range s.Members {
		answers := w.Nodes[fellow].Up && fellow != w.opening
		if w.reaches != nil {
			answers = w.reaches(n, fellow)
		}
		bits |= uint8(count(fellow != n && !answers)) << slot
	}
	return bits
}

func (w *world) unhealthy() int {
	total := 0
	for i, s := range w.Map.Shards {
		total += count(!s.Healthy(w.Reports[i]) || s.Learner != 0 || len(s.Retired) > 0)
	}
	return total
}

func (w *world) survey() survey { return surveyOf(w.Map.Nodes, w.Map.Shards) }
