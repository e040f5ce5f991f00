package store

import (
	"fmt"
	"math/rand/v2"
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
		{time.Minute, 400 * day, 30},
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

// sealDay seals a segment of 1,000 lines, each of which has so many random words.
func sealDay(t *testing.T, s *Store, n, words int, written, arrived time.Time) {
	t.Helper()
	records := make([]line.Record, 1000)
	for i := range records {
		records[i].Time = written.UnixNano()
		for range words {
			records[i].Message += fmt.Sprintf("%x ", rand.Uint64())
		}
	}
	b := newBatch(n, records)
	b.Arrival = arrived.UnixNano()
	_, _, err := s.Append(b)
	must(t, err)
	_, err = s.Sync()
	must(t, err)
	s.freezeNow()
	settle(t, s)
}

func TestALoadOfOldLogsIsNoDailyRate(t *testing.T) {
	s, now := openManual(t, vfs.NewMem()), time.Now()
	sealDay(t, s, 0, 2, now.AddDate(0, 0, -5), now)
	if got := s.Growth(now, func(line.Dataset) time.Duration { return 14 * 24 * time.Hour }); got != 0 {
		t.Errorf("%d bytes grow by %d", s.Holdings()[0].Bytes, got)
	}
}

// The last day's lines take more room than they will once they are dense.
func TestAStoreWithAWholeRetentionGrowsNoMore(t *testing.T) {
	s, now := openManual(t, vfs.NewMem()), time.Now()
	earlier := now.Add(-36 * time.Hour)
	sealDay(t, s, 0, 2, earlier, earlier)
	sealDay(t, s, 1, 4, now, now)
	held := s.Holdings()[0].Bytes
	keep := func(d time.Duration) int64 { return s.Growth(now, func(line.Dataset) time.Duration { return d }) }
	if whole, more := keep(48*time.Hour), keep(72*time.Hour); whole > held/100 || more < held/5 || more > held/2 {
		t.Errorf("%d bytes of two days grow by %d, and by %d with a third day", held, whole, more)
	}
}
