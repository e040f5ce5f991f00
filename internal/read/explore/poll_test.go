package explore

import (
	"bytes"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// poll has the replica of a tail's job answer a poll of some plans.
func (w *world) poll(own *tailJob, bookmarks []msg.Cursor, plans ...string) *msg.Polled {
	request := &msg.Poll{Ask: own.request.Ask, Plans: plans, Bookmarks: bookmarks, Bytes: maxShardPollBytes}
	job := &pollJob{request: request, log: own.log, logs: own.logs, peers: own.peers, pause: neverPause, now: func() time.Time { return w.now }}
	defer job.Close()
	reply, err := job.Step()
	w.check(err)
	return reply.(*msg.Polled)
}

// checkPoll follows every round of every test. Where a poll claims to know the tail's own reply, that must be the very reply.
func (w *world) checkPoll(own *tailJob, ownErr error) {
	w.t.Helper()
	shard := own.request.Shard
	polled := w.poll(own, w.pollBookmarks[shard], string(syntax.MustEncode("other")), "unreadable", string(own.request.Plan))
	if w.sent%3 != 0 { // The poller is sometimes behind the tail. It is ahead when the tail runs out of credit.
		w.pollBookmarks[shard] = polled.Bookmarks
	}
	got := w.progress.ownReply(shard, polled, matchesOf(polled, 2))
	if got == nil || ownErr == nil && w.last.More {
		return
	}
	w.check(ownErr)
	got.Reached = w.last.Reached // It matters only with More.
	if !bytes.Equal(pb.Append(nil, got), pb.Append(nil, w.last)) {
		w.t.Fatalf("the poll gave\n%+v\nand the tail's own request\n%+v", got, w.last)
	}
	w.polled += len(got.Batches)
}
