package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const agedBatches = 30

// agedStore has a batch from each of 30 periods of 8 hours, and keeps them for so long.
func agedStore(t *testing.T, fs vfs.FS, retention time.Duration) (s *Store, newest int64) {
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
	must(t, err)
	for n := range agedBatches {
		b := testBatch(n)
		b.Arrival = int64(time.Duration(1000+n) * 8 * time.Hour)
		newest = b.Arrival
		_, _, err := s.Append(b)
		must(t, err)
		if n%3 == 2 {
			must(t, s.Flush())
		}
	}
	s.Expire(newest - int64(retention))
	return s, newest
}

func TestOldSegmentsBecomeDenseOnce(t *testing.T) {
	const retention = 10 * 24 * time.Hour
	fs, rng := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	s, newest := agedStore(t, fs, retention)
	created := 0
	fs.SetHook(func(op vfs.Op, path string) error {
		if op == vfs.OpRead || op == vfs.OpOpen {
			return nil
		}
		if op == vfs.OpCreate && path != testDir && path != testDir+"/"+logName+vfs.TempSuffix {
			created++
		}
		for _, crashed := range []*vfs.Mem{fs.Crash(nil), fs.Crash(rng)} {
			after := openManual(t, crashed)
			must(t, after.Damage())
			checkHolds(t, after, upTo(agedBatches))
		}
		return nil
	})
	settle(t, s)
	fs.SetHook(nil)
	dense := 0
	for _, f := range s.view.files {
		if age := time.Duration(newest - f.info.MaxArrival); f.source.Dense() != (age > retention/8) {
			t.Errorf("at an age of %v, dense is %t", age, f.source.Dense())
		}
		if f.source.Dense() {
			dense++
		}
	}
	if dense == 0 || created != dense {
		t.Errorf("%d files were written for %d dense ones", created, dense)
	}
	checkHolds(t, s, upTo(agedBatches))
}

func TestASegmentAboutToExpireIsLeftAlone(t *testing.T) {
	s, _ := agedStore(t, vfs.NewMem(), denseAfter+time.Hour)
	settle(t, s)
	for _, f := range s.view.files {
		if f.source.Dense() {
			t.Errorf("%s is dense", f.name())
		}
	}
}

// With no log to say which of the two counts, a salvage keeps the dense form.
func TestASalvageKeepsOneOfTwoForms(t *testing.T) {
	fs := vfs.NewMem()
	s, _ := agedStore(t, fs, 10*24*time.Hour)
	var both *vfs.Mem
	fs.SetHook(func(op vfs.Op, path string) error {
		if both == nil && op == vfs.OpRemove && path == fmt.Sprint(testDir, "/", segmentName(1)) {
			both = fs.Clone()
		}
		return nil
	})
	settle(t, s)
	must(t, both.Remove(testDir+"/"+logName))
	salvaged := openManual(t, both)
	must(t, salvaged.Discard(nil))
	checkHolds(t, salvaged, upTo(agedBatches))
	if !salvaged.view.files[0].source.Dense() {
		t.Error("the earlier form was kept")
	}
}
