package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// uselessPatience is how long a running node may be of no use, before an operator may give it up.
const uselessPatience = 2 * time.Minute

// Stranded reports whether the shard can only serve again when a node returns
// or an operator accepts the loss.
// It must have been so for longer than a restart takes.
func (p *Planner) Stranded(shard int) bool {
	return shard < len(p.shards) && p.last-p.shards[shard].viable >= p.policy.ShrinkAfter
}

func (p *Planner) stranded(v View, s *shardmap.Shard) bool {
	reports := v.Reports[s.ID]
	// A node that is still opening its replica, or whose disk has stalled, may have all that is needed.
	if v.hasUseless(s) && p.last-p.shards[s.ID].useful < uselessPatience {
		return false
	}
	if !s.Forming {
		return s.Stranded(reports)
	}
	stay := slices.DeleteFunc(slices.Clone(s.Members), func(n nodeID) bool { return !v.Nodes[n].Up || v.useless(s, n) })
	_, mayGoOn := s.Reform(stay, reports)
	return !mayGoOn
}

// useless reports whether a source is up, and yet has not opened its replica or is unusable.
func (v View) useless(s *shardmap.Shard, source nodeID) bool {
	_, reported := v.Reports[s.ID][source]
	return v.Nodes[source].Up && (!reported || s.Unusable(source, v.Reports[s.ID]))
}

func (v View) hasUseless(s *shardmap.Shard) bool {
	return slices.ContainsFunc(s.Sources(), func(n nodeID) bool { return v.useless(s, n) })
}

// AcceptLoss gives up on the nodes that the stranded shards are waiting for, and
// returns the changed shards. One whose survivor is known to hold everything just
// goes on. The others start over from what the nodes that are up still hold, and
// record the doubt. No survivor is known to hold everything if its fellow is among
// the unheard, who may have gone on without it in epochs that the map lacks.
func (p *Planner) AcceptLoss(v View, doubt shardmap.Doubt, unheard ...shardmap.NodeID) []shardmap.Shard {
	r := round{View: v}
	var changes []shardmap.Shard
	for i, s := range v.Map.Shards {
		if !p.Stranded(i) || !p.stranded(v, &s) {
			continue
		}
		absent := slices.DeleteFunc(slices.Clone(s.Sources()), func(n nodeID) bool { return v.Nodes[n].Up && !v.useless(&s, n) })
		if len(absent) > 0 && !slices.Contains(unheard, absent[0]) {
			pair, reports := p.committed(s, v.Reports[i])
			if next, ok := pair.Abandon(absent[0], reports); ok {
				changes = append(changes, next)
				continue
			}
		}
		members := r.intended().fill(i, r.firstApart(v.survivors(s), absent), slices.Concat(absent, r.tooSmallFor(i))...)
		if next, ok := s.Outrank(doubt.Until).Accept(members, doubt); ok {
			changes = append(changes, next)
		}
	}
	return changes
}

// Rejoin starts over each shard of a merged map that may undo the loss in one of the entries that were merged,
// and returns those shards. The nodes of both histories become members or are given up, so every line is copied.
func Rejoin(v View, merged []shardmap.Shard, doubt shardmap.Doubt) []shardmap.Shard {
	r := round{View: v}
	rivals := map[line.ShardID][]shardmap.Shard{}
	for _, other := range merged {
		if v.Map.Shards[other.ID].MayUndo(other) {
			rivals[other.ID] = append(rivals[other.ID], other)
		}
	}
	var changes []shardmap.Shard
	for _, id := range slices.Sorted(maps.Keys(rivals)) {
		s := v.Map.Shards[id]
		for _, rival := range rivals[id] {
			s = s.WithRival(rival)
		}
		members := r.firstApart(v.survivors(s), nil)
		if len(members) == 0 {
			members = s.Members
		}
		s, _ = s.Outrank(doubt.Until).Accept(members, doubt)
		changes = append(changes, s)
	}
	return changes
}

// firstApart returns the first of the nodes that could be members together.
func (r *round) firstApart(nodes, except []nodeID) (members []nodeID) {
	for _, n := range nodes {
		if len(members) < shardmap.Copies && !slices.Contains(except, n) && !r.sharesMachine(n, members) {
			members = append(members, n)
		}
	}
	return members
}

// survivors lists the nodes that are up and have files of the shard, those
// likely to have most first.
func (v View) survivors(s shardmap.Shard) []nodeID {
	up := slices.DeleteFunc(s.Keepers(), func(n nodeID) bool { return !v.Nodes[n].Up })
	reports := v.Reports[s.ID]
	slices.SortStableFunc(up, func(a, b nodeID) int { return cmp.Compare(count(reports[a].Lost), count(reports[b].Lost)) })
	return up
}
