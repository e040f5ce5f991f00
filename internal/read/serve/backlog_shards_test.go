package serve

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestOneSearchOfManyShardsDoesNotFillANode(t *testing.T) {
	q, now := queue{permits: 2}, time.Now()
	ask := &msg.Ask{Budget: 2 * time.Second, Expected: 40 * time.Millisecond, Refusable: true}
	for search, wantFull := range []bool{false, true} {
		for shard := range line.ShardID(100) {
			r := &request{id: requestID{sessionID: sessionID{search: uint64(search), shard: shard}}}
			q.push(task{session: &session{request: r, expected: ask.Expected, queued: now}, request: r})
		}
		if q.estimateBacklog(now); q.full(ask) != wantFull {
			t.Errorf("%d searches make a backlog of %v", search+1, q.all.backlog())
		}
	}
}

// Each search has had 3 ms on 30 of its 40 shards, so no one shard shows that it is long.
func TestLongSearchesOfManyShardsLeaveRoomForACheapOne(t *testing.T) {
	for budget, wantRoom := range map[time.Duration]bool{time.Minute: true, 2 * time.Second: false} {
		q, now := queue{permits: 2}, time.Now()
		ask := func(search uint64, shard line.ShardID, budget time.Duration) *session {
			r := &request{id: requestID{sessionID: sessionID{search: search, shard: shard}}, session: new(session)}
			r.message = &msg.Scan{Ask: msg.Ask{Budget: budget, Expected: 4 * time.Millisecond, Refusable: true}}
			r.session.serve(r, now)
			q.push(task{session: r.session, request: r})
			return r.session
		}
		for search := range uint64(8) {
			for shard := range line.ShardID(40) {
				if s := ask(search, shard, budget); shard < 30 {
					s.addWork(3 * time.Millisecond)
					s.opening = false
				}
			}
		}
		cheap := ask(8, 0, 2*time.Second)
		next, _ := q.pop(false, now)
		if first, full := next.session == cheap, q.full(cheap.request.message.Asking()); first != wantRoom || full == wantRoom {
			t.Errorf("beside searches with %v, first: %t, backlog: %v", budget, first, q.all.backlog())
		}
	}
}
