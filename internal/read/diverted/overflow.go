package diverted

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A stand-in with too much to count apart only names its batches, and the count starts over with those known.
// It is then told to omit those that their homes hold, and is missing if a home turns out not to count one.

// maxTries allows for learning the batches, then their copies, and a few that come meanwhile.
const maxTries = 4

// Overflowed reports whether a shard had too much to count apart. It owes a reply, but is not to be asked before StartOver.
func (l *Ledger) Overflowed(id line.ShardID) bool { return l.shards[id].overflowed }

// StartedOver reports whether StartOver has done so.
func (l *Ledger) StartedOver() bool { return l.restarts > 0 }

// StartOver drops every reply, and reports true, if a shard has overflowed, more is known now, and half of the time is left. No reply may be awaited.
func (l *Ledger) StartOver(now Time) bool {
	if l.restarts+1 == maxTries || !slices.ContainsFunc(l.shards, func(s shard) bool { return s.overflowed }) {
		return false
	}
	known := l.memory.latest(now)
	if now > l.halfway {
		return false
	}
	atHome, omitsMore := l.countedAtHome(), false
	next := make([]shard, len(l.shards))
	for i := range l.shards {
		s := &l.shards[i]
		next[i] = shard{omitted: s.omitted, excluded: s.excluded}
		if s.overflowed {
			next[i].omitted = s.namedAmong(atHome, line.ShardID(i))
			omitsMore = omitsMore || len(next[i].omitted) > len(s.omitted)
		}
	}
	if known == l.known && !omitsMore {
		return false
	}
	*l = Ledger{memory: l.memory, halfway: l.halfway, strays: l.strays, shards: next, own: l.own, known: known, apart: map[line.BatchID]*apartBatch{}, restarts: l.restarts + 1}
	return true
}

// countedAtHome returns the known batches that the latest replies of their homes include.
func (l *Ledger) countedAtHome() map[line.BatchID]bool {
	counted := map[line.BatchID]bool{}
	for i := range l.shards {
		if reply := l.shards[i].reply; reply != nil {
			away := l.known.of(line.ShardID(i)).Away
			for _, index := range reply.HeldAway {
				counted[away[index].ID] = true
			}
		}
	}
	return counted
}

// namedAmong returns those of a stand-in's batches that are in a set.
func (s *shard) namedAmong(set map[line.BatchID]bool, standIn line.ShardID) (refs []line.BatchRef) {
	for _, d := range s.named {
		if set[d.Ref.ID] && d.Home != standIn {
			refs = append(refs, d.Ref)
		}
	}
	return refs
}

// settleOmitted makes a stand-in missing if it has left out a batch that no reply includes.
func (l *Ledger) settleOmitted() {
	if !slices.ContainsFunc(l.shards, func(s shard) bool { return len(s.omitted) > 0 }) {
		return
	}
	atHome := l.countedAtHome()
	for i := range l.shards {
		s := &l.shards[i]
		s.late = s.late || slices.ContainsFunc(s.omitted, func(ref line.BatchRef) bool { return !atHome[ref.ID] })
	}
}
