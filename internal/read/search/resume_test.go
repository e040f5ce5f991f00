package search

import (
	"slices"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// roundLimit admits so many rounds of a scan. A round is known by the key at
// which it starts, so a hedge is admitted with the attempt that it repeats.
type roundLimit struct {
	mu     sync.Mutex
	rounds int
	starts []line.Key
}

func (l *roundLimit) reset(rounds int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rounds, l.starts = rounds, nil
}

func (l *roundLimit) admit(start line.Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.starts) < l.rounds && !slices.Contains(l.starts, start) {
		l.starts = append(l.starts, start)
	}
	return slices.Contains(l.starts, start)
}

// Shard 0 fails after one round, then at once, then after one round, and then recovers.
func TestPartialExportResumesInOrderWithEachLineOnce(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 3} {
		var allowed roundLimit
		r := newRig(t, rigConfig{shards: shards, wrap: filtering(func(c *wire.Conn, id uint64, m msg.Message) bool {
			scan, ok := m.(*msg.Scan)
			if !ok || scan.Shard != 0 || allowed.admit(scan.Start) {
				return true
			}
			_ = c.Send(id, &msg.Lines{Answer: msg.Answer{Attempt: scan.Attempt}, Data: []byte("unreadable")})
			return false
		})})
		r.fill(10_000, "a line")
		for _, order := range []string{"asc", "desc"} {
			var got []string
			cursor := ""
			for _, rounds := range []int{1, 0, 1, 1e6} {
				allowed.reset(rounds)
				lines, summary := r.search("order", order, "cursor", cursor)
				got, cursor = append(got, gotIDs(lines)...), summary.Next
				if last := rounds > 1; (summary.Status == api.Complete) != last || (cursor == "") != last {
					t.Fatalf("%d shards, %s, %d lines so far: %+v", shards, order, len(got), summary)
				}
			}
			if order == "desc" {
				slices.Reverse(got)
			}
			if want := r.allIDs(); !slices.Equal(got, want) {
				t.Errorf("%d shards, %s: %d lines of %d", shards, order, len(got), len(want))
			}
		}
	}
}

func TestUnreadableCountsCostOnlyTheirShard(t *testing.T) {
	t.Parallel()
	for _, bad := range []msg.Counts{
		{Table: msg.Table{9}},
		{Diverted: []msg.DivertedCounts{{Table: msg.Table{9}}}},
		{Held: []int{7}},
	} {
		r := newRig(t, rigConfig{shards: 3, wrap: filtering(func(c *wire.Conn, id uint64, m msg.Message) bool {
			count, ok := m.(*msg.Count)
			if !ok || count.Shard != 1 {
				return true
			}
			reply := bad
			reply.Attempt = count.Attempt
			_ = c.Send(id, &reply)
			return false
		})})
		r.fill(100, "a line")
		if c := r.count(); c.Total != 200 || !slices.Equal(missingShards(c.Summary), []int{1}) {
			t.Errorf("%+v gave %+v", bad, c)
		}
	}
}
