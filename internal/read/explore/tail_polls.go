package explore

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// nextPoll is poller.since, for the poller of the tail's present datasets.
func (t *tail) nextPoll() (*poll, <-chan struct{}) {
	if t.poller == nil || t.poller.datasets != t.call.Datasets {
		t.leavePoller()
		t.poller = t.pollers.join(t.call.Datasets, t.request.Plan, t.call.Shards)
	}
	return t.poller.since(t.polledAt)
}

func (t *tail) leavePoller() {
	if t.poller != nil {
		t.poller.leave(t.request.Plan)
	}
}

// awaitPoll waits for a poll to end, or else sends the checkpoint that is due by then.
func (t *tail) awaitPoll(ended <-chan struct{}) error {
	timer := time.NewTimer(min(t.lastSent+maxQuiet, t.call.Budget.Stop()) - fanout.Now())
	defer timer.Stop()
	select {
	case <-ended:
		return nil
	case <-timer.C:
		return t.writeIfQuiet()
	case <-t.call.Context().Done():
		return t.call.Context().Err()
	}
}

// takePoll moves the tail past a poll, and leaves as owed the shards that it must ask for itself. It returns the memory that it has borrowed.
func (t *tail) takePoll(p *poll) (borrowed int) {
	t.now, t.polledAt = p.now, p.began
	plan, polled := slices.BinarySearch(p.request.Plans, string(t.request.Plan))
	if !polled {
		plan = -1
	}
	for i, m := range p.replies[:min(len(p.replies), len(t.shards))] {
		shard, s := line.ShardID(i), &t.shards[i]
		if p.began < s.heardAt { // A shard's replies must be taken in the order of their barriers.
			if m != nil && !s.behind && t.progress.passEmpty(shard, m, matchesOf(m, plan)) {
				t.advanced = true
			}
			s.owed = false
			continue
		}
		if m == nil { // If every tail asked a shard that was too slow for the poll, it would stay so.
			s.missing = cmp.Or(p.late[shard], s.missing)
			s.owed = s.missing == ""
			continue
		}
		found := matchesOf(m, plan)
		reply := t.progress.ownReply(shard, m, found)
		if reply == nil {
			s.behind = s.behind || found.Outcome == msg.PollOverflowed
			continue
		}
		size := 0
		for i := range reply.Batches {
			size += len(reply.Batches[i].Lines)
		}
		if borrowed+size > backlogBytes || !t.call.Borrow(size) {
			s.behind = true
			continue
		}
		borrowed += size
		for i := range reply.Batches { // A slow reader must not hold on to the other tails' lines.
			reply.Batches[i].Lines = bytes.Clone(reply.Batches[i].Lines)
		}
		t.hear(shard, reply, p.ended)
	}
	return borrowed
}
