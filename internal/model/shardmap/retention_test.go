package shardmap

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestACopyThatStandsForAResendLastsARetentionFromIt(t *testing.T) {
	const resent, day = int64(1) << 60, 24 * time.Hour
	for _, c := range []struct{ then, later, grace time.Duration }{
		{16 * time.Second, 16 * time.Second, time.Second},
		{16 * time.Second, day, time.Second},
		{14 * day, 14 * day, time.Hour},
		{14 * day, 16 * time.Hour, time.Hour},
	} {
		m := &Map{Horizon: HorizonAt(resent, c.then)}
		m.SetRetention(c.then, 1)
		earliest := m.StandsSince(&line.Batch{Arrival: resent})
		if got := time.Duration(resent - earliest); got != c.grace {
			t.Errorf("under %v, a retry is free for %v", c.then, got)
		}
		if early := HorizonAt(resent+int64(c.later), c.later) - earliest; early > 0 {
			t.Errorf("under %v and then %v, a copy goes %v early", c.then, c.later, time.Duration(early))
		}
	}
	if got := (&Map{Horizon: 7}).StandsSince(&line.Batch{Arrival: resent}); got != 7 {
		t.Errorf("with no retention, a copy stands from %d on", got)
	}
}
