package shardmap

import (
	"cmp"
	"slices"
	"time"
)

// MaxRecovering is how many of a shard's given-up nodes are looked for at once:
// one for each bit of Report.Recovered.
const MaxRecovering = 64

// HasAcceptedLoss reports whether the cluster ever has. It cannot go by the doubts alone: see mayHaveLostBeforeFence.
func (m *Map) HasAcceptedLoss() bool {
	isLoss := func(d Doubt) bool { return d.Kind != DoubtRestore }
	return m.OldLossNoted || slices.ContainsFunc(m.Shards, func(s Shard) bool { return s.Epoch >= leastTimedEpoch || slices.ContainsFunc(s.Doubts, isLoss) })
}

// LastDoubt returns the doubt that reaches furthest, or the zero Doubt.
func (s Shard) LastDoubt() Doubt {
	if len(s.Doubts) == 0 {
		return Doubt{}
	}
	return slices.MaxFunc(s.Doubts, func(a, b Doubt) int { return cmp.Compare(a.Until, b.Until) })
}

// InDoubt reports whether the shard has a doubt that no operator has
// acknowledged. No answer from it is complete until one has.
func (s Shard) InDoubt() bool { return len(s.Doubts) > 0 && s.Doubted >= s.Acknowledged }

// StartsOver reports whether the shard is forming after a loss.
func (s Shard) StartsOver() bool { return s.Forming && s.Doubted != 0 }

// MayBeSplit reports whether enough nodes were given up, and have not been heard
// from since, to go on saving lines by themselves in an old epoch.
func (s Shard) MayBeSplit() bool { return len(s.GivenUp) >= 2 }

// Accept gives up on whatever the given members, one to three nodes that are
// up, do not hold between them, and records the doubt. Only an operator may ask
// for it. Name every node that is up and has files, before any other.
func (s Shard) Accept(members []NodeID, doubt Doubt) (Shard, bool) {
	if len(members) == 0 || len(members) > Copies {
		return s, false
	}
	// An acknowledgement keeps the doubt that reaches furthest, and that must be this one, whatever the clock says.
	if last := s.LastDoubt().Until; doubt.Until <= last && len(s.Doubts) > 0 {
		doubt.Until = last + 1 + max(0, doubt.Until)%int64(time.Second)
	}
	s = s.withDoubt(doubt)
	return s.form(members, s.Keepers()), true
}

// Question records a doubt in a new epoch, and changes nothing else. So the members go on
// serving, and any that are out of reach are dropped, or not, as at any other time.
func (s Shard) Question(doubt Doubt) Shard {
	s = s.withDoubt(doubt)
	s.nextEpoch()
	return s
}

// withDoubt adds a doubt that the next epoch brings.
func (s Shard) withDoubt(doubt Doubt) Shard {
	s.Doubts = append(slices.Clone(s.Doubts), doubt)
	s.Doubted = s.Epoch + 1
	return s
}

// Acknowledge makes answers complete again, as of now (Unix nanoseconds). Only an
// operator may ask for it.
func (s Shard) Acknowledge(now int64) (Shard, bool) {
	if !s.InDoubt() {
		return s, false
	}
	last := s.LastDoubt()
	if s.MayBeSplit() {
		last.Until = max(last.Until, now)
	}
	s.Doubts, s.Acknowledged = []Doubt{last}, s.Epoch+1
	return s, true
}

// Expire drops the doubts about lines that retention would have deleted by now.
func (s Shard) Expire(horizon int64) (Shard, bool) {
	expired := func(d Doubt) bool { return d.Until < horizon }
	if s.InDoubt() && s.MayBeSplit() || !slices.ContainsFunc(s.Doubts, expired) {
		return s, false
	}
	s.Doubts = slices.DeleteFunc(slices.Clone(s.Doubts), expired)
	return s, true
}

// Recover retires the given-up nodes whose whole logs every member now holds.
func (s Shard) Recover(reports Reports) (Shard, bool) {
	if len(s.GivenUp) == 0 || !s.Settled() || !s.synced(reports) {
		return s, false
	}
	var recovered []NodeID
	for i, node := range s.GivenUp {
		lacks := func(member NodeID) bool { return reports[member].Recovered>>i&1 == 0 }
		if !slices.ContainsFunc(s.Members, lacks) {
			recovered = append(recovered, node)
		}
	}
	s, changed := s.Forget(recovered...)
	if changed {
		s.Retired = append(without(s.Retired, recovered...), recovered...)
	}
	return s, changed
}

// Reclaim gives up the nodes that have no part in the shard, and yet may hold lines that it has lost.
func (s Shard) Reclaim(reports Reports) (Shard, bool) {
	var found []NodeID
	for node, r := range reports {
		if r.Unpooled && r.Epoch <= s.Epoch && !s.Holds(node) {
			found = append(found, node)
		}
	}
	if len(found) == 0 || !s.Settled() {
		return s, false
	}
	slices.Sort(found)
	s.nextEpoch()
	s.GivenUp = slices.Concat(s.GivenUp, found)
	return s, true
}

// Forget stops looking for some given-up nodes. Unless their logs have been
// recovered, only an operator may ask for it.
func (s Shard) Forget(nodes ...NodeID) (Shard, bool) {
	left := without(s.GivenUp, nodes...)
	if len(left) == len(s.GivenUp) {
		return s, false
	}
	s.nextEpoch()
	s.GivenUp = left
	return s, true
}
