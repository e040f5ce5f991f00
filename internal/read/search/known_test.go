package search

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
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

// pausedReader reads nothing more from a link until it is closed.
type pausedReader chan struct{}

func (p pausedReader) Handle(*wire.Conn, uint64, msg.Message) { <-p }
func (pausedReader) Closed(*wire.Conn)                        {}

func TestLargeRepliesToAPausedGatewayLeaveItsLinkOpen(t *testing.T) {
	known.Bug(t, "bug-large-replies-close-a-link.md", func(t *testing.T) {
		const scans = 12
		atNode := make(chan *wire.Conn, scans)
		r := newRig(t, rigConfig{shards: 1, wrap: func(h wire.Handler) wire.Handler {
			return filter{h, func(c *wire.Conn, _ uint64, m msg.Message) bool {
				if _, ok := m.(*msg.Scan); ok {
					atNode <- c
				}
				return true
			}}
		}})
		r.fill(1, strings.Repeat("large ", 2<<20))
		paused := make(pausedReader)
		pool := wire.NewPool(wire.PoolConfig{Lane: wire.Search, Handler: paused, Timeout: time.Minute})
		defer pool.Close()
		defer close(paused)
		link := pool.Link(wire.Target{Address: r.service.cluster.Map().Nodes[0].Address})
		eventually(t, "the link is up", link.Up)
		for id := range uint64(scans) {
			_ = link.Send(id+1, &msg.Scan{
				Ask: msg.Ask{Budget: time.Minute, Datasets: line.DefaultDataset}, Plan: syntax.MustEncode("*"), Start: line.MinKey, End: line.MaxKey, Lines: 1, Bytes: 16 << 20, Overdraw: true,
			})
		}
		select {
		case <-(<-atNode).Done():
			t.Error("the node has closed the link, which every search of that gateway shares")
		case <-time.After(15 * time.Second):
		}
	})
}
