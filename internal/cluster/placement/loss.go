package placement

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Stranded reports whether the shard can only serve again when a node returns
// or an operator accepts the loss.
// It must have been so for longer than a restart takes.
func (p *Planner) Stranded(shard int) bool {
	return shard < len(p.shards) && p.last-p.shards[shard].viable >= p.policy.ShrinkAfter
}

func (v View) stranded(s shardmap.Shard) bool {
	if s.Forming {
		return !slices.ContainsFunc(s.Members, func(n nodeID) bool { return v.Nodes[n].Up })
	}
	// A node that is still opening its replica may have all that is needed.
	opening := func(n nodeID) bool {
		_, reported := v.Reports[s.ID][n]
		return v.Nodes[n].Up && !reported
	}
	return s.Stranded(v.Reports[s.ID]) && !slices.ContainsFunc(s.Sources(), opening)
}

// AcceptLoss gives up on the nodes that the stranded shards are waiting for, and
// returns the changed shards. One whose survivor is known to hold everything just
// goes on. The others start over from what the nodes that are up still hold, and
// record the doubt.
func (p *Planner) AcceptLoss(v View, doubt shardmap.Doubt) []shardmap.Shard {
	r := round{View: v}
	var changes []shardmap.Shard
	for i, s := range v.Map.Shards {
		if !p.Stranded(i) || !v.stranded(s) {
			continue
		}
		if silent := slices.IndexFunc(s.Members, func(n nodeID) bool { return !v.Nodes[n].Up }); silent >= 0 {
			if next, ok := s.Abandon(s.Members[silent], v.Reports[i]); ok {
				changes = append(changes, next)
				continue
			}
		}
		var members []nodeID
		for _, n := range v.survivors(s) {
			if len(members) < shardmap.Copies && !r.sharesMachine(n, members) {
				members = append(members, n)
			}
		}
		if next, ok := s.Accept(r.intended().fill(i, members), doubt); ok {
			changes = append(changes, next)
		}
	}
	return changes
}

// survivors lists the nodes that are up and have files of the shard, those
// likely to have most first.
func (v View) survivors(s shardmap.Shard) []nodeID {
	up := slices.DeleteFunc(s.Keepers(), func(n nodeID) bool { return !v.Nodes[n].Up })
	reports := v.Reports[s.ID]
	slices.SortStableFunc(up, func(a, b nodeID) int { return cmp.Compare(count(reports[a].Lost), count(reports[b].Lost)) })
	return up
}
