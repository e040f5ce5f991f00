package search

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// Only late lines that were never acknowledged leave the page, and every shard is well.
func TestALargePageThatLosesLateUnsavedLinesIsComplete(t *testing.T) {
	known.Bug(t, "bug-large-page-misses-every-shard.md", func(t *testing.T) {
		r := newRig(t, rigConfig{shards: 3, wrap: narrowing("large", merge.Ascending)})
		r.fill(400, strings.Repeat("large ", 5000))
		r.save([]line.Record{{Time: at(300), Message: "unsaved"}, {Time: at(400), Message: "unsaved"}}, 0, 0)
		if lines, summary := r.search("newest", 1000); summary.Status != api.Complete {
			t.Errorf("%d lines, with the shards %+v missing", len(lines), summary.Missing)
		}
	})
}

func TestANewGatewaySearchesBesideADeadNodeAndAWrongClock(t *testing.T) {
	known.Bug(t, "bug-two-clocks-that-differ.md", func(t *testing.T) {
		nodes := 0
		r := newRig(t, rigConfig{shards: 1, wrap: func(h wire.Handler) wire.Handler {
			node := nodes
			nodes++
			return filter{h, func(c *wire.Conn, id uint64, m msg.Message) bool {
				_, clock := m.(*msg.Clock)
				if clock && node == 1 {
					_ = c.Send(id, &msg.Clock{UnixNano: time.Now().Add(time.Hour).UnixNano()})
				}
				return !clock || node == 2
			}}
		}})
		if _, trust := r.service.cluster.WallClock(fanout.Now() + 3*time.Second); trust != fanout.Agreed {
			t.Error("a relative range is refused")
		}
	})
}
