package ingest

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Neither the lines' times, a diversion nor a horizon that lags changes which copies may stand, or makes a sender wait.
func TestOnlyACopyThatWillLastARetentionMayStandForAResend(t *testing.T) {
	const retention, now = time.Hour, int64(100 * time.Hour)
	for _, c := range []struct {
		name     string
		shards   int
		lag, age time.Duration
		dead     []shardmap.NodeID
		savedBy  [2]shardmap.NodeID
	}{
		{"live lines", 2, time.Minute, 0, nil, [2]shardmap.NodeID{1, 2}},
		{"an import on one shard, after an outage of control", 1, 10 * retention, 10 * retention, nil, [2]shardmap.NodeID{1, 2}},
		{"an import whose home is down", 2, time.Minute, 10 * retention, []shardmap.NodeID{1, 2}, [2]shardmap.NodeID{4, 5}},
		{"lines dated ahead whose home is down", 2, 10 * retention, -retention, []shardmap.NodeID{1, 2}, [2]shardmap.NodeID{4, 5}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScene(t)
			m := s.router.layout
			m.Shards, m.Present = m.Shards[:c.shards], now-int64(c.lag)
			m.SetRetention(retention, 1)
			m.Horizon = shardmap.HorizonAt(m.Present, retention)
			for _, node := range c.dead {
				s.dead[node] = true
			}
			s.router = NewRouter(s, m)
			b := &line.Batch{Lines: 1, Arrival: now}
			b.MinTime, b.MaxTime = now-int64(c.age), now-int64(c.age)
			s.router.Start(0, 10*time.Second, b, func(err error) { s.outcome = err })
			s.wait(2 * divertAfter)
			for _, node := range c.savedBy {
				if since, want := s.inbox[node].write.Since, now-int64(retention/16); since != want {
					t.Errorf("node %d may use a copy that is %v older", node, time.Duration(now-since))
				}
				s.reply(node, &msg.Confirm{Epoch: 1, Slot: uint32(node-1) % 3, Known: []msg.Incarnation{1, 1, 1}})
			}
			s.expect(nil)
		})
	}
}
