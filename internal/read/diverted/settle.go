package diverted

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Settle ends the asking, and decides who is missing where a shard was asked again in vain. If that shard
// had half of the time to answer, its reply is dropped. Otherwise the shard that gave cause was late.
func (l *Ledger) Settle() {
	l.settled = true
	for _, c := range l.conflicts {
		if standIn := &l.shards[c.standIn]; standIn.answered.fold && c.found < l.halfway {
			standIn.reply = nil
		}
	}
	for _, c := range l.conflicts {
		if standIn := &l.shards[c.standIn]; standIn.answered.fold && standIn.reply != nil {
			l.shards[c.rival].reply, l.shards[c.rival].apart = nil, nil
		}
	}
	for _, b := range l.apart {
		if b.reported < l.halfway && l.unchecked(b) {
			l.shards[b.home].reply = nil
		}
	}
	for i := range l.shards {
		s := &l.shards[i]
		s.late = slices.ContainsFunc(s.apart, func(d msg.DivertedCounts) bool { return l.unchecked(l.apart[d.Ref.ID]) })
	}
	l.settleOmitted()
}

// Settled reports whether Settle has been called.
func (l *Ledger) Settled() bool { return l.settled }

// unchecked reports whether a batch's home has given a count that may or may not include it.
func (l *Ledger) unchecked(b *apartBatch) bool {
	return b.index != alreadyAsked && l.shards[b.home].reply != nil && b.index >= l.shards[b.home].answered.holds
}

// SettleShort makes a stand-in missing if one of its batches is left to a shard that has given only some of its values or cells.
// That shard's part may lack any of the batch's lines, and adding the batch again would count the others twice.
func (l *Ledger) SettleShort(isShort func(line.ShardID) bool) {
	left := map[line.BatchID]bool{}
	for i := range l.shards {
		s, id := &l.shards[i], line.ShardID(i)
		if s.reply == nil || !isShort(id) {
			continue
		}
		for _, index := range s.reply.Held {
			left[s.holds[index].ID] = true
		}
		for _, index := range s.reply.HeldAway {
			left[l.known.of(id).Away[index].ID] = true
		}
	}
	for i := 0; i < len(l.shards) && len(left) > 0; i++ {
		s := &l.shards[i]
		for _, d := range s.apart {
			s.late = s.late || left[d.Ref.ID]
		}
		for _, ref := range s.omitted {
			s.late = s.late || left[ref.ID]
		}
	}
}

// Apart yields once each batch that was counted apart, and that no reply includes, with the shard that counted it.
// These and the shards' Replies are the parts of the sum. Before Settle, the parts may have a batch twice.
func (l *Ledger) Apart(yield func(holder line.ShardID, d *msg.DivertedCounts) bool) {
	if len(l.apart) == 0 {
		return
	}
	for _, b := range l.apart {
		b.counted = l.settled && l.unchecked(b)
	}
	for i := range l.shards {
		if s := &l.shards[i]; s.reply != nil {
			l.markCounted(s, s.holds, s.reply.Held)
			l.markCounted(s, l.known.of(line.ShardID(i)).Away, s.reply.HeldAway)
		}
	}
	for i := range l.shards {
		for k := range l.shards[i].apart {
			d := &l.shards[i].apart[k]
			b := l.apart[d.Ref.ID]
			if b.counted {
				continue
			}
			b.counted = true
			if !yield(line.ShardID(i), d) {
				return
			}
		}
	}
}

// markCounted marks the batches that a shard holds, but for those that it counted apart: it may be a former home.
func (l *Ledger) markCounted(s *shard, refs []line.BatchRef, indexes []int) {
	if len(indexes) == 0 {
		return
	}
	apart := make(map[line.BatchID]bool, len(s.apart))
	for _, d := range s.apart {
		apart[d.Ref.ID] = true
	}
	for _, i := range indexes {
		if b := l.apart[refs[i].ID]; b != nil && !apart[refs[i].ID] {
			b.counted = true
		}
	}
}

// Agree reports whether two replies to one question include the same diverted batches. Only then can one continue the other's pages.
func Agree(a, b *msg.Counts) bool { return sameSet(a.Held, b.Held) && sameSet(a.HeldAway, b.HeldAway) }

func sameSet(a, b []int) bool {
	return slices.Equal(a, b) || slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
