package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// Control is down for an hour, in which a line is saved. Then the line is lost, and every machine starts with its clock a year behind.
func TestADoubtOutlastsItsLinesThoughEveryClockIsBehind(t *testing.T) {
	known.Bug(t, "bug-slow-clocks-end-a-doubt.md", func(t *testing.T) {
		behind := time.Now().UnixNano()
		outage := behind + int64(365*day)
		arrival := outage + int64(time.Hour)
		m := &shardmap.Map{Retention: day, Present: outage, Horizon: outage - int64(day), Tally: shardmap.Tally{Counted: outage}}
		c := &controller{current: m, roster: newRoster()}
		c.roster.nodes["n0"] = &session{up: true, beat: &msg.Heartbeat{Clock: behind}}
		m.Shards = []shardmap.Shard{{Doubts: []shardmap.Doubt{c.newDoubt("a loss")}}}

		d := &draft{base: m}
		movePresent(d, arrival+int64(day-time.Minute))
		if after := d.read(); len(after.Shards[0].Doubts) == 0 {
			t.Errorf("the doubt has ended, and the lost line had %v to live", time.Duration(arrival-after.Horizon))
		}
	})
}
