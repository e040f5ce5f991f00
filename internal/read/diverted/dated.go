package diverted

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// While batches are being diverted, nearly every count meets one that the gateway has not heard of, or has a list that a node
// has not seen. Neither needs a second round. A home that knows of such batches answers for them in its first reply,
// and a list that has just changed comes with the first request. journal/searching/second-rounds.md has the measurements.

const (
	// A shard's lists come unasked for youngFor after a change, which is long enough for each of its replicas to be asked.
	// One count sends youngBatches that way at most.
	youngFor, youngBatches = 2 * time.Second, 8192
)

// mayVolunteer reports whether a count can use such answers. The later pages of statistics
// repeat the first one's answer about each batch, so they must ask about each.
func mayVolunteer(request *msg.Count) bool {
	return request.Aggregate != msg.CountStates && request.Aggregate != msg.CountSamples
}

// sendYoungLists has the first round carry what has just changed in the shards' lists.
func (l *Ledger) sendYoungLists(now Time) {
	if l.known.batches <= ShortList || now-l.known.publishedAt >= youngFor {
		return
	}
	room := youngBatches
	for i := range l.shards {
		lists := l.known.shards[line.ShardID(i)]
		if lists != nil && now-lists.changedAt < youngFor && lists.Listed() > ShortList && lists.freshListed <= room {
			l.shards[i].youngLists, room = true, room-lists.freshListed
		}
	}
}

// settleByDated answers for a home, about the batches that it has not been asked about, for as long as its reply says whether it holds them.
func (l *Ledger) settleByDated(home line.ShardID) {
	s := &l.shards[home]
	if s.reply == nil || s.awaited || !l.volunteers {
		return
	}
	for ; s.answered.holds < len(s.holds) && s.reply.Dated.Covers(s.holds[s.answered.holds]); s.answered.holds++ {
		if i := s.answered.holds; s.reply.Dated.Names(s.holds[i].ID) {
			s.reply.Held = append(s.reply.Held, i)
			l.memory.noteHeld(s.holds, []int{i})
		}
	}
	s.asked.holds = s.answered.holds
}
