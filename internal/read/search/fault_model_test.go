package search

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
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
	for _, partial := range []bool{false, true} {
		t.Run(fmt.Sprint("partial=", partial), func(t *testing.T) {
			var reachesControl atomic.Bool
			r := newRig(t, rigConfig{shards: 2, config: Config{Informed: reachesControl.Load, PartialWhenCutOff: partial}})
			await := func(when string, cutOff bool) {
				t.Helper()
				clustertest.Eventually(t, when, func() error {
					_, s := r.search("timeout", "1m")
					said := strings.Contains(fmt.Sprint(s.Hints, s.Missing), "neither control nor every node")
					if said != cutOff || (s.Status == api.Complete) == (cutOff && partial) {
						return fmt.Errorf("got %+v", s)
					}
					return nil
				})
			}
			await("with every node and no control", false)
			r.kill[2]()
			await("without one node and control", true)
			reachesControl.Store(true)
			await("with control", false)
		})
	}
}

// Control drops a silent node from its shards within seconds. The gateway then has no link to it, though a loss may be accepted onto it.
func TestAGatewayIsCutOffFromANodeThatHasNoShard(t *testing.T) {
	for state, cutOff := range map[shardmap.NodeState]bool{shardmap.Active: true, shardmap.Removed: false} {
		addNode := func(m *shardmap.Map) {
			m.Nodes = append(m.Nodes, shardmap.Node{ID: 4, Name: "n3", State: state, Down: true})
		}
		r := newRig(t, rigConfig{shards: 1, editMap: addNode, config: Config{Informed: func() bool { return false }}})
		clustertest.Eventually(t, fmt.Sprint("a node that is ", state), func() error {
			if _, s := r.search("timeout", "1m"); s.Status != api.Complete || len(s.Hints) > 0 != cutOff {
				return fmt.Errorf("got %+v", s)
			}
			return nil
		})
	}
}
