package control

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// acceptLoss records a doubt with the date that the clocks, or the map if it is later, give it.
func (a *aging) acceptLoss() {
	until := max(int64(clocksStart+a.now+a.ahead), a.m.Present, a.m.RetentionClock.Counted)
	d := &draft{base: a.m}
	d.edit().Shards[0] = a.m.Shards[0].Question(shardmap.Doubt{Until: until, Reason: "a loss"})
	a.m = d.read()
}

func newAgingShard(t *testing.T, retention time.Duration) *aging {
	a := newAging(t, retention)
	a.m.Shards = []shardmap.Shard{{}}
	return a
}

// Lines are saved while control is down. They are lost, and every clock is behind until the loss has been accepted.
func TestADoubtOutlastsItsLinesWhateverTheClocksSay(t *testing.T) {
	const retention = 4 * time.Hour
	rapid.Check(t, func(r *rapid.T) {
		minutes := func(name string, most int) time.Duration {
			return time.Duration(rapid.IntRange(0, most).Draw(r, name)) * time.Minute
		}
		a := newAgingShard(t, retention)
		for range 2 {
			a.run(minutes("outage", 180), false)
			a.ahead = -minutes("behind", 525_600)
			a.acceptLoss()
			a.ahead = 0
		}
		a.run(retention-time.Minute, true)
		if !a.m.Shards[0].InDoubt() {
			r.Fatal("the doubt has ended, and the last lost line had a minute to live")
		}
		a.run(8*retention, true)
		if left := a.m.Shards[0].Doubts; len(left) > 0 {
			r.Fatalf("the retention has left %v", left)
		}
	})
}

func TestTheRetentionEndsADoubtOnTimeIfTheClocksAreRight(t *testing.T) {
	a := newAgingShard(t, day)
	a.acceptLoss()
	a.run(day+time.Hour+2*time.Minute, true) // The horizon trails by a resend's grace too.
	if left := a.m.Shards[0].Doubts; len(left) > 0 {
		t.Errorf("the retention has left %v", left)
	}
}

func TestANewControllerWaitsAgainUnlessTheDoubtIsAcknowledged(t *testing.T) {
	a := newAgingShard(t, day)
	a.acceptLoss()
	a.run(day/2, true)
	a.restartAll(0)
	a.run(day-time.Hour, true)
	if !a.m.Shards[0].InDoubt() {
		t.Fatal("the doubt has ended, though this controller has not seen a retention pass")
	}
	a.m.Shards[0], _ = a.m.Shards[0].Acknowledge(a.m.Present)
	a.run(time.Minute, true)
	if left := a.m.Shards[0].Doubts; len(left) > 0 {
		t.Errorf("the retention has not ended the acknowledged %v", left)
	}
}
