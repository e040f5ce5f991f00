package search

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The terminal and the page compare this range with their own clocks.
func TestTheSummaryShowsTheRangeThatWrongClocksChose(t *testing.T) {
	const ahead = 48 * time.Hour
	r := newRig(t, rigConfig{shards: 1, wrap: filtering(func(c *wire.Conn, id uint64, m msg.Message) bool {
		_, clock := m.(*msg.Clock)
		if clock {
			_ = c.Send(id, &msg.Clock{UnixNano: time.Now().Add(ahead).UnixNano()})
		}
		return !clock
	})})
	clustertest.Eventually(t, "a complete answer", func() error {
		_, s := r.search("from", "", "to", "", "timeout", "1m")
		if s.Status != api.Complete {
			return fmt.Errorf("got %+v", s)
		}
		if time.Until(s.To).Round(time.Hour) != ahead || s.To.Sub(s.From) != 30*time.Minute {
			t.Errorf("the summary has %v to %v", s.From, s.To)
		}
		return nil
	})
}

func TestAGatewayThatIsCutOffSaysSo(t *testing.T) {
	var hasStanding atomic.Bool
	r := newRig(t, rigConfig{shards: 2, config: Config{HasStanding: hasStanding.Load}})
	_, s := r.search("timeout", "1m")
	if s.Status != api.Partial || len(s.Missing) != 2 || !strings.Contains(s.Missing[0].Reason, "neither control nor every node") {
		t.Errorf("without its standing: %+v", s)
	}
	hasStanding.Store(true)
	if _, s := r.search("timeout", "1m"); s.Status != api.Complete || len(s.Hints) > 0 {
		t.Errorf("with it: %+v", s)
	}
}
