package placement

import (
	"cmp"
	"slices"
	"time"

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
// record the doubt.
func (p *Planner) AcceptLoss(v View, doubt shardmap.Doubt) []shardmap.Shard {
	r := round{View: v}
	var changes []shardmap.Shard
	for i, s := range v.Map.Shards {
		if !p.Stranded(i) || !p.stranded(v, &s) {
			continue
		}
		absent := slices.DeleteFunc(slices.Clone(s.Sources()), func(n nodeID) bool { return v.Nodes[n].Up && !v.useless(&s, n) })
		if len(absent) > 0 {
			if next, ok := s.Abandon(absent[0], v.Reports[i]); ok {
				changes = append(changes, next)
				continue
			}
		}
		var members []nodeID
		for _, n := range v.survivors(s) {
			if len(members) < shardmap.Copies && !slices.Contains(absent, n) && !r.sharesMachine(n, members) {
				members = append(members, n)
			}
		}
		// Control may have missed later epochs, which only the absent nodes know. Were one of those to
		// outrank this loss, it would release the new members. Epochs come far less often than seconds.
		s.Epoch = max(s.Epoch, shardmap.Epoch(max(0, doubt.Until/int64(time.Second))))
		if next, ok := s.Accept(r.intended().fill(i, members, absent...), doubt); ok {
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
