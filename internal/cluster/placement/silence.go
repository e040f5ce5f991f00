package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A shrink leaves two members that are both needed. So dropping a member that only
// control has lost sight of can turn a fault that the shard would have survived into
// an outage. While a zone is cut off link by link, a controller inside it may hear
// a1 and c1, and not b1:
//
//	a1 (the controller's zone)   says that b1 does not answer
//	c1                           says that b1 answers
//
// b1 stays, and serves with c1 once a1 is out of everybody's reach.

// many reports whether so many nodes are affected that they must share a cause.
func many(affected, total int) bool { return affected > 2 && affected*5 > total }

// disputed counts the nodes that control does not hear, and that a peer does.
func (v View) disputed() (nodes int) {
	seen := make([]bool, len(v.Nodes))
	for i := range v.Map.Shards {
		s := &v.Map.Shards[i]
		for _, n := range s.Members {
			if !v.Nodes[n].Up && !seen[n] && s.PeerLiveness(n, v.Reports[i]) == shardmap.Answering {
				seen[n] = true
				nodes++
			}
		}
	}
	return nodes
}

// CutOff reports whether many nodes that control does not hear still answer their
// peers. The fault is then likely to be in the controller's own network, and
// what it hears is a poor guide.
func (p *Planner) CutOff() bool { return p.cutOff }

// observeSilence times how long a shard's fellows have missed a member that is out.
func (r *round) observeSilence(s *shardmap.Shard) {
	w := &r.shards[s.ID]
	gone := func(n nodeID) bool { return s.PeerLiveness(n, r.Reports[s.ID]) == shardmap.Gone }
	w.gone = slices.ContainsFunc(w.out, gone)
	if !w.gone {
		w.goneSince = r.now
	}
}

// confirmedOut reports whether more than control's word says that a member is out.
// One whose disk is failing says so itself. Any other report may be the last before a
// cut, so its fellows must have missed it, for longer than one lost request explains.
func (r *round) confirmedOut(s shardmap.Shard, out nodeID) bool {
	w := &r.shards[s.ID]
	return r.Reports[s.ID][out].Failing || w.gone && r.now-w.goneSince >= r.corroboration()
}

func (r *round) corroboration() time.Duration {
	if r.cutOff {
		return r.policy.ReplaceAfter
	}
	return r.policy.ShrinkAfter / 3
}
