package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func TestTheRepairClockHeedsMostNodesCountsAndNoWallClock(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		counts []time.Duration
		calm   time.Duration
		want   time.Duration
	}{
		"control was away for a day":  {[]time.Duration{2 * day, 2 * day, 0}, 0, 2 * day},
		"one node's count is wrong":   {[]time.Duration{day, day, 90 * day}, 0, day},
		"every node has restarted":    {[]time.Duration{0, 0, 0}, 0, day},
		"a failure may have its date": {[]time.Duration{2 * day, 2 * day, 2 * day}, time.Minute, day},
	} {
		leader := &controller{member: &Member{config: Config{Policy: placement.DefaultPolicy}}, current: &shardmap.Map{RepairClock: day}, roster: newRoster()}
		leader.roster.calm, leader.roster.mostlySilent = c.calm, false
		for i, count := range c.counts {
			conn := new(wire.Conn)
			for _, count := range []time.Duration{count, min(count, day)} { // After its first heartbeat, it counts from this controller's map.
				leader.roster.record(conn, &msg.Heartbeat{Name: fmt.Sprint("n", i), RepairMillis: count.Milliseconds(), Clock: time.Now().Add(365 * day).UnixNano()})
			}
		}
		if got := leader.readRepairClock(); got != c.want {
			t.Errorf("%s: the clock reads %v, want %v", name, got, c.want)
		}
	}
}
