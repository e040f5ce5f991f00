package store

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// setAsideDisk is oldDisk once its older segment, which has the batches below lost, has been set aside unharmed.
func setAsideDisk(t *testing.T) (fs *vfs.Mem, lost int) {
	fs = oldDisk(t)
	must(t, fs.Rename(olderSegment, olderSegment+quarantineSuffix))
	s := openManual(t, fs)
	must(t, s.Discard([]byte("reset")))
	through, _ := s.Discarded()
	must(t, s.Close())
	return fs, int(through)
}

func takeBack(t *testing.T, s *Store) {
	t.Helper()
	for s.HasSetAside() {
		batches, err := s.ReadSetAside(1)
		must(t, err)
		for _, b := range batches {
			_, _, err := s.Append(b)
			must(t, err)
			settle(t, s)
		}
	}
}

func TestASoundSetAsideFileIsTakenBackOnce(t *testing.T) {
	fs, _ := setAsideDisk(t)
	s := openManual(t, fs)
	fill(t, s, 2, 4) // A peer had these.
	for range 2 {
		if s.Whole(sampleBatches) {
			t.Fatal("the store is whole before it has looked at the file")
		}
		takeBack(t, s)
		checkHolds(t, s, upTo(sampleBatches))
		if !s.Whole(sampleBatches) {
			t.Fatal("the store is not whole")
		}
		fs = fs.Crash(nil)
		s = openManual(t, fs)
	}
}

func TestALogIsBrokenWhereBatchesHaveMoved(t *testing.T) {
	unbroken := func(s *Store, through line.Pos) bool {
		snap, err := s.Snapshot()
		must(t, err)
		defer snap.Release()
		return snap.Unbroken(through)
	}
	sound := openManual(t, vfs.NewMem())
	fill(t, sound, 0, sampleBatches)
	if !unbroken(sound, 1) || !unbroken(sound, sound.End()) || unbroken(sound, sound.End()+1) {
		t.Error("a sound log is not unbroken up to just its end")
	}
	fs, lost := setAsideDisk(t)
	s := openManual(t, fs)
	takeBack(t, s)
	if unbroken(s, line.Pos(lost)) || unbroken(s, s.End()) {
		t.Error("a repaired log is unbroken")
	}
}

func TestExpiredBatchesAreNotTakenBack(t *testing.T) {
	fs, _ := setAsideDisk(t)
	s := openManual(t, fs)
	s.Expire(testBatch(5).Arrival)
	takeBack(t, s)
	checkHolds(t, s, upTo(sampleBatches)[5:])
}

func TestADamagedSetAsideFileIsNotTakenBack(t *testing.T) {
	fs, lost := setAsideDisk(t)
	data, err := vfs.ReadFile(fs, olderSegment+quarantineSuffix)
	must(t, err)
	fs.FlipBit(olderSegment+quarantineSuffix, uint64(len(data))*4)
	s := openManual(t, fs)
	takeBack(t, s)
	checkHolds(t, s, upTo(sampleBatches)[lost:])
	if s.Whole(sampleBatches) {
		t.Error("the store is whole")
	}
}

func TestASetAsideFileStaysWhileItHasTheOnlyCopy(t *testing.T) {
	fs, lost := setAsideDisk(t)
	s := openManual(t, fs)
	stays := func() bool { return slices.Contains(fs.Paths(), olderSegment+quarantineSuffix) }
	s.RemoveLeftovers(true)
	s.removeNeedless(s.quarantined())
	if !stays() {
		t.Fatal("the only copy was removed")
	}
	fill(t, s, 0, lost)
	s.removeNeedless(s.quarantined())
	if stays() {
		t.Error("a needless file stays")
	}
}
