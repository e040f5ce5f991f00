package search

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// The shard reports progress to the end, so it is never given up as silent.
func TestAShardThatIsStillAtWorkIsTheOnlyOneMissing(t *testing.T) {
	t.Parallel()
	config := rigConfig{shards: 4, wrap: filtering(func(c *wire.Conn, id uint64, m msg.Message) bool {
		scan, ok := m.(*msg.Scan)
		if !ok || scan.Shard != 1 {
			return true
		}
		working := &msg.Working{Answer: msg.Answer{Attempt: scan.Attempt}}
		go func() {
			for c.SendNow(id, working) == nil {
				select {
				case <-c.Done():
				case <-time.After(20 * time.Millisecond):
				}
			}
		}()
		return false
	})}
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		r.fill(100, "a line")
		lines, summary := r.search("newest", 20, "timeout", "5s")
		if len(lines) != 20 || !slices.Equal(missingShards(summary), []int{1}) {
			t.Fatalf("%d lines: %+v", len(lines), summary)
		}
		if reason := summary.Missing[0].Reason; reason != fanout.ReasonDeadline {
			t.Error("the shard is missing because", reason)
		}
	})
}
