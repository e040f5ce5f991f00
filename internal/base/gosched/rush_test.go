package gosched

import (
	"testing"
	"time"
)

func TestARushLastsWhileTheProcessorsAreMostlyBusy(t *testing.T) {
	var m rushMeter
	now := time.Duration(0)
	for _, c := range []struct {
		busyOfTen   int
		lasts       time.Duration
		least, most time.Duration
	}{
		{5, time.Minute, 0, 0},
		{10, 200 * ms, 0, 0},
		{10, 5 * time.Second, 4 * time.Second, 5 * time.Second},
		{6, 5 * time.Second, 9 * time.Second, 10 * time.Second},
		{0, 500 * ms, 0, 0},
	} {
		for end := now + c.lasts; now < end; now += ms {
			if int(now/(10*ms))%10 < c.busyOfTen {
				m.busy(now)
			}
		}
		if got := m.rush(now); got < c.least || got > c.most {
			t.Errorf("%+v: the rush has lasted %v", c, got)
		}
	}
}
