package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCopiesThatAreLeftAreScrubbedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := filledDisk(t)
		shared := NewShared(SharedConfig{FS: fs})
		defer shared.Close()
		s, err := shared.Open(testDir, nil)
		must(t, err)
		defer s.Close()
		degrade := func(d time.Duration) {
			for range 10 { // as each map does
				s.SetDegraded(true)
				time.Sleep(d / 10)
			}
		}
		time.Sleep(time.Hour) // for the first scrub

		degrade(3 * degradedFor)
		fs.FlipBit(firstSegment(fs), 999)
		degrade(time.Hour)
		s.SetDegraded(false)
		degrade(degradedFor / 2)
		s.SetDegraded(false)
		time.Sleep(time.Hour)
		if s.Damage() != nil {
			t.Fatal("the store was read twice in one spell, or for a short one")
		}

		degrade(3 * degradedFor)
		if s.Damage() == nil {
			t.Error("a damaged copy passes for one of the two that are left")
		}
	})
}
