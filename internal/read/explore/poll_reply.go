package explore

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// matchesOf returns what a poll found for the plan with an index, which is -1 if the poll did not have the plan.
func matchesOf(m *msg.Polled, plan int) msg.PolledMatches {
	if plan < 0 && m.After < m.Bookmarks[0].Pos {
		return msg.PolledMatches{Outcome: msg.PollSkipped}
	}
	if i, found := slices.BinarySearchFunc(m.Matches, plan, func(each msg.PolledMatches, plan int) int { return each.Plan - plan }); found {
		return m.Matches[i]
	}
	return msg.PolledMatches{}
}

// ownReply returns the reply that the polled replica would have given to the tail's own request, or nil if the poll cannot tell.
// That is so if the poll begins past the tail's bookmark, or if the replica would have had to judge a bookmark or a batch by its history.
// The reply shares the poll's memory.
func (p *progress) ownReply(shard line.ShardID, m *msg.Polled, found msg.PolledMatches) *msg.Tailed {
	s, end := &p.shards[shard], m.Bookmarks[0]
	own := indexOfLog(s.bookmarks, end)
	if found.Outcome != msg.PollMatched || own < 0 || s.bookmarks[own].Pos < m.After || s.bookmarks[own].Pos > end.Pos {
		return nil
	}
	reply := &msg.Tailed{Answer: m.Answer, Bookmarks: m.Bookmarks, Settled: m.Settled, Held: m.Held, Horizon: m.Horizon}
	for _, old := range s.bookmarks {
		i := indexOfLog(m.Bookmarks, old)
		if i < 0 {
			return nil
		}
		if old.Pos > m.Bookmarks[i].Pos {
			reply.Bookmarks = slices.Clone(reply.Bookmarks)
			reply.Bookmarks[i] = old
		}
	}
	if len(found.Batches) == 0 {
		return reply
	}
	listed := listedTags{}.of(s)
	for _, b := range found.Batches {
		switch tag := tagOf(b.ID); {
		case b.Pos <= s.bookmarks[own].Pos || listed[tag]:
		case listed[jumpedTag(tag)] || nextPart(p.begun, b.ID) != 0 || slices.ContainsFunc(s.forgotten, func(f msg.Forgotten) bool { return f.Covers(&b) }):
			return nil
		default:
			reply.Batches = append(reply.Batches, b)
		}
	}
	return reply
}

// passEmpty moves only the tail's bookmarks past a poll, if that has no line for it, so that it can use the next poll. It reports whether it did.
func (p *progress) passEmpty(shard line.ShardID, m *msg.Polled, found msg.PolledMatches) bool {
	s, reply := &p.shards[shard], p.ownReply(shard, m, found)
	if reply == nil || len(reply.Batches) > 0 || m.Loss.Epoch != s.lossEpoch {
		return false
	}
	s.bookmarks = reply.Bookmarks
	return true
}
