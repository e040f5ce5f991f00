package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// lossAfterOutage accepts a loss in a cluster that keeps lines for a day. The map's time stopped at outage, and every clock says now.
func lossAfterOutage(outage time.Time) *draft {
	at := outage.UnixNano()
	m := &shardmap.Map{Retention: day, Present: at, Horizon: at - int64(day), Tally: shardmap.Tally{Counted: at}}
	c := &controller{current: m, roster: newRoster()}
	c.roster.nodes["n0"] = &session{up: true, beat: &msg.Heartbeat{Clock: time.Now().UnixNano()}}
	m.Shards = []shardmap.Shard{shardmap.Shard{}.Question(c.newDoubt("a loss"))}
	return &draft{base: m}
}

// Control is down for an hour, in which a line is saved. Then the line is lost, and every machine starts with its clock a year behind.
func TestADoubtOutlastsItsLinesThoughEveryClockIsBehind(t *testing.T) {
	outage := time.Now().Add(365 * day)
	d := lossAfterOutage(outage)
	present := outage.Add(time.Hour + day - time.Minute).UnixNano()
	movePresent(d, present)
	if !d.read().Shards[0].InDoubt() {
		t.Fatal("the doubt has ended, and the lost line had a minute to live")
	}

	d.edit().Shards[0], _ = d.read().Shards[0].Acknowledge(present)
	movePresent(d, present+1)
	if left := d.read().Shards[0].Doubts; len(left) > 0 {
		t.Errorf("the retention has not ended the acknowledged %v", left)
	}
}

func TestTheRetentionEndsADoubtIfTheClocksAreAboutRight(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, 0, 10 * time.Second} {
		d := lossAfterOutage(time.Now().Add(ahead))
		movePresent(d, time.Now().Add(day+time.Minute).UnixNano())
		if left := d.read().Shards[0].Doubts; len(left) > 0 {
			t.Errorf("with the map %v ahead of the clocks, the retention has left %v", ahead, left)
		}
	}
}
