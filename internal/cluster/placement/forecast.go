package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Obstacle is what keeps a shard that lacks a replica from starting a copy.
type Obstacle uint8

// The obstacles. NoObstacle is for a shard that needs no copy, or has one under way.
const (
	NoObstacle Obstacle = iota
	// Grace means that the node which failed still has time to return.
	Grace
	// Turn means that the copy is due, and other copies or a change of members must end first.
	Turn
	// NoTarget means that no working node on another machine has room.
	NoTarget
	// NoSource means that the shard has too few working replicas to be repaired.
	NoSource
	// NoLastingTarget means that some node has room now, and none could hold the copy through the retention.
	NoLastingTarget
)

// NextCopy says when a shard's next copy starts, if nothing else fails or returns.
type NextCopy struct {
	Obstacle Obstacle
	// In is what is left of the Grace.
	In time.Duration
}

// NextCopies returns each shard's NextCopy, as of the last time that copies were started. Callers must not change it.
func (p *Planner) NextCopies() []NextCopy { return p.forecast }

// Waiting reports whether some shard is waiting for a node that has failed.
func (p *Planner) Waiting() bool {
	return slices.ContainsFunc(p.forecast, func(next NextCopy) bool { return next.Obstacle == Grace })
}

// foresee follows the start of a round's copies.
func (r *round) foresee() {
	r.forecast = make([]NextCopy, len(r.Map.Shards))
	for i := range r.Map.Shards {
		r.forecast[i] = r.nextCopy(&r.Map.Shards[i])
	}
}

func (r *round) nextCopy(s *shardmap.Shard) NextCopy {
	staying, lacks := s.Members, dropped(s)
	if len(s.Members) == shardmap.Copies { // It has yet to drop a member that is down.
		for _, n := range s.Members {
			if !r.Nodes[n].Up && s.PeerLiveness(n, r.Reports[s.ID]) != shardmap.Answering {
				staying, lacks = without(staying, n), append(lacks, n)
			}
		}
	}
	if len(staying) == shardmap.Copies || s.Forming || s.Learner != 0 {
		return NextCopy{}
	}
	if !r.hasSource(s) {
		return NextCopy{Obstacle: NoSource}
	}
	canTake := func(n nodeID) bool {
		return !slices.Contains(staying, n) && !r.sharesMachine(n, staying) && r.fits(n, r.need(n, int(s.ID)))
	}
	if !slices.ContainsFunc(r.intended().usable, canTake) {
		return NextCopy{Obstacle: NoTarget}
	}
	if !slices.ContainsFunc(r.intended().usable, func(n nodeID) bool { return r.lasts(n, int(s.ID)) && canTake(n) }) {
		return NextCopy{Obstacle: NoLastingTarget}
	}
	left := r.waitLeft(s, lacks, r.policy.ReplaceAfter)
	inSpareZone := func(n nodeID) bool {
		_, clashes := r.intended().clashes(n, slices.Concat(staying, lacks))
		return clashes == 0 && canTake(n)
	}
	if r.Outage() && (r.intended().allZones <= shardmap.Copies || !slices.ContainsFunc(r.intended().usable, inSpareZone)) {
		long := r.waitLeft(s, lacks, r.grace())
		if !r.outage.widespread {
			long = min(long, r.outage.since+r.policy.ReplaceAfter-r.now)
		}
		left = max(left, long)
	}
	if left == 0 {
		return NextCopy{Obstacle: Turn}
	}
	return NextCopy{Obstacle: Grace, In: left}
}
