package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestDamageThatNobodyReadsIsFoundWithinTheHour(t *testing.T) {
	known.Bug(t, "bug-damage-found-late.md", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			fs := filledDisk(t)
			shared := NewShared(SharedConfig{FS: fs})
			defer shared.Close()
			s, err := shared.Open(testDir, nil)
			must(t, err)
			defer s.Close()
			time.Sleep(2 * time.Hour) // for the first scrub
			fs.FlipBit(firstSegment(fs), 999)
			flipped := time.Now()
			for s.Damage() == nil && time.Since(flipped) < 7*24*time.Hour {
				time.Sleep(10 * time.Minute)
			}
			if took := time.Since(flipped); took > time.Hour {
				t.Errorf("the replica passed for whole for %v", took)
			}
		})
	})
}
