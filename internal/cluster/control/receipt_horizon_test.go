package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestReceiptsAreKeptForAWeekWhateverTheRetentionAndTheClocks(t *testing.T) {
	t.Parallel()
	const week, step = shardmap.ReceiptRetention, 10 * time.Minute
	for name, c := range map[string]struct {
		retention, jump, longest time.Duration
		controllerLasts          time.Duration
	}{
		"no retention":           {longest: week + 2*time.Hour},
		"a short one":            {retention: time.Hour, longest: week + 2*time.Hour},
		"a long one":             {retention: 400 * day, longest: week + 2*time.Hour},
		"clocks that jump ahead": {retention: time.Hour, jump: 365 * day, longest: 2*week + 2*time.Hour},
		"clocks that jump back":  {jump: -day, longest: week + day + 2*time.Hour},
		"a new controller daily": {controllerLasts: day, longest: week + 2*time.Hour},
	} {
		m := &shardmap.Map{ClusterVersion: shardmap.VersionReceipts}
		m.SetRetention(c.retention, 1)
		var clock receiptClock
		var held []agingLine
		for now, ahead := step, time.Duration(0); now < 5*week; now += step {
			if now == week {
				ahead = c.jump
			}
			if c.controllerLasts != 0 && now%c.controllerLasts == 0 {
				clock = receiptClock{movedAt: now - step}
			}
			d, agreed := &draft{base: m}, int64(clocksStart+now+ahead)
			clock.advance(d, now, func() (nodesTime, bool) { return nodesTime{agreed: agreed}, true })
			m, held = d.read(), append(held, agingLine{agreed, now})
			for ; held[0].arrival < m.HorizonOf(line.Receipts); held = held[1:] {
				if age := now - held[0].truly; age < week {
					t.Fatalf("with %s, a receipt goes after %v", name, age)
				}
			}
			if age := now - held[0].truly; age > c.longest {
				t.Fatalf("with %s, a receipt is there after %v", name, age)
			}
		}
		if m.Present != 0 || m.Horizon != 0 {
			t.Errorf("with %s, the receipts have moved the lines' time to %d, and their horizon to %d", name, m.Present, m.Horizon)
		}
	}
}

func TestReceiptsHaveNoHorizonDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	d := &draft{base: &shardmap.Map{ClusterVersion: shardmap.VersionListedGateways}}
	new(receiptClock).advance(d, time.Hour, func() (nodesTime, bool) { return nodesTime{agreed: int64(clocksStart)}, true })
	if d.changed != nil {
		t.Errorf("the horizons are %v", d.changed.Horizons)
	}
}
