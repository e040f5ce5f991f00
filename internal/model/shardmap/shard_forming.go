package shardmap

import "slices"

// A forming shard pools what its members hold. After an accepted loss, one member may
// have the only copy of every line, and the others take as long as a whole copy to get it.
// So control may replace only the members that brought nothing, or whose lines have been
// pooled. For any other the shard waits, as a stranded one does.

// Indispensable reports whether a forming shard's member may hold lines that no fellow has yet.
func (s Shard) Indispensable(member NodeID) bool {
	return len(s.Doubts) > 0 && !slices.Contains(s.Recruits, member)
}

// Reform changes the members of a shard that is still forming, for when one of them is out.
// An indispensable one may go only if a member stays that has proven to hold all of its lines.
func (s Shard) Reform(members []NodeID, reports Reports) (Shard, bool) {
	if !s.Forming || len(members) == 0 || len(members) > Copies {
		return s, false
	}
	pooled := slices.DeleteFunc(slices.Clone(members), func(n NodeID) bool { return !s.Proven(n, reports) })
	if len(pooled) == 0 && slices.ContainsFunc(without(s.Members, members...), s.Indispensable) {
		return s, false
	}
	return s.form(members, without(s.Keepers(), without(s.Recruits, pooled...)...)), true
}

// form starts the shard over on the members. Those that are not among holders are recruits.
func (s Shard) form(members, holders []NodeID) Shard {
	if len(s.Doubts) > 0 {
		s.GivenUp = s.Keepers()
	}
	s.GivenUp, s.Seen = without(s.GivenUp, members...), nil
	s.Retired = without(slices.Concat(s.Retired, s.Sources()), members...)
	s.Arbitration = Arbitration{} // A shard that starts over outwaits the gateways before it serves.
	s.nextEpoch()
	s.Members, s.Recruits, s.Forming = slices.Clone(members), without(members, holders...), true
	s.Leaving, s.Entrant, s.Learner = 0, 0, 0
	s.noteLone()
	s.Since = make(map[NodeID]Epoch, len(members))
	for _, n := range members {
		s.Since[n] = s.Epoch
	}
	return s
}

// Unusable reports whether a source that control hears is still of no use to its fellows. Either it
// cannot open or store its replica, or the shard is forming and none of them can pull from it.
func (s Shard) Unusable(source NodeID, reports Reports) bool {
	if r := reports[source]; r.Failing && r.Epoch == 0 {
		return true
	}
	slot := slices.Index(s.Members, source)
	if !s.Forming || slot < 0 {
		return false
	}
	fellows := slices.DeleteFunc(without(s.Members, source), func(n NodeID) bool { return reports[n].Epoch != s.Epoch })
	return len(fellows) > 0 && !slices.ContainsFunc(fellows, func(n NodeID) bool { return reports[n].Unanswered>>slot&1 == 0 })
}
