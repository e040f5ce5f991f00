package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The controller's clock is a year behind.
func TestADoubtReachesThePresentThoughClocksAreBehind(t *testing.T) {
	behind := time.Now().UnixNano()
	now, ahead := behind+int64(365*day), behind+int64(730*day)
	for name, each := range map[string]struct {
		clocks           []int64
		present, counted int64
	}{
		"one of two nodes":    {clocks: []int64{behind, now}},
		"the only node":       {clocks: []int64{now}},
		"one ahead, of three": {clocks: []int64{now, ahead, now}},
		"the map's present":   {clocks: []int64{behind, behind}, present: now},
		"the map's tally":     {clocks: []int64{behind}, present: behind, counted: now},
	} {
		c := &controller{current: &shardmap.Map{Present: each.present, RetentionClock: shardmap.RetentionClock{Counted: each.counted}}, roster: newRoster()}
		for i, clock := range each.clocks {
			c.roster.nodes[fmt.Sprint(i)] = &session{up: true, beat: &msg.Heartbeat{Clock: clock}}
		}
		if got := c.newDoubt("").Until; got < now || got >= now+int64(time.Second) {
			t.Errorf("%s: the doubt is off by %v", name, time.Duration(got-now))
		}
	}
}
