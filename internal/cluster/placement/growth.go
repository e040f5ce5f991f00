package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// searchFirst is how long gateways have to start searching the new shards,
	// before the old ones make the answers of those that have not partial.
	searchFirst = 2 * time.Second
	// fenceTime is the longest that a fence holds up keyed batches which are dated ahead.
	fenceTime = 2 * time.Second
)

// Added places the shards that would raise the cluster's number to total.
func Added(v View, total int) ([]shardmap.Shard, error) {
	usable := slices.DeleteFunc(slices.Clone(v.Map.Nodes), func(n shardmap.Node) bool {
		return int(n.ID) >= len(v.Nodes) || !v.usable(n.ID)
	})
	if machines := Machines(usable); machines < shardmap.Copies {
		return nil, fmt.Errorf("new shards need working nodes on %d machines, and there are %d", shardmap.Copies, machines)
	}
	l := newLayout(v.Map.Nodes, total, func(n nodeID) bool { return int(n) < len(v.Nodes) && v.usable(n) })
	for i, s := range v.Map.Shards {
		for _, n := range s.Members {
			l.add(i, n)
		}
	}
	return l.placeFrom(len(v.Map.Shards)), nil
}

// Grower takes a growth through its stages. It remembers only how long the present
// stage has lasted, so a new one merely waits a little longer.
type Grower struct {
	step  uint64
	since time.Duration
	// fenceEnds is when the fence that this Grower set runs out, or 0. Another's is lifted at once.
	fenceEnds time.Duration
}

// Step returns the change that is due to m, or nil. now is as in Planner.Plan,
// and clock is the nodes' time in Unix nanoseconds.
func (g *Grower) Step(m *shardmap.Map, reports []shardmap.Reports, now time.Duration, clock int64) func(*shardmap.Map) {
	if step := m.GrowthStep(); step != g.step {
		g.step, g.since = step, now
	}
	growth := m.LastGrowth()
	switch {
	case growth.Open():
		*g = Grower{}
	case growth.Fenced():
		return g.endFence(m, reports, now)
	case len(m.Unheard()) > 0:
		// A node that has not reported may know of a later stage.
	case growth.Forming():
		if all(m.Shards[growth.Before:], func(s shardmap.Shard) bool { return s.Available(reports[s.ID]) }) {
			return (*shardmap.Map).SearchNewShards
		}
	case len(m.Unchecked()) > 0:
		// No survey would see what such a node holds.
	case now-g.since >= searchFirst && all(m.Shards[:growth.Before], func(s shardmap.Shard) bool { return mayFence(s, reports[s.ID]) }):
		g.fenceEnds = now + fenceTime
		// Lines that are dated now stay clear of the fence for as long as it may last.
		return func(m *shardmap.Map) { m.FenceOldShards(max(clock, 0) + int64(fenceTime)) }
	}
	return nil
}

func (g *Grower) endFence(m *shardmap.Map, reports []shardmap.Reports, now time.Duration) func(*shardmap.Map) {
	kept, done := m.Surveyed(reports)
	if done && g.fenceEnds != 0 {
		return func(m *shardmap.Map) { m.OpenNewShards(kept) }
	}
	undisturbed := all(m.Shards[:m.LastGrowth().Before], func(s shardmap.Shard) bool {
		return s.Epoch == s.Fence.Epoch && allHeard(s, reports[s.ID])
	})
	if undisturbed && now < g.fenceEnds {
		return nil
	}
	g.fenceEnds = 0
	return (*shardmap.Map).SearchNewShards
}

// mayFence reports whether a shard is likely to finish a survey, and control knows its latest epoch.
func mayFence(s shardmap.Shard, reports shardmap.Reports) bool {
	return s.Settled() && !s.Arbitration.Exists() && allHeard(s, reports) && len(s.CannotSurvey(reports)) == 0
}

func allHeard(s shardmap.Shard, reports shardmap.Reports) bool {
	return all(s.Keepers(), func(n nodeID) bool {
		report, heard := reports[n]
		return heard && report.Epoch <= s.Epoch
	})
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}
