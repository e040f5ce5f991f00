package shardmap

import (
	"slices"
	"time"
)

// A loss is the one change that asks none of the absent nodes. So a control that has lost its state can
// accept one beside a history that it has missed, and both histories then save lines. Epochs cannot
// say which came last, since they rest on a clock.

// Outrank skips epochs, so that the next is the shard's alone, and is above any that control has missed. That epoch
// follows the time (Unix nanoseconds) in microseconds. If the clock is behind the epochs, its fraction of a second still sets two losses apart.
func (s Shard) Outrank(now int64) Shard {
	const perSecond = Epoch(time.Second / time.Microsecond)
	micros := Epoch(max(0, now/int64(time.Microsecond)))
	if micros > s.Epoch {
		s.Epoch = micros
	} else {
		s.Epoch += micros % perSecond
	}
	return s
}

// Contradicts reports whether s, of a later epoch, surely comes of another history than earlier. In a
// single history, the latest doubt is either the same, or from an epoch after the earlier one.
func (s Shard) Contradicts(earlier Shard) bool {
	return s.Doubted != earlier.Doubted && s.Doubted <= earlier.Epoch
}

// MayUndo reports whether s outranks other, with no sign that it knows of other's latest doubt.
// It may then lack all that was saved since. A descendant loses that sign once a later loss is acknowledged.
func (s Shard) MayUndo(other Shard) bool {
	if s.Epoch <= other.Epoch || other.Doubted == 0 || s.Doubted == other.Doubted {
		return false
	}
	sameMembership := slices.ContainsFunc(other.Sources(), func(n NodeID) bool { return s.Since[n] == other.Since[n] })
	hasDoubt := slices.Contains(s.Doubts, other.LastDoubt())
	return s.Contradicts(other) || !sameMembership && !hasDoubt
}

// MayUndo reports whether that holds for any shard.
func (m *Map) MayUndo(other *Map) bool {
	for i := range min(len(m.Shards), len(other.Shards)) {
		if m.Shards[i].MayUndo(other.Shards[i]) {
			return true
		}
	}
	return false
}

// WithRival adds the nodes and the doubts of a history that s outranks. Accept must follow.
func (s Shard) WithRival(rival Shard) Shard {
	s.Retired = slices.Concat(s.Retired, without(rival.Keepers(), s.Keepers()...))
	s.Doubts = slices.Clone(s.Doubts)
	for _, d := range rival.Doubts {
		if !slices.Contains(s.Doubts, d) {
			s.Doubts = append(s.Doubts, d)
		}
	}
	s.Deletions, s.Strayed = max(s.Deletions, rival.Deletions), max(s.Strayed, rival.Strayed)
	if rival.Fence.Step < s.Fence.Step {
		s.Fence = rival.Fence // which shows that one history missed a growth
	}
	return s
}
