package search

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// The clock of whichever node is asked first is the wrong one.
func TestOneClockIsNoMajorityWhenAllNodesClaimOneMachine(t *testing.T) {
	t.Parallel()
	var stepped atomic.Pointer[wire.Handler]
	r := newRig(t, rigConfig{shards: 1, machine: "cloned", wrap: func(h wire.Handler) wire.Handler {
		return filter{h, func(c *wire.Conn, id uint64, m msg.Message) bool {
			_, clock := m.(*msg.Clock)
			if clock && (stepped.CompareAndSwap(nil, &h) || stepped.Load() == &h) {
				_ = c.Send(id, &msg.Clock{UnixNano: time.Now().Add(48 * time.Hour).UnixNano()})
				return false
			}
			return true
		}}
	}})
	if _, s := r.search("from", "", "to", "", "timeout", "1m"); time.Since(s.To).Abs() > time.Hour {
		t.Errorf("searched up to %v", s.To)
	}
}
