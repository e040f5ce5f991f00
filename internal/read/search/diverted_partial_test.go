package search

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// A batch lies on its home, shard 0, and on a stand-in, shard 1. The home says that it counts the batch,
// sends a few of its groups, and falls silent. The stand-in can then count as answered only if all the batch's groups are there.
func TestAStandInIsMissingIfItsBatchIsLeftToAHomeThatStopsShort(t *testing.T) {
	t.Parallel()
	const groups = 100
	stopShort := filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		count, ok := m.(*msg.Count)
		if !ok || count.Shard != 0 {
			return true
		}
		isRest := count.Page.Later || count.Page.Ticket == 0 && count.Bytes == math.MaxInt32
		count.Bytes, count.Page.Bytes = min(count.Bytes, 100), min(count.Page.Bytes, 100)
		return !isRest
	})
	for path, params := range map[string][]any{
		"stats": {"q", "* | stats sum(n) by id"},
		"count": {"q", "*", "by", "id"},
	} {
		t.Run(path, func(t *testing.T) {
			onFakeClock(t, rigConfig{shards: 3, wrap: stopShort}, func(t *testing.T, r *rig) {
				r.save(groupRecords(groups, 1), 0, 0, 1)
				for range 2 { // The second time, the gateway knows of the batch.
					var reply struct {
						Rows, Buckets []json.RawMessage
						Summary       api.Summary
					}
					_, body := r.get(path, append(params, "timeout", "2s")...)
					if err := json.Unmarshal(body, &reply); err != nil {
						t.Fatal(err)
					}
					got, answered := len(reply.Rows)+len(reply.Buckets), reply.Summary.Answered
					if got < groups && slices.Contains(answered, 1) || !slices.Contains(answered, 2) {
						t.Errorf("it has %d groups of %d, and the shards %v have answered", got, groups, answered)
					}
				}
			})
		})
	}
}
