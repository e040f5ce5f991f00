package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNoScrubIsReportedAfterDamageThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := filledDisk(t)
		shared := NewShared(SharedConfig{FS: fs})
		defer shared.Close()
		s, err := shared.Open(testDir, nil)
		must(t, err)
		defer s.Close()
		if at := shared.ScrubbedAt(); !at.IsZero() {
			t.Fatalf("a new node was scrubbed at %v", at)
		}
		time.Sleep(2 * time.Hour)
		first := shared.ScrubbedAt()
		if first.IsZero() {
			t.Fatal("the first scrub is not reported")
		}

		fs.FlipBit(firstSegment(fs), 999)
		for flipped := time.Now(); s.Damage() == nil; time.Sleep(10 * time.Minute) {
			if at := shared.ScrubbedAt(); at.After(flipped) || time.Since(flipped) > scrubRest {
				t.Fatalf("damage from %v is unknown at %v, after a scrub at %v", flipped, time.Now(), at)
			}
		}
		if !shared.ScrubbedAt().After(first) {
			t.Error("the second scrub is not reported")
		}
	})
}
