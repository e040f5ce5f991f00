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
		if backlog := q.estimateBacklog(now); q.full(ask) != wantFull {
			t.Errorf("%d searches make a backlog of %v", search+1, backlog)
		}
	}
}
