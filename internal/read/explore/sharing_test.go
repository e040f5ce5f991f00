package explore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// stallingRecorder takes no write between two times.
type stallingRecorder struct {
	*timedRecorder
	from, to time.Time
}

func (r stallingRecorder) Write(p []byte) (int, error) {
	if time.Now().After(r.from) {
		time.Sleep(time.Until(r.to))
	}
	return r.timedRecorder.Write(p)
}

// Each shard gets a batch every second, which only the tails of "hit" match. One of those has a reader that stalls, and another plan is costly.
func TestTailsShareRequestsAndKeepTheirOwnPace(t *testing.T) {
	if race.Enabled { // On several processors the detector itself crashes, among this bubble's timers.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, func(t *testing.T) {
		const shards, tails, batches = 40, 20, 20
		time.Sleep(time.Second - fanout.Now())
		start, hit, costly := time.Now(), string(syntax.MustEncode("hit")), string(syntax.MustEncode("costly"))
		since := func(shard line.ShardID, bookmarks []msg.Cursor) (end []msg.Cursor, after line.Pos, found []msg.TailedBatch) {
			end = []msg.Cursor{{Incarnation: 1, Pos: line.Pos(min(time.Since(start)/time.Second, batches))}}
			after = slices.Concat(bookmarks, end)[0].Pos
			for pos := after + 1; pos <= end[0].Pos; pos++ {
				ref := line.BatchRef{ID: line.BatchID{byte(shard), byte(pos)}}
				found = append(found, msg.TailedBatch{BatchRef: ref, Pos: pos, Times: []int64{1}, Lines: fmt.Appendf(nil, "<%d %d>\n", shard, pos)})
			}
			return end, after, found
		}
		var ownRequests atomic.Int64
		node := &fakeNode{shards: shards, answersPolls: true, answer: func(m msg.Request) msg.Reply {
			if m, ok := m.(*msg.Tail); ok {
				end, _, found := since(m.Shard, m.Bookmarks)
				if string(m.Plan) != costly {
					ownRequests.Add(1)
				}
				if string(m.Plan) != hit {
					found = nil
				}
				return &msg.Tailed{Bookmarks: end, Batches: found}
			}
			poll := m.(*msg.Poll)
			end, after, found := since(poll.Shard, poll.Bookmarks)
			reply := &msg.Polled{After: after, Bookmarks: end}
			for i, plan := range poll.Plans {
				switch plan {
				case hit:
					reply.Matches = append(reply.Matches, msg.PolledMatches{Plan: i, Batches: found})
				case costly:
					reply.Matches = append(reply.Matches, msg.PolledMatches{Plan: i, Outcome: msg.PollCostly})
				}
			}
			return reply
		}}
		service, mux := search.New(search.Config{Maps: node, Security: wire.Security{Fake: node}}), http.NewServeMux()
		defer service.Close()
		Routes(mux, service)
		synctest.Wait()
		var tailing sync.WaitGroup
		for i := range tails {
			tailing.Go(func() {
				q := []string{"hit", fmt.Sprint("miss", i), "hit", "costly"}[i%4]
				w := stallingRecorder{timedRecorder: &timedRecorder{ResponseRecorder: httptest.NewRecorder(), last: start}}
				if i == 0 {
					w.from, w.to = start.Add(3*time.Second), start.Add(15*time.Second)
				}
				mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/tail?timeout=30s&q="+q, nil))
				body := w.Body.String()
				lines := slices.DeleteFunc(slices.Sorted(strings.Lines(body)), func(l string) bool { return l[0] != '<' })
				if shown := len(lines); shown != map[string]int{"hit": shards * batches}[q] || len(slices.Compact(lines)) != shown {
					t.Errorf("tail %d showed %d lines", i, shown)
				}
				if i > 0 && w.longest > time.Second || !strings.Contains(body, `"status":"complete"`) {
					t.Errorf("tail %d was quiet for %v, and ended with %s", i, w.longest, body[max(0, len(body)-900):])
				}
			})
		}
		tailing.Wait()
		// Each tail asks when it begins, and the one that stalled once more.
		if got := ownRequests.Load(); got > (tails+1)*shards {
			t.Errorf("the tails made %d requests of their own", got)
		}
	})
}
