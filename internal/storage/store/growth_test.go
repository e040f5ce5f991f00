package store

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestGrowthRepeatsTheLastDay(t *testing.T) {
	const day = 24 * time.Hour
	s := openManual(t, vfs.NewMem())
	fill(t, s, 0, 100)
	s.freezeNow()
	settle(t, s)
	held, arrived := s.Holdings()[0].Bytes, time.Unix(0, testBatch(0).Arrival)
	for _, c := range []struct {
		age, kept time.Duration
		times     int64
	}{
		{time.Minute, 14 * day, 13},
		{day - time.Minute, 14 * day, 13},
		{2 * day, 14 * day, 0}, // Nothing has come since.
		{time.Minute, time.Hour, 0},
		{time.Minute, 0, 0},
	} {
		got := s.Growth(arrived.Add(c.age), func(line.Dataset) time.Duration { return c.kept })
		if want := c.times * held; held == 0 || max(got-want, want-got) > held/100 {
			t.Errorf("%+v: %d bytes grow by %d", c, held, got)
		}
	}
}
